# Many reads at once all failed

**Found by** a tester of the clients. Of 25,000 reads that one client began together on an idle cluster, all ended in an `UnavailableError`.

**Cause.** Each opened a connection. The client ran out of files, and its attempts timed out together.

**Fix.** 256 reads are under way at once, and the others wait. One that takes over a second gives up its place.

**Cost.** Behind thousands of slow reads, a quick one waits a second for each 256.

**Test.** "many reads take turns, …" in `sdk/test/sharing.test.ts`.
