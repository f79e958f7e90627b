import { AuthError, ConflictError, RequestError } from "./errors.js";

/** Those that ended a request. Any other is only the last failure before its time ran out. */
export const finalRefusals = new WeakSet<RequestError>();

/** The error for a node's answer with that status. A proxy's answer may have no such body. `openKey` is that of a write that it does not settle. */
export function refusal(
  status: number,
  error?: { code: string; message: string },
  openKey?: string,
): RequestError {
  const Kind = status === 401 || status === 403 ? AuthError : status === 412 ? ConflictError : RequestError;
  return new Kind(
    status,
    error?.code && error.message
      ? error
      : { code: "bad_response", message: `HTTP ${status}, not from tidewell` },
    openKey !== undefined,
    openKey,
  );
}
