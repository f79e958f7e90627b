# A handler saw a value that is too large for its triggers

**Found by** a tester of the core. A write made a derived value 1 MB under 20 triggers. The next handler read the value and committed, while every read of that state got `limit_exceeded`.

**Cause.** Only the store's refusal of a wave tells the holder that a value is too large. The holder then made it an error, but sent the runs that had read it with the next wave. And an evaluation over a handler's own writes ignored what had been refused.

**Fix.** That refusal withdraws all uncommitted runs, and private evaluations are checked like shared ones.

**Cost.** After such a refusal, waves start again from one run and grow.

**Still open.** If the value is too slow for the wave of the run that evaluated it privately, that run commits before the store has seen the value. The holder could weigh the triggers itself. But the store refuses only a value that fires them, which depends on the stored value, on commits that skipped triggers and on whether it is a first value. A holder that guessed would turn values that are stored today into errors.

**Tests.** `no_handler_commits_on_a_value_that_is_too_large_for_its_triggers`, and `known_issue_a_handler_sees_a_large_value_that_follows_in_a_later_wave`.
