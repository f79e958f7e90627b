# A blocking listing ended with an event loop

**Found by** a tester of the Python client. An iterator whose first step was inside `asyncio.run` ended after 100 of 250 documents, without an error.

**Cause.** It drives async generators, which a running loop adopts through its hooks, and closes as it ends.

**Fix.** The hooks are off during each step.

**Test.** `test_a_blocking_iterator_outlives_an_event_loop`.
