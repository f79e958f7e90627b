# The npm package cut off steady transfers

**Found by** a tester of the clients. At 1 Mbit/s, `client.list()` always failed on a page of 2 MB.

**Cause.** An attempt's 7 s bounded the whole exchange, as [the command's had](the-command-cut-off-steady-transfers.md).

**Fix.** The time starts again with each piece of the answer. `fetch` does not report an upload's progress, so the node's `/healthz` is asked every 3 s meanwhile, and its answer counts too. `timeoutMs` still bounds the call.

**What failed.** At first a body got a second for each 20 kB. A tester of that fix showed that a write of 600 kB then never left a paused node.

**Cost.** Behind a load balancer another node may answer the probe, so a large write leaves a silent one later.

**Still open.** Chromium has six connections to a node. A later tester filled them with uploads, so the probes waited and all six were cut off, as in 0.2.0. A cap on uploads would help, if those that wait could still change their node. `known_issue_six_uploads_…` shows it.

**Test.** "an answer that keeps coming is waited for, and an upload is given time" and "a large write leaves a silent node" in `sdk/test/slow.test.ts`.
