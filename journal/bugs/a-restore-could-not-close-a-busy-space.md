# A restore could not close a space whose handlers kept writing

**Found by** a tester of the fix that closes a space for `restore --space`. With a program that kept sending to itself, and four followed derived values of 0.1 s each, the command gave up after 30 s.

**Cause.** Closing waits until the followed values have caught up, so that earlier writes' triggers are not skipped. It kept clients off meanwhile, but not handlers.

**Fix.** Waves that write wait too, as they do after a commit that skips triggers. The leader closes the space with the wave that catches up, since by the command's next try it would be behind again.

**Cost.** A command that is interrupted in that second can leave the space closed, until it is run again.

**Test.** `a_restore_closes_a_space_whose_handlers_keep_its_followed_values_behind`.

**Seen to fail.** The test fails if waves that write are let through, and also if the leader does not close the space after the wave.
