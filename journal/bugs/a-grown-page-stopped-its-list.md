# A page that outgrew a result stopped its list

**Found by** a tester of the clients. One commit added 90 rows of 8 kB, and the list never changed again.

**Cause.** A page asks for four times its size, and is split only once a result has come. Over 1 MiB, none came.

**Fix.** A page that fails at a limit is watched again for one page size, and is split from there.

**Tests.** "a page that outgrows a result's limit is split all the same".
