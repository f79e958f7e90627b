# The package flooded a proxy that closed its tunnels

**Found by** a tester of the clients. One call made tens of thousands of connections, and the script never ended.

**Cause.** undici takes a closed socket as a reason to connect again at once, also for a tunnel. It does not abort a tunnel with its request.

**Fix.** A tunnel's error is handed on as a plain one, which fails the request. Unfinished tunnels are aborted once no request waits.

**Tests.** "a script ends, after few attempts, if its proxy … each tunnel".
