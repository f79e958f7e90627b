# A derived value's trigger passes over states

**Known** from the manual. If commits come faster than a derived value is computed, its `onChange` gets one change for several of them. **This is still so.**

**Tried.** Each write was made to wait until the followed values were current, as writes do [after an import](skipped-triggers-fired-for-derived-values.md). The two quick writes of the test were then no longer taken together, since the second was refused. But on the scheduler tests' clock:

| In a space with one followed value | Now | With the wait |
|---|---|---|
| Direct writes to an unrelated document that were taken, of one each millisecond | 1,000 of 1,000 | 34 |
| Another program's event, while the value's input takes 5 s to load | 8 ms | 5,023 ms |

It breaks the promise that other programs go on beside a slow load, and no direct write would be taken without an executor. Only related writes cannot be singled out, since a value's inputs are unknown until it has run. So it was undone.

**Reasoned about.** Evaluating each past state later needs the old versions of all documents, ranges, indexes and programs, kept across handovers. The store keeps none.

A holder could instead take its feed one change at a time, and send a wave for each. But a wave's fate comes in that same feed, behind the later changes, and so does every load. So it could tell at most one more state, and none that needs a load. Old values in the change rows would mend the loads, but a space has one view, so all its programs would again wait for the slowest followed value.

**What holds.** Each change that is told is between two committed states, none is told twice, the last is always told, and steady writes cannot keep the trigger from running.

**Test.** `known_issue_a_trigger_on_a_derived_value_passes_over_states`.
