# A confined program's failures filled its space

**Found by** the developer who [bounded what confined programs write](a-confined-program-filled-its-space.md). A customer's trigger threw at each of the owner's writes. Each failure kept the document twice, and after ten writes of a twentieth of the limit the owner got 413. Sends, deferred events and outcomes of 4 KiB did the same.

**Cause.** All of those counted towards the one limit.

**No fix keeps everything.** A program that never handles an event, an owner who is never refused and a disk of finite size leave no place for the events. So the fix passes over its `onChange` events, visibly, and only where the owner was refused before.

**Fix,** from version 5 (`rules/room/burden.rs`). A count adds up each confined program's failures, and its pending and deferred events. The owner's room goes by the rest. If the whole is over the limit, a program with over an eighth of the limit [that will not go by itself](an-outage-cut-sound-programs-off.md) is cut off until a later count.

| Other option | Verdict |
|---|---|
| Cut off at seven eighths, within the limit | It drops events for which there is room, and a late count still refuses the owner. |
| Drop the oldest failures | A listed failure is promised to stay, and a program that hangs has none. |
| List each change as a gap | A gap keeps its change, and so takes as much room. |

**Cost.** A program that is cut off misses changes, and one failure names their seqs. Other spaces' sends to it bounce. A space can hold three times its limit. A count decodes each event and failure.

**A tester of this fix** found two bugs in it. All deferred changes counted against each program that was owed any, so a paused neighbour got a sound program cut off. Now each has only those that it follows (`the_deferred_changes_of_its_neighbours_…`).
The fix also counted large outcomes, which nobody can delete, so a sound trigger stayed cut off for a day. That was undone, and they now [have a rule of their own](a-confined-programs-results-filled-its-space.md). Undone too was a rule that cut all programs off once they had one and a half limits together.

**Left.** Replies and the space's own sends are committed effects, so none is dropped, and a bounce would be as large a failure in the same space. Beyond twice the limit they count again, and the owner is refused until they are dismissed (`known_issue_a_spaces_own_sends_…`). A program with 1,000,000 pending events still gets the writes that fire it refused with 429, if the space has room for so many.

**Tests.** `the_failures_and_deferred_events_of_a_confined_trigger_stop_no_writer` and the two after it, and `a_confined_trigger_that_keeps_failing_is_cut_off_…` on real processes.
