# The status advised a command that refused

**Found by** two testers, and by a developer who followed the advice in each of their cases. Beside an empty, old or copied survivor, or a second silent store, `status` advised `cluster resume`, which refused.
If a demoted store had only stalled while one of two voters died, `status` named nobody.

**Cause.** The advice was guessed from the map, while the command judges a survey of all copies. And only a recovering copy said whom it waited for.

**Fix.** The node that is asked surveys the stores, and tries the plan of `resume` on their answers: with the awaited stores, and then with all silent ones. If both fail, it advises `recover`.
The refusals of `resume` and `remove` end in the same advice. While the control group works, `status` makes a dry run. Neither displaces an operator's survey.
One of two voters names the other after 4.5 s of silence.

**Cost.** While a store is awaited, `status` takes 2 s.

**Tests.** `resuming_is_refused_if_a_survivor…`, `resuming_ends_the_wait_of_a_store_that_wakes_…`, `a_working_control_group_names_…`, `neither_a_status_nor_its_dry_run_displaces_a_remedy`.
