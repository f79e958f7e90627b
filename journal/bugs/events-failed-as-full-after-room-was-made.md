# Events failed as "the space is full" after room was made

**Found by** a tester of events. An event waited for a load while its space filled and was emptied. It failed 13 s after other events had committed.

**Cause.** After a wave was refused for room, the executor failed every event up to that seq, whenever it ran.

**Fix.** The store judges such a failure too. It refuses a wave that has one unless the space is full, and the executor then runs the event again.

**What failed.** That alone did not pass the test. Only a refusal asked for a new count, so with no other client the space still counted as full. A deletion now asks for one, also while one is under way.

**Cost.** One refused wave when a space has room again.

**Test.** `an_event_that_waited_while_its_space_was_full_commits_once_there_is_room`.
