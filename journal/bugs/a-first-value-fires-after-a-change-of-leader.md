# A first value fires after a change of leader

**Found by** reading the manual, which admitted it. If the lease ended before a new derived value was stored, its first result fired its own program although no input had changed.

**Cause.** Only the holder remembers what was written since the deploy, once a wave has consumed the change rows. Its successor cannot tell a first result from one that holds a change, and must not lose the latter.

**Fix.** A stored mark that the result is the first would hide real changes. So the store keeps the deploy's seq, and [notes every write](a-wide-first-value-fired-for-unrelated-writes.md) and deploy until the value is stored. If the holder cannot vouch for a first value, the store follows its inputs through those notes.

**Cost.** Until then each written id takes a small row. It begins with version 5. A first value still fires after a move if the values that it reads are too many for its wave, or an input is written while that wave is on its way.

**Test.** `a_first_value_fires_its_own_program_under_another_holder_only_if_it_holds_a_change`.
