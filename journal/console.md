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
