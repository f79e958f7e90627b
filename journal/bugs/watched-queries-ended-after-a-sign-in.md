# Watched queries ended some time after a sign-in

**Found by** a tester of the clients. At the first renewal for another user, each ended with 403, but only over a WebSocket.

**Cause.** A node ends a query that is watched for another user, and the client took that as final.

**Fix.** The client watches it again, so the new user's rights decide. That works with older nodes too.

**Test.** `a watched query goes on for the next user of its client's token`.
