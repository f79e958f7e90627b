# Getting the console into the binary

Every node serves the console, its source should be typed, and building the binary must not need Node.js.

| Option | |
|---|---|
| Commit a bundle | Not built. Generated code in the repository goes stale unnoticed. |
| Strip types with oxc in a build script | Not built. oxc is among the largest dependencies, and as a build dependency it would be compiled once more for the host. |
| Embed the TypeScript, and strip it at the first request | Chosen. The binary has oxc already, for users' programs. Browsers load the modules as they are, so nothing is bundled. |

The price is that the console can use no npm package, the project's own client included, which depends on `jose` and `uuid`. So it has a small reader of server-sent events, and draws its plots and graph as SVG by hand. The demo is there to show that client, so it stays out of the binary, and esbuild bundles and serves it.

The plots show only the node that served the page. Asking the others would need either `--allow-origin` for every node at every node, or a route that gathers metrics across the cluster; neither was built.

## Showing only what is so

Retry disabled its buttons while its request ran, which looked enough. But the request takes a few milliseconds, the list then moved up, and the second half of a double click ran the next failure. Ignoring a click whose `detail` is above 1 covers what the browser calls a double click, and keeping the list still for 1.5 s covers two quick single ones.

A stopped process keeps its connections open, so nothing failed and the page stayed "Live". A watch's heartbeat alone would take 20 s to miss, and a faster one would cost every watcher. So the console also asks `/healthz` each second while it watches, and gives every request a deadline.

## "It was slow five minutes ago"

With two slow disks and then a starved node, the Cluster view showed two bumps in a sum, with no times, and every node as up. After a restart it showed that node's past as zero.

| Option | |
|---|---|
| A line for each node in each plot | Not built. The answer would grow with the fleet, and a line does not say why. One node's plots are a click away instead. |
| Copying each node's past to another, or to disk | Not built. Each step says how many nodes it is the sum of, and a partial one is shaded and dashed, or left out if it is zero. |
| **Each node notes its own troubles** | Chosen. Twice a second it reads what it measures anyway, and keeps what passes a threshold. Relays pass on the 40 worst of each kind, so the answer is bounded. |

The same trial now gives "Its disk was slow: a sync took 410 ms" and "its threads waited for a core 92% of the time", each with its node and times.
Troubles were first dated by their steps' ages, as the sums are. Their times then slid by up to 5 s with each poll, so nodes now date them.

The links to other nodes carry no token. A node's own address may be on loopback or inside a network, and so lead somewhere else from the browser.

A failed query's error goes into its space's log, once in 10 s for each query. That needed no new row, and `operate` may already see both. Spaces are ranked by counts that each leader keeps beside its list of failing ones.

## Details that the manual leaves out

These held at `fccc41ce`, shortly before 0.6.0.

**The console**

Its files are public and hold no data. It asks the [HTTP API](../docs/http-api.md) under a [token](../docs/tokens.md), which stays in the tab until you sign out. The browser's history may keep the address that you opened, so on a shared machine, type the token.

**The console: views**

| View | Shows | Needs |
|---|---|---|
| Spaces | The [spaces](../docs/spaces.md) with the most failures and then the busiest, or all by name. | admin |
| Ranking | Spaces by their [usage](../docs/usage.md). It reads every space each 30 s. | admin |
| Cluster | The [recent traffic](../docs/monitoring.md#recent-traffic) of all nodes or one; when it was slow, on which node and why; the nodes and their shards; and the [history](../docs/placement.md). | admin |
| Overview | A space's status and schedules, and what its work waits for. | `operate` |
| Documents | Those under a prefix, live. `@` gives derived values. | `read` |
| Logs | The newest 500 lines. | `operate` |
| Failures | Failed events, to retry or dismiss one by one or [all at once](../docs/bulk.md#retrying-or-dismissing-all-failures), and the errors of derived values and indexes. | `operate`, and `read:@` for the values |
| Causes | An event's outcome, the 20 events that led to it, and [its trace](../docs/traces.md). | `operate` |
| Usage | The space's programs by CPU time, failures or runs, and the errors of its queries. | `operate` |

- The address names the place, as in `#view=failures&space=team`. A user's token opens its own space.
- A search reads up to 5,000 items for a page, and "Next" searches on. The graph's reads all of it, and finds each value that depends on an id.
- Most views ask every 2 s. A panel that gets no answer says why, and dims what it last had. A deleted space's data goes from the screen.
- If its node stops answering, the console links to others that it has heard of. You sign in there again.
- Percentiles are estimated from buckets that double in width.

**The console: changing the console**

The binary embeds the TypeScript in [`console/`](../console), which has no dependencies. List a new module in `crates/gateway/src/api/console.rs`. Users' text must only become text nodes. `make test` drives the console in the `chromium` on `PATH`, and leaves pictures in the folder that `SCREENSHOTS` names.
