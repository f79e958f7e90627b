# The console misstated a space's logs, failures and state

**Found by** a tester in Chromium. Logs mixed a deleted space's lines with the next tenant's, a space with a failing derived value had "No failures", and one that was being deleted was "idle".

**Cause.** Logs only ever appended. Failures knew only events and effects. Overview ignored `deleting`.

**Fix.** Logs asks for its last line again, and starts over if that has gone. A space's status has `derivedErrors`, and Failures lists those values. Overview names a deletion and a restore.

**Test.** Three in `console/test/truth.test.ts`. That of the deletion changes the node's answer, since a real one is over too soon.
