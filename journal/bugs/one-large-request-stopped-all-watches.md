# All watches over HTTP stopped when their request grew too large

**Found by** a tester of the clients. Thirty watches of 1,000 ids passed a proxy's 1 MiB. The 10,001st watch did the same without a proxy.

**Cause.** All watches went in one body, which was sent again after any refusal.

**Fix.** The body goes in parts, which are halved after a 413. A watch that is too large by itself ends with that error.

**Cost.** A browser polls such parts, since it has few connections.

**Tests.** "watches over HTTP go in parts through a proxy's limit, …" and "… may be more than one request takes".
