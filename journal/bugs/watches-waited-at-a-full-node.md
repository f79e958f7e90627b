# Watches waited for ever at a full node

**Found by** a tester of the Python client. With no room for watches at the leader, neither package got a state in 40 s, though other nodes had room.

**Cause.** Both stayed after a 429, which is right only for a space's overload.

**Fix.** Python's watch goes to the next node. The npm package's watches share a connection, so it moves at a watch's second refusal, and then waits twice as long each time, up to five minutes.

**Test.** `a watch leaves a node that has no room for it`, in both packages.
