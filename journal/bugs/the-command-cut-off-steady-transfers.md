# The command cut off steady transfers

Found by a tester of the clients, and one of the operator's tools. A deploy of 3 MB at 1 Mbit/s failed, and so did a restore at 3 Mbit/s.

**Cause.** 20 s bounded a whole attempt.

**Fix.** They bound a silence. A large body adds up to 60 s, since it may wait in buffers after it was written. So a node that hangs is left that much later.

**Test.** `cli/tests/api/command_links.rs`: `an_answer_that_keeps_coming_…`.
