
**Fix.** The count is needed only where the place's clock has leapt with the others. Elsewhere that clock shows that the last point had been written by now, which proves its date wrong.
A place whose clock is slow would prove that of right dates too, after the cluster has gone back. So its reading is first corrected by the last point that is not in question.

**Test.** `points_that_were_dated_ahead_are_set_right_however_often_the_command_has_started`, and `points_keep_their_dates_if_the_cluster_has_gone_back`.
