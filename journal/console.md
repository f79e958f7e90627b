# Getting the console into the binary

Every node serves the console, its source should be typed, and building the binary must not need Node.js.

| Option | |
|---|---|
| Commit a bundle | Not built. Generated code in the repository goes stale unnoticed. |
| Strip types with oxc in a build script | Not built. oxc is among the largest dependencies, and as a build dependency it would be compiled once more for the host. |
| Embed the TypeScript, and strip it at the first request | Chosen. The binary has oxc already, for users' programs. Browsers load the modules as they are, so nothing is bundled. |

The price is that the console can use no npm package, the project's own client included, which depends on `jose` and `uuid`. So it has a small reader of server-sent events, and draws its plots and graph as SVG by hand. The demo is there to show that client, so it stays out of the binary, and esbuild bundles and serves it.

The plots show only the node that served the page. Asking the others would need either `--allow-origin` for every node at every node, or a route that gathers metrics across the cluster; neither was built.
