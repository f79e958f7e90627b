# One space's backlog made the others' timers late

**Found by** a model's review. Beside 20 s of one space's work, another's 20,000 timers were up to 11 s late, against 0.3 s before timers took only spare time (one run each, on a busy machine).

**Cause.** A backlog takes whatever the other spaces leave, so its lane looked full. Timers then got their least share, 8%, although the executor would have given their runs a turn.

**Fix.** Timers may have as much time as backlogs of over a second get, up to half of the lane. Counting all of that time as spare would let timers starve the backlog. A surge that is spread over many spaces waits before its acceptance, so it makes no such backlog.

On one lane of a busy machine, the last of 20,000 timers was then 4.4 s late, against 11.3 s, when the backlog had ended (one run each, and the later with a slower build). That is not the 0.3 s of before: they still share the lane.

**Test.** `timers_get_half_of_a_lane_that_another_spaces_backlog_would_fill`.
