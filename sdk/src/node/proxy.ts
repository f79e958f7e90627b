// The `fetch` of Node.js does not heed HTTPS_PROXY and NO_PROXY unless the process was started to.
import { setMaxListeners } from "node:events";
import { getProxyForUrl } from "proxy-from-env";
import type { Untyped } from "../context.js";
import { defaults } from "../platform.js";

const globalFetch = defaults.fetch;
const byProxy = new Map<string, Promise<typeof fetch>>();

defaults.fetch = () => {
  const direct = globalFetch();
  return (url, init) => {
    const proxy = `${url}`.startsWith("https:") && getProxyForUrl(`${url}`);
    if (!proxy) return direct(url, init);
    const proxied = byProxy.get(proxy) ?? fetchThrough(proxy);
    byProxy.set(proxy, proxied);
    return proxied.then((fetch) => fetch(url, init));
  };
};

async function fetchThrough(proxy: string): Promise<typeof fetch> {
  const undici = await import("undici");
  let [unanswered, idle] = [0, new AbortController()];
  const clientFactory = (origin: URL, options: object): Untyped => {
    const pool = new undici.Pool(origin, options);
    return {
      connect: (tunnel: Untyped) =>
        pool.connect({ ...tunnel, signal: idle.signal }).catch((cause) => {
          // After one of its own errors of a socket, undici would connect again at once, and for ever.
          throw new Error(`the proxy gave no tunnel: ${cause.message}`, { cause });
        }),
    };
  };
  const dispatcher = new undici.ProxyAgent({ uri: proxy, clientFactory });
  return (url, init): Untyped => {
    if (unanswered++ === 0) {
      idle = new AbortController();
      setMaxListeners(0, idle.signal);
    }
    // A tunnel that nobody waits for must keep no script alive.
    return undici
      .fetch(`${url}`, { ...(init as object), dispatcher })
      .finally(() => --unanswered || idle.abort());
  };
}
