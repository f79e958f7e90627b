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
| A start without an echo counts if its store had fallen silent | The first fix, for starts on an empty disk, which echoed nothing. A dead start that had heard nobody then still ousted a successor that was briefly cut off. |
| Let a refused start leap far ahead | One on an old disk may never be refused. |

A start on an empty disk now echoes each answer that it gets, so silence is no evidence any more. One of 0.4.0 echoes only once it has a copy.
Until then the process that it replaces is refused, and stops after 4.5 s.

**Tests.** `late_envelopes_of_a_dead_process_do_not_oust_its_successor`, `a_dead_process_does_not_oust_a_successor_that_is_silent_just_then`.
