# A pursued optimistic call was dropped without a word

**Found by** a tester of the clients. The token function hung past the call's timeout, failed once, and then worked. The edit was taken back, and nothing was sent.

**Cause.** The pursuit took any error but an open outcome as final, also the token function's own.

**Fix.** Only a node's final answer ends a pursuit.

**Tests.** "a pursued call outlasts a failure of the token function".
