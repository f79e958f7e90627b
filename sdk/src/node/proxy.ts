// The `fetch` of Node.js does not heed HTTPS_PROXY and NO_PROXY unless the process was started to.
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
  const dispatcher = new undici.ProxyAgent(proxy);
  return (url, init): Untyped => undici.fetch(`${url}`, { ...(init as object), dispatcher });
}
