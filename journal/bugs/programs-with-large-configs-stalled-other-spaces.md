# Programs with large configs stalled other spaces

**Found by** a tester of what one tenant can do to others.

**How it showed.** A space had 1,000 programs, each with a config of 250 KB and a trigger on one document. 100 tiny commits to that made other spaces' calls wait 4 to 8.6 s, and five shards lost their leaders. Twenty deploys that each named all those programs made them wait 7.2 s.

**Cause.** A commit read each fired program's whole row to see whether it is confined, and the rows outgrew the cache. Admission took the commits for small ones, and let dozens into one round.

**Fix.** For a program whose row has no room, the cache keeps that one fact. And a client's post or commit that has still read 4 MiB of programs ends its round. In the tester's case other spaces now wait up to 201 ms.

**Still open.** Deploys do not pass through admission, and need all their programs' rows at once. The twenty made others wait 4.9 s. There was no time to try a fix.

**Tests.** `programs_with_large_configs_are_read_for_one_commit_…`, `known_issue_a_deploy_of_many_programs_…`.
