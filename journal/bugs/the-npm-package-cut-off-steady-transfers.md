# The npm package cut off steady transfers

**Found by** a tester of the clients. At 1 Mbit/s, `client.list()` always failed on a page of 2 MB.

**Cause.** An attempt's 7 s bounded the whole exchange, as [the command's had](the-command-cut-off-steady-transfers.md).

**Fix.** The time starts again with each piece of the answer. `fetch` does not report an upload's progress, so a body gets a second for each 20 kB. `timeoutMs` still bounds the call.

**Cost.** A large write leaves a silent node later.

**Test.** "an answer that keeps coming is waited for, and an upload is given time" in `sdk/test/slow.test.ts`.
