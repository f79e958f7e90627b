// For an application's own server. The signing key must never reach a browser.
import { SignJWT } from "jose";
import type { Claims } from "./context.js";
import { checkedTenant } from "./tenants.js";

export * from "./admin.js";
export type {
  Change,
  ChangePage,
  ChangesOptions,
  DocumentChange,
  Feed,
  FeedReset,
  SpaceReset,
} from "./changes.js";
export type * from "./cluster.js";
export type * from "./deployment.js";
export type * from "./issuers.js";
export type * from "./releases.js";
export type * from "./trace.js";
export type * from "./usage.js";

export type Right =
  | "read"
  | "write"
  | "post"
  | "query"
  | "deploy"
  | "operate"
  | `${"read" | "write" | "post" | "query" | "deploy"}:${string}`;

export interface Grant {
  /** What `tidewell token --signing-key` prints. */
  signingKey: string;
  space: string;
  /** 0, the default, until the name is first deleted, and then what `deleteSpace` has returned. */
  tenant?: number;
  /** Handlers see it as `ctx.event.source.user`. */
  user: string;
  /** Handlers see them as `ctx.event.source.claims`, and queries as `ctx.claims`. Up to 4 KiB as JSON. */
  claims?: Claims;
  /** A prefix is plain text, so end it with a separator: `read:inbox/7/`. */
  can: readonly Right[];
  /** A token cannot be revoked, so the default is 15 minutes. */
  expiresInSeconds?: number;
}

/** A feed spans spaces, so its consumer's token has none, and no other rights. */
export interface FeedGrant extends Pick<Grant, "signingKey" | "user" | "expiresInSeconds"> {
  can: readonly `feed:${string}`[];
  space?: undefined;
  tenant?: undefined;
  claims?: undefined;
}

/** Signs a token for one user in one space, or for a consumer of feeds. */
export async function signToken({
  signingKey,
  space,
  tenant,
  user,
  claims,
  can,
  expiresInSeconds = 900,
}: Grant | FeedGrant): Promise<string> {
  const key = signingKey?.trim();
  if (!/^[0-9a-f]{64}$/.test(key)) {
    throw new TypeError("`signingKey` must be what `tidewell token --signing-key` prints");
  }
  if (!user || !Array.isArray(can) || !(space || can[0]?.startsWith("feed:"))) {
    throw new TypeError("a token needs a `space`, a `user` and an array `can` of rights");
  }
  return new SignJWT({
    space,
    can,
    tidewell_tenant: checkedTenant(tenant) || undefined,
    tidewell_claims: claims,
  })
    .setProtectedHeader({ alg: "HS256" })
    .setSubject(user)
    .setIssuedAt()
    .setExpirationTime(Date.now() / 1000 + expiresInSeconds)
    .sign(new TextEncoder().encode(key));
}
