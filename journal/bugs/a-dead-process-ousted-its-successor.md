# A dead process ousted its successor

**Found by** the simulator, with seed 63003239 at commit `95055c20`: a store stopped after the last fault had ended.

**Cause.** The store's third start was heard by nobody, but some of its envelopes were held up in the network. It died, and the store came back on an empty disk. Its peers knew only of number 1, so it took 2.
Then a late envelope with number 3 arrived. The peer took that start for the later one, and told the running process that it had been replaced. No data was at risk, but the store was down until someone started it.

**A wrong guess.** The simulator logged every stop of a store as "a write failed", so its own healing was suspected. It now logs the reason.
[The storms](storms-passed-over-ousted-stores.md) had met this once in 2,000 seeds, and allowed it.

**Fix.** A start counts as another's replacement once one of its envelopes echoes a batch that the peer has synced since it noted that other. Until then the running process is only refused,
takes a higher number and recovers. Safety rests on the numbers alone, as before.

| Also tried or considered | Flaw |
|---|---|
| The echo alone | A start on an empty disk echoes nothing, and can recover before a peer hears it again. Two tests of twins failed. So a start without an echo also counts if its store had fallen silent. |
| Let a refused start leap far ahead | One on an old disk may never be refused. |

**What is left.** A dead start that had heard nothing from the peer still ousts a successor which is silent just as the envelope arrives. The peer sees the same when a stalled store is replaced.
`known_issue_a_dead_process_ousts_…` shows it, and that a restart mends it.

**Test.** `late_envelopes_of_a_dead_process_do_not_oust_its_successor`.
