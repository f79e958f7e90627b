# Python kept returning to a leader that it could not reach

**Found by** a tester of the Python client. Cut off from the leader alone, 28% of posts failed within 6 s.

**Cause.** Each success elsewhere named the leader, just before other calls' repeats. A URL that was given twice also trapped the round.

**Fix.** A node that has failed is not followed for 5 s, and URLs are unique. None of 2,000 posts failed, but 518 took over 1.5 s: unlike the npm package, Python sends no probes, so each return to the leader costs its calls 2 s.

**Test.** `test_a_leader_that_has_just_failed_is_not_followed`.
