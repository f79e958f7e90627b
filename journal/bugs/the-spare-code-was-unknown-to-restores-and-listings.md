# The spare copy of a release was unknown to restores and listings

**Found by** a tester of the operator's tools.

**How it showed.** After the shard with releases' code had been given up, spaces ran on from the spare copy. But `restore --space` from a new backup said that a stored source was malformed,
`tidewell releases` said that the prefix had no release, and a rollback to the one in force took effect and reported a failure.

**Cause.** When the spare copy was added, only executors learnt to ask it. The restore looked for code in the first library alone, and the listing took its releases from that library's rows.

**Fix.** The restore looks in both. The listing adds the releases in force, which the settings have, with the date 0.

**Test.** `a_release_runs_from_its_spare_copy_…` now lists, backs up and restores too.
