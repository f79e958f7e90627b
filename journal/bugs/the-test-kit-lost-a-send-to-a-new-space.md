# The test kit lost a send to a new space

**Found by** a tester of programs. A send to a space that had just got its first client was undeliverable.

**Cause.** Other spaces' clients did not wait for that deploy.

**Fix.** Each request of a client, and `deliver`, waits for all deploys under way. The application's own server does not, so it still needs an `advance(0)` first.

**Tests.** "a send reaches a space whose first client has just been made".
