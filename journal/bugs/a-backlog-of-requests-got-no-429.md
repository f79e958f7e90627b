# A backlog of requests got no 429

**Found by** a tester of what leaves a space.

**How it showed.** With 5,000 requests a run, no post was refused at 500,000 effects, and accepted events failed at a million.

**Cause.** Nobody was blamed before the first count of the senders had ended. Each post let that read 4,096 rows, so such runs outran it for ever.

**Fix.** Until then, a program is blamed once it has added 16,384 effects since the count began. Its refused posts let the count end. In the tester's script, the first refusal came at 524,906.

**Cost.** A program that adds so many beside another's backlog is refused until the count ends, which takes about 120 posts.

**Test.** `posts_are_refused_although_their_runs_make_requests_faster_than_they_are_counted`.
