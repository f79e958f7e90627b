# A resent wave stopped its node

Since [one edit](../one-edit.md), an executor calls its lane's leaders through a `RefCell`. The lane held that cell while it took in a round's inputs and ran
the executor's timers. A wave that has been answered with an error is sent again by a timer, so it met the borrowed cell, and the node stopped.
Nothing was lost. It was never released.

Seed 51,001,035 found it, as the only failure among 1,500. Several runs of 150 seeds had not.

The lane now gets its leaders from a method that borrows all of the lane, so calling the executor while holding them does not compile.

Our first test made the wave meet a bad block, and passed without the fix: the caller repeats such a call by itself, and no timer is involved. The test that failed is
`a_wave_that_was_answered_with_an_error_is_sent_again_by_its_timer_and_commits_once`.
