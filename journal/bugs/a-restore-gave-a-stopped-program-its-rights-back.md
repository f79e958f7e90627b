# A restore gave a stopped program its rights back

**Found by** a tester who followed up earlier leads. A program had been paused and stripped of its rights. After `restore --space` it sent documents and a secret out before the operator could stop it again.

**Cause.** The saved bounds were deployed with the code, and the space opened at once.

**Fix.** A program gets what both its saved and its present bounds allow. If its saved code has a trigger, index, schedule or hook beyond that, the present program stays. The command names both kinds.

**Cost.** Rights that were taken by mistake must be given again by hand. Programs are put back one after another.

**Left.** A whole restore has no present bounds to go by.

**Tests.** `a_space_that_is_put_back_gives_no_program_what_has_been_taken_from_it`.

**A removed program's pause** was forgotten unless it was confined, so a second restore resumed a program that the first had removed. A tester of the operator's tools found that. All bounds are now kept: `a_paused_program_that_was_removed_is_put_back_paused`.
