# A first value fires after a change of leader

**Open.** Found by reading the manual, which admits it. If the lease ends before a new derived value is stored, its first result can fire its own program although no input has changed.

**Cause.** Only the holder remembers what was written since the deploy, once a wave has consumed the change rows. Its successor cannot tell a first result from one that holds a change, and must not lose the latter.

**No fix was built.** A stored mark that the result is the first would hide real changes. The store would also have to [note every write](a-wide-first-value-fired-for-unrelated-writes.md) from the deploy on, and tell each new holder that deploy's seq.

**Test.** `lab/tests/scheduler/followers.rs`: `known_issue_a_first_value_fires_its_own_program_after_…`.
