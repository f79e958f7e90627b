# An earlier release's `backup --follow` left releases out

**Found by** a tester of the operator's tools. 0.5.0's ran on past `finalize`, and its points restored without releases.

**Cause.** It checked versions only at its start, and dropped the rows of a space whose name it did not know.

**Fix.** Each cut names the command's newest version, and one that names none counts as 6. The gateway compares before and after the cut, and answers 403, at which the command ends. For such a command it asks the control group each time.

**Test.** `a_follower_that_does_not_know_the_clusters_version_gets_no_cut`. A real follower of 0.6.0 went on through a rolling upgrade, and ended at `finalize` with no further point. Its last one restored with its release.
