# A new trigger heard of an earlier commit

**Found by** a tester of the core, in plain use on one node.

**How it showed.** A write was acknowledged, and only then was the first `onChange` on a derived value of it deployed. If the value was still being computed, the trigger got `{ before: 0, after: 1, merged: true }`, in 5 tries of 5. It now gets nothing, in 5 of 5.

**Cause.** Triggers fire when a wave stores the value. [An earlier fix](a-new-trigger-heard-of-a-skipping-commit.md) muted a newly followed value only behind a commit that skips triggers. A second trigger on a value that was followed already had the same fault.

**Fix.** A deploy that adds such a trigger while values are behind notes its seq, and the space takes notes of its writes, as it does for first values. A value's change is kept from that trigger if nothing that the value now rests on has been written or deployed since. It was then the same at the deploy. Other triggers hear of it as before.

**Not chosen.** The earlier fix makes all writes wait until the values have caught up. After any ordinary write, that would let a deploy stop a space for as long as its slowest value takes.

**What failed.** At first it also kept back a change that no write had made: a deploy's own triggers can make a value too large, and so an error. Two tests in `api/trigger_limits.rs` showed that. A change to or from an error is now always told, and a further deploy with such triggers ends the muting.

It also took a prefix for new that replaced a wider or narrower one, so a tester's redeploy lost a change, 5 times of 5. A prefix that overlaps one of any program that the deploy replaces is no longer new (`a_trigger_that_takes_over_from_another_…`).

**What stays.** If the same deploy replaces the program of the value, or an input is written before the value is stored, one evaluation has both changes, and the trigger is told. So is a confined program that is owed deferred events.

**Cost.** One more row for each written document, until the followed values are current. A new kind of row, so it begins at `finalize`.

**Test.** `a_new_trigger_hears_of_a_value_that_was_behind_only_if_…`.
