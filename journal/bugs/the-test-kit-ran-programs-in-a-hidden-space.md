# The test kit ran programs in a hidden space

**Found by** a tester of programs. A daily schedule sent two mails in one day.

**Cause.** The programs were deployed to the space `test` to find their mistakes, and stayed there.

**Fix.** They are removed again before the test begins.

**Tests.** "only a space that has a client runs the programs, whatever its name".
