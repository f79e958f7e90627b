# A repeated import ran triggers twice

**Found by** a tester of plain use. An import stopped at a full space and called it safe to start over. That overwrote the marks which a trigger had left, so users were welcomed twice.

**Cause.** A repeat began at the first record, under new keys.

**Fix.** The error gives `--resume`, with the place and key of the commit that failed. The key matters when that commit's answer was lost.
Keys made from the file's content would have needed no option, but a deliberate second import within a day would then have done nothing and reported success.

**Cost.** One option. An import that is killed prints nothing, and can only start over; the manual says what that does.

**Test.** `a_resumed_import_writes_nothing_twice`.
