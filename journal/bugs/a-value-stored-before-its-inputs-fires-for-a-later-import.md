# A value that was stored before its inputs fires for a later import

**Open.** A developer found it in the scheduler's harness, while interrupting each wave of a [cycle that a full wave splits](a-stuck-value-fired-by-the-later-write.md). It needs no cycle. It has not been shown on real processes.

**How it shows.** A full wave stores a followed value, and leaves some of the derived values that it reads for later. The lease moves before those are stored, and a load that they need then fails for good. A commit that skips triggers changes the value meanwhile. Once the load is mended, the value fires `onChange` for that commit alone. No trigger is lost.

**Cause.** The new holder cannot tell a value that is ahead of its stale inputs from one that is behind them, so it gives the stuck value an ordinary stale mark. The store takes a mark from before an import to mean that an ordinary write may be owed, and fires.

**What was ruled out, without building it.** To send every followed value after its inputs would let steady writes starve it, and does nothing for a cycle. To mute the new mark whenever the last wave said that followed values were current misses the case in which only some of them were stored, as in a cycle.

**A fix is left to try.** A followed value that goes ahead of its inputs could keep a muted mark, dated at the state that it is of, until they are stored. The store would note writes meanwhile, and judge the value by them as it does now. That makes ordinary full waves take notes, and the marks of a cycle must then be cleared in a way that a handover cannot split. It was not built, for lack of time to test a change on the path of every ordinary trigger.

**Tests.** `known_issue_a_value_that_is_stored_before_its_inputs_…` shows it. `a_value_that_is_stored_with_its_inputs_…` passes with waves that have room.
