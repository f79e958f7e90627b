# A deleted space was restored with withdrawn rights

**Found by** a tester of the layers of settings. The backup had a program of its own whose name a later release had taken. So the restored space refused that release, and ran the backup's other programs with the rights and senders that it had withdrawn.

**Cause.** A restore narrows by what the space has, and a deleted one has nothing. Only the release that it took as it opened narrowed it.

**Fix.** A space that cannot take its release as it opens still loses what that has withdrawn, and a program whose code needs it. Before `finalize` the space does not know that a program was released, so this begins with version 7.

**Test.** `a_space_that_is_restored_from_nothing_gets_no_withdrawn_right_even_if_it_refuses_its_release`.
