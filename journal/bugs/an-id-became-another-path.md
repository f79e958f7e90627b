# An id became another path behind nginx

**Found by** a tester of the clients. Behind the manual's nginx, `cancelTimer("acme", "../../globex")` erased `globex`. So did `cancelRequest`, `queue --cancel` and `failures dismiss`. A `PUT` to an id with `//` landed on another document.

**Cause.** With a URI in `proxy_pass`, nginx decodes `%2F`, merges slashes and resolves `..`. The clients relied on escapes. `result(id)` and the console's Causes had the same flaw for reads.

**Fix.** The package, the command and the console refuse any id that would need an escape in a path, which no id of an event, timer or request does. The manual's nginx passes the raw path on, and chooses its location by that too, or enough `..` would lead to another site of the server.

A node cannot tell that a path was tidied. Making `DELETE S` need a confirmation was not built, since the manual has promised it without one. So the clients of 0.4.0, and plain HTTP clients, need the new configuration.

**Tests.** "no id becomes another path…" in `sdk/test/proxies.test.ts`, `console/test/proxy.test.ts` and the command's `proxies.rs`, and "the manual's nginx passes paths on unchanged". All run a real nginx.
