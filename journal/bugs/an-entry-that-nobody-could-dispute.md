# An entry that nobody could dispute

**Found by** the simulator, in seed 44: a space got 503 for good, and its group never finished a swap of voters.

**Cause.** An entry needed referees. By our reading, all that were at hand had agreed with its time, but they were too few, so it waited for the node's own comparison of clocks. Then all clocks stepped ahead together.
That comparison now disagreed with the entry for good. A leader stepped down only if another store disputed its first waiting entry, and a store that has agreed never does.

**Fix.** A leader also steps down once its own comparison refutes such an entry. That drops the entry, which no copy has stored, and callers repeat it.

**Tests.** `an_entry_that_too_few_referees_…`, and seed 44, which `cargo test` runs.
