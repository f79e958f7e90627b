# Two backups to one place both reported success

**Found by** a tester, as a lead.

**Cause.** The command looked for a manifest only at its start, and the second to finish overwrote the first's.

**Fix.** The manifest is written only if none is there. The loser deletes its files and fails.

**Cost.** A folder needs hard links, and an S3 provider must take `If-None-Match`.

**Test.** `of_two_backups_that_share_a_place_the_second_to_finish_fails`.
