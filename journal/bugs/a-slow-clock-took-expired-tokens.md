# A node that started with a slow clock took expired tokens

Found by a tester who followed up the known issues. A token that had expired an hour ago read and wrote at the start of a node whose clock was a day behind.

**Cause.** In a doubt, a token was taken if it was good by the likeliest time. Its request then waited for the cluster, and was not judged again.

**Fix.** A node answers 503 until it has heard one other machine's clock, unless it knows that there is none. After that a token must be good at the latest time that it has heard. Only while clocks are being asked again does the time on which they last agreed hold, or each jump would close every connection.

**Cost.** A node that starts alone serves no space, even one whose only copy it has. With one clock a day ahead and another machine down, tokens that end within that day get 503.

**What stays.** The admin's routes for metrics, the cluster's status, founding, recovering and retiring go by the likeliest time, since they must work with no other machine.

**Test.** `cli/tests/api/clocks.rs`: `a_node_that_starts_a_day_behind_…`. `in_a_doubt_a_refusal_is_final_only_…` had a row that expected the old leniency.
