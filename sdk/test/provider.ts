// Runs an identity provider on loopback, and signs users in to it as a browser and an application would.
import { generateKeyPairSync, type KeyObject, randomUUID } from "node:crypto";
import { join } from "node:path";
import type { TestContext } from "node:test";
import { type JWTPayload, SignJWT } from "jose";
import { ENV, ROOT, reservePorts, Service } from "./support.js";

const BACK = "https://app.example/back";

export type Key = { alg: string; kid: string; secret: KeyObject };

export function newKey(alg = "RS256"): Key {
  const { privateKey } =
    alg === "RS256"
      ? generateKeyPairSync("rsa", { modulusLength: 2048 })
      : alg === "ES256"
        ? generateKeyPairSync("ec", { namedCurve: "P-256" })
        : generateKeyPairSync("ed25519");
  return { alg, kid: randomUUID(), secret: privateKey };
}

export class Provider {
  service: Service | undefined;
  keys: Key[] = [];

  private constructor(
    readonly url: string,
    private readonly tls?: { key: string; cert: string },
  ) {}

  static async start(t: TestContext, key = newKey(), tls?: { key: string; cert: string }): Promise<Provider> {
    const provider = new Provider(`http${tls ? "s" : ""}://127.0.0.1:${await reservePorts()}`, tls);
    t.after(() => provider.stop());
    await provider.serve(key);
    return provider;
  }

  /** Starts anew with these keys. */
  async serve(...keys: Key[]): Promise<void> {
    await this.stop();
    this.keys = keys;
    const jwks = keys.map(({ secret, ...names }) => ({ ...secret.export({ format: "jwk" }), ...names }));
    const env = { ...ENV, PROVIDER: JSON.stringify({ url: this.url, keys: jwks, tls: this.tls }) };
    this.service = new Service(process.execPath, [join(ROOT, "sdk/test/provider-process.mjs")], ROOT, env);
    await this.service.prints(/Listening/);
  }

  async stop(): Promise<void> {
    await this.service?.stop("SIGKILL");
  }

  /** By the authorization code flow. The ID token is for the audience `app`, and the other for `https://api.example`. */
  async signIn(user: string): Promise<{ idToken: string; accessToken: string }> {
    const asked = { client_id: "app", response_type: "code", scope: "openid", redirect_uri: BACK };
    const cookies: string[] = [];
    let at = new URL(`${this.url}/auth?${new URLSearchParams({ ...asked, login_hint: user })}`);
    while (at.origin === this.url) {
      const answer = await fetch(at, {
        redirect: "manual",
        headers: { cookie: cookies.join("; "), connection: "close" },
      });
      cookies.push(...answer.headers.getSetCookie().map((it) => it.split(";")[0] as string));
      const next = answer.headers.get("location");
      if (!next) throw new Error(await answer.text());
      at = new URL(next, at);
    }
    const code = at.searchParams.get("code") ?? "";
    const answer = await fetch(`${this.url}/token`, {
      method: "POST",
      headers: { authorization: `Basic ${btoa("app:secret")}`, connection: "close" },
      body: new URLSearchParams({ grant_type: "authorization_code", code, redirect_uri: BACK }),
    });
    const tokens = await answer.json();
    if (!answer.ok) throw new Error(JSON.stringify([at, tokens]));
    return { idToken: tokens.id_token, accessToken: tokens.access_token };
  }

  /** A token that this provider would not make, but another might. */
  sign(claims: JWTPayload = {}, { alg, kid, secret } = this.keys[0] as Key, header = {}): Promise<string> {
    const iat = Math.floor(Date.now() / 1000);
    return new SignJWT({
      iss: this.url,
      aud: "app",
      sub: "ada",
      org_id: "acme",
      iat,
      exp: iat + 600,
      ...claims,
    })
      .setProtectedHeader({ alg, kid, ...header })
      .sign(secret);
  }
}
