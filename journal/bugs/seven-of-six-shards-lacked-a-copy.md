# Seven of six shards lacked a copy

**How it showed.** With one of three nodes down, `tidewell status` and the console said so.

**Cause.** The count includes the control group, and each showed it beside the number of shards, after a subtraction of its own.

**Fix.** `GET /v1/cluster` has `groups` and `short`, and both show those. Leaving the control group out would have hidden the one group that every repair needs.

**Test.** `the_status_counts_groups_that_lack_a_copy_against_all_groups`.
