// Identity providers, as `Admin` adds and lists them.
import type { Right } from "./server.js";

/** In `space`, `user` and `can`, `{NAME}` stands for the token's claim of that name. */
export interface IssuerTerms {
  /** The provider's, which its tokens have as `iss`. */
  url: string;
  /** What they have as `aud`. */
  audience: string;
  space: string;
  /** The default is `{sub}`. */
  user?: string;
  can: readonly Extract<Right, `${"read" | "write" | "post" | "query" | "operate"}${string}`>[];
  /** Those that handlers and queries see. */
  claims?: readonly string[];
  /** That of tokens without the claim `tidewell_tenant`. The default is 0. */
  tenant?: number;
}

export interface Issuer extends Required<IssuerTerms> {
  keys: { id: string | null; algorithm: "RS256" | "ES256" | "EdDSA" }[];
  /** Why the answering node's last request for the keys failed, if it did. */
  trouble: string | null;
}
