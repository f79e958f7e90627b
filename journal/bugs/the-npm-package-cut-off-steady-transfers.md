# The npm package cut off steady transfers

**Found by** a tester of the clients. At 1 Mbit/s, `client.list()` always failed on a page of 2 MB.

**Cause.** An attempt's 7 s bounded the whole exchange, as [the command's had](the-command-cut-off-steady-transfers.md).

**Fix.** The time starts again with each piece of the answer. `fetch` does not report an upload's progress, so the node's `/healthz` is asked every 3 s meanwhile, and its answer counts too. `timeoutMs` still bounds the call.

**What failed.** At first a body got a second for each 20 kB. A tester of that fix showed that a write of 600 kB then never left a paused node.

**Cost.** Behind a load balancer another node may answer the probe, so a large write leaves a silent one later.

**Twins.** Chromium has six connections to a node. A later tester filled them with uploads, so the probes waited and all six were cut off, as in 0.2.0. Outside Node.js, a page now sends four large bodies to a node at a time. The others wait before they choose their node, and before their attempt's time starts. A `fetch` of the user's own under Node.js gets no such cap, since its pool is unknown.

One failed probe ended the probing, and a proxy's 502 counted as a sign of life. The console, too, gave a whole answer only 7 s. All three are mended.

**Test.** "an answer that keeps coming is waited for, and an upload is given time" and "a large write leaves a silent node" in `sdk/test/slow.test.ts`, with "probes go on after one has failed…"; both tests of `console/test/slow.test.ts`.
