# Each dead connection was noticed later than the last

**Found by** a tester of the clients. It took 10, 17 and 31 s.

**Cause.** The patience doubles for the sake of slow links, and nothing lowered it.

**Fix.** It returns to the least once a link has been prompt for 5 s, and all its watches have their states.

**Tests.** "a lone node's dead connections are noticed as soon each time, and a slow one is waited for".
