# A log entry that could not be sent stopped its shard

**Found by** a tester of events. Eighteen deletions of 1 MB documents, with four `onChange` followers, waited for a handler's turn. The shard then committed nothing, for any of its spaces, until its leader happened to lose an election.

**Cause.** A lane sealed its writes only after a step, and one step can run any number of edits: the writes that waited for a turn, the deliveries that a backup held, a tick's chores. The transport dropped a message over 64 MiB, each time that it was sent. No rule bounded a wave of one run either.

**Fix.**

- Before each edit the lane ends the entry if it is full (`Txn::allow_cut`). A layer may so have several parts, and what it holds back waits for the last.
- `Edit::apply` refuses any edit over 80 MiB. Assertions at compile time add up the limits of a commit and of a run against that.
- The transport carries messages of up to 2,000 MiB, so a store that holds an old, larger entry gets going again. In three runs, a shard that 0.2.0 had stopped served within a second of its start under the new code.
- After a turn, the waiting writes go through until they have written 32 MiB. The rest get 429, since their triggers could otherwise fill the memory.

**Cost.** Those 429s.

**Considered.** Making each part a layer of its own. The holder is told which seqs a layer has committed, and would have let effects out too early.

**Tests.** `writes_that_waited_for_a_turn_go_into_entries_of_their_own_and_only_so_many_at_once`, `a_wave_of_one_run_is_refused_too_if_it_would_outgrow_a_log_entry`.
