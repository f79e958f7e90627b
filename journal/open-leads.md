# Open leads

Testers and developers left these, and none has been shown twice.

- Answers to programs' HTTP requests are bounded only by the places for attempts: 8,192 of up to 512 KiB each, with their heads.
- The strict checker of triggers has no confined programs, so it does not judge the gaps that their removal leaves.
- Recorded checks saw four requests repeated up to 350 ms early, with no handover. The mock may have seen their first attempts late.
- A keyed post to an absent space may leave a header for each invented name.
- The reply to a retried timer whose cancel was in doubt may be dropped after its program is replaced.
- A store that is still starved gets a shard back within 20 s, and sheds it again. One never shed, on a busy host.
- On a nearly full disk, a derived value's watch says that its space could not be reached.
- Floods of commits with 1,300 deletions each delayed neighbours by 3 to 8 s.
- A wipe may wait 30 s for each file if a due compaction cannot start.
- Reviewers found these tests looser than before: the scheduler's oracle after a long outage, the readiness test's two looks, `bring_back_an_only_voter`'s advice, the fenced store that has lost its label, the mean of two times in `a_handler_that_reads_a_disputed_time_…`, and the repeated set-up of `a_working_control_group_names_…`.
