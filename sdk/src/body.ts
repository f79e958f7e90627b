// Signs of life while a body is on its way, so that a slow link is not taken for a silent node.
import { after } from "./timing.js";

const PROBE_MS = 3000;
const SLOWEST_CHARACTERS_PER_MS = 7;

/** The bodies under way, of all clients. They share the link. */
const uploads = new Set<object>();

/**
 * `fetch` does not tell how far an upload has got. So for as long as its share of the slowest link would need,
 * the node is asked whether it lives. Returns a function that ends that.
 */
export function probeDuringUpload(
  body: string | undefined,
  probe: () => Promise<Response>,
  onLife: () => void,
): () => void {
  if (!body) return () => {};
  const upload = { left: body.length };
  let cancel: (() => void) | undefined;
  const ask = async () => {
    upload.left -= (SLOWEST_CHARACTERS_PER_MS * PROBE_MS) / uploads.size;
    if (upload.left < 0) return;
    const response = await probe();
    await response.text();
    // A proxy answers for a node that is gone.
    if (upload.left >= 0 && response.status < 500) onLife();
  };
  const plan = (): void => {
    if (upload.left >= 0) cancel = after(PROBE_MS, () => void ask().then(plan, plan));
  };
  uploads.add(upload);
  plan();
  return () => {
    upload.left = -1;
    uploads.delete(upload);
    cancel?.();
  };
}

/** An answer's text. `onBytes` hears of each piece. */
export async function textOf(response: Response, onBytes: () => void): Promise<string> {
  // A `fetch` of the user's own may have no web streams.
  const reader = response.body?.getReader?.();
  if (!reader) return response.text();
  const decoder = new TextDecoder();
  for (let text = ""; ; ) {
    const { done, value } = await reader.read();
    text += decoder.decode(value, { stream: !done });
    if (done) return text;
    onBytes();
  }
}
