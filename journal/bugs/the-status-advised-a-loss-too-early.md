# The status advised a loss too early

**Found by** `a_working_control_group_names_…`, once its set-up no longer waited before it asked. In 4 runs of 18, `status` advised `cluster recover`, which may lose writes. A moment later `cluster resume` worked.

**Cause.** One of two voters says only after 4.5 s that it waits for just the other, and groups get there at different moments. Until then, the empty copy that was to replace a demoted store counted as a possible voter.

**Fix.** If `resume` would work once those voters have said so, the advice is to ask again in a few seconds. The command itself accepts no more than before.

**Test.** `an_empty_learner_keeps_one_of_two_voters_from_resuming_only_if_it_may_have_voted`.
