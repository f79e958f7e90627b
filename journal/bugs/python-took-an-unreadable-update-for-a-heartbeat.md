# Python took an unreadable update for a heartbeat

**Found by** testers of the Python client and of change feeds. After a commit with an integer of 4,301 digits, a watch showed a state that never was, and every consumer of the feed stood still in silence.

**Cause.** `int` refuses so many digits, and each `ValueError` of the parser became `{}`.

**Fix.** [Any number can be read](../exact-numbers.md). An answer that still cannot be read ends its connection, so a watch begins again with the whole state. If that lasts for `timeout`, the watch or feed raises.

**Test.** `test_a_watch_takes_no_unreadable_update_for_a_heartbeat`, `test_generated_json_comes_back_unchanged`.
