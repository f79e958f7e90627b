# A slow release freed a program that was confined meanwhile

**Found by** a review of the design. A large release that left out `can` was still compiling when a small one confined the program. It ended up free.

**Cause.** The bounds were inherited from settings that had been read before the compilation.

**Fix.** They are inherited after it, and again in the change that puts the release in force. If they differ, the release is planned anew, which may leave one in the list that was never in force.

**Test.** `a_release_is_added_and_put_in_force_only_after_those_that_it_was_planned_from`.
