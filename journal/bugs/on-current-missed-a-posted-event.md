# `onCurrent` missed a posted event's commit

**Found by** a tester of the clients. It reached the commit after `call`, but not after `post` and `result()`.

**Cause.** Only `call` told the watches of its commit.

**Fix.** Every way to an event's result does.

**Tests.** "watches reach the commit of a posted event".
