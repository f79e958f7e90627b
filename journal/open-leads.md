# Open leads

Testers and developers left these, and none has been shown twice. [Others are settled](settled-leads.md).

- The bodies of programs' HTTP requests are bounded only by the places for attempts.
- The strict checker of triggers has no confined programs, so it does not judge the gaps that their removal leaves.
- A store that is still starved gets a shard back within 20 s, and sheds it again. One never shed, on a busy host.
- Floods of commits with 1,300 deletions each delayed neighbours by 3 to 8 s.
- Reviewers found these tests looser than before: the scheduler's oracle after a long outage, the readiness test's two looks, `bring_back_an_only_voter`'s advice, the fenced store that has lost its label, and the repeated set-up of `a_working_control_group_names_…`.
- A repeat from Slack is known by its body. Whether that always stays the same cannot be tried without Slack.
- With one clock 50% fast, 13 of 1,200 cancels were lost, within 0.3 s of their sends. The tool that faked the clock may be to blame.
- Admission weighs a wave's effects, results and logs by their number alone.
- Each space keeps up to 16 MiB of its programs' first events, however short memory is.
- A preempted watched query may keep its room for paused runs through its shard's outage.
- The planner does not take a planned copy's bytes off its taker's room.
- An index's rows for one batch cannot be split, and might outgrow a wave. A handler's own writes are indexed before any limit is checked.
- A leader that reaches no executor keeps its shards.
- A place that is too small to merge its first layer cannot be freed.
- `cluster resume` once had to be run twice, although it had succeeded.
- A handler that gives way to shielded ones counts no loss, so it might never get a shield itself.
