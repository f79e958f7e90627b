# Watches where no WebSocket gets through

Behind an nginx with only `proxy_pass`, writes worked and a watch never gave a state. Such a proxy also takes each
request to another node, and a browser has six connections to it for all tabs.

| Option | Outcome |
|---|---|
| Server-sent events for each watch | Not built: the sixth watch stops all calls. |
| One stream, and posts that add watches to it | Not built: a post may reach another node, so nodes would have to forward them. |
| One stream whose request names all watches | Chosen. It runs the WebSocket's own session, and nodes keep nothing between requests. |
| Fetching all states again and again | Kept for where no response can stay open: a proxy that gathers it, a `fetch` without streams, a hidden tab. |

A new watch would fetch all states again, so new ones share a second stream for 3 s. Beginning again also stands in
for `reach`, since a first state has every acknowledged commit. Asking the query once beside the stream would be wrong:
if the result goes from A to B and back, the stream says nothing, and the page stays at B.

Web Locks could share the connections among tabs, but pages without HTTPS have none, and those are common behind such
a proxy. So hidden tabs give up their streams. Six visible windows still take all connections.

The cost is that watches which begin one after the other fetch each other's states again. On the machine of
[the edits' times](optimistic-edits.md#times), 1,000 queries begun together loaded in 0.1 s either way. Loading 20 pages
in a row took 0.9 s against 0.1 s over a WebSocket, and 100 pages 6 s against 0.9 s. One edit after those took 4.6 s to
settle, probably behind the reruns of abandoned polls.

## Globals

`jose` makes a `TextEncoder` as it loads, so the client reads a token's expiry with `js-base64`, and decodes UTF-8 with
`fflate`. Both work without such globals. The `EnvHttpProxyAgent` of undici 6 warns that it is experimental, so
`proxy-from-env` chooses the proxy. Only `https:` URLs use one: heeding `HTTP_PROXY` would have sent existing clients' tokens
through a proxy in the clear.

## The client's rules in full

If there is none, or none opens within 1.5 s while HTTP gets through, watches use [one HTTP response](../docs/live.md#many-watches-in-one-response), with the same promises. They move to a WebSocket once one opens. A proxy needs no settings, and may take each request to another node.

| When | Then |
|---|---|
| A watch begins | It gets a second response, or waits up to 1 s if that still owes other watches their first states. After 3 s, one new response replaces both, and fetches all states again. So does a new token. |
| The proxy gathers responses, or `fetch` cannot stream | The client notices after 3 s. From then on it fetches all states once a second. |
| A page has more than two clients of one URL | The others fetch once a second, since a browser has six connections to a host. |
| A tab is hidden | It fetches every 5 s, and keeps no connection. |

Large states are fetched again less often, at about 200 kB a second.
