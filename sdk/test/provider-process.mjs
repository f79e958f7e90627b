// A real OpenID provider, whose login page lets in whoever is named. It signs with the first key.
import { createServer } from "node:http";
import { createServer as createSecureServer } from "node:https";
import Provider from "oidc-provider";

const { url, keys, tls } = JSON.parse(process.env.PROVIDER);
const [{ alg }] = keys;
const profile = { org_id: "acme", role: "editor", email: "someone@example.com" };

const provider = new Provider(url, {
  jwks: { keys },
  cookies: { keys: ["for tests"] },
  clients: [
    {
      client_id: "app",
      client_secret: "secret",
      redirect_uris: ["https://app.example/back"],
      id_token_signed_response_alg: alg,
    },
  ],
  claims: { openid: ["sub", ...Object.keys(profile)] },
  conformIdTokenClaims: false,
  findAccount: (_, sub) => ({ accountId: sub, claims: () => ({ sub, ...profile }) }),
  extraTokenClaims: () => profile,
  features: {
    devInteractions: { enabled: false },
    resourceIndicators: {
      defaultResource: () => "https://api.example",
      useGrantedResource: () => true,
      getResourceServerInfo: () => ({ scope: "", accessTokenFormat: "jwt", jwt: { sign: { alg } } }),
    },
  },
});

async function logIn(request, response) {
  const accountId = (await provider.interactionDetails(request, response)).params.login_hint;
  const grant = new provider.Grant({ accountId, clientId: "app" });
  grant.addOIDCScope("openid");
  await provider.interactionFinished(request, response, {
    login: { accountId },
    consent: { grantId: await grant.save() },
  });
}

function answer(request, response) {
  if (request.url === "/jwks") console.log("Asked for keys");
  return request.url.startsWith("/interaction/")
    ? logIn(request, response)
    : provider.callback()(request, response);
}

const server = tls ? createSecureServer(tls, answer) : createServer(answer);
server.listen(new URL(url).port, "127.0.0.1", () => console.log("Listening"));
