# A query was counted twice

**Found by** a tester who checked a record against the promises.

**How it showed.** Around a stall or a stop, 8 to 18 of 2,880 queries that were each sent once counted twice in usage.

**Cause.** A node that hears nothing from a holder asks the next. The first may have answered, or may still answer when it wakes, and both count.

**What failed.** Counting an answer only as it leaves its holder. The holder cannot know whether it arrives.

**Fix.** The asking node knows. It marks the id of a query that an earlier holder may have answered, and such a query is not counted.

**Cost.** A query whose first holder fell silent without counting it is not counted at all.

**Test.** `a_query_that_is_asked_again_is_counted_once`.
