# Python's watches gave up in an outage

**Found by** a tester of the Python client. The admin's watch raised if it began in one, and one failure of the token function ended any watch or feed.

**Cause.** The question for the tenant had a call's deadline, and the token function had no second try.

**Fix.** The question is asked through any outage, `load_failed` is waited out, and the function has `timeout` to recover.

**Test.** `test_the_admins_watch_begins_in_an_outage_…`, `test_a_token_function_may_fail_and_renew_late`.
