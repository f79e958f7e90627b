# `restore --space` never closed a space whose followed values needed over 30 s

**Found by** a tester of the operator's tools, with 100 followed values of a quarter of a second each and a timer that wrote their input.

**Cause.** Closing was one call, with the command's patience of 30 s. Writers are kept off only while it asks, so between two runs the timer put all values behind again.

**Fix.** While the answer is that derived values are catching up, the command says so and goes on asking, for up to ten minutes.

**Cost.** The space's writers are kept off for that long, unless the command is interrupted.

**Test.** `closing_a_space_waits_for_derived_values_for_longer_than_for_any_other_answer`.

**Seen to fail.** The test fails if the command does not ask again.
