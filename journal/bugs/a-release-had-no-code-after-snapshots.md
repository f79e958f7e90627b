# A release had no code after snapshots

**Found by** a tester of the operator's tools. With a release between two stores' snapshots, every event under its prefix failed as `load_failed`.

**Cause.** The control group came back from a later moment than the library's shard.

**Fix.** The library's leader [takes the prefix back](../lost-code.md) to the release before.

**Test.** `a_lost_release_is_listed_again_if_its_code_is_there_and_otherwise_gives_way_to_the_one_before`.
