# Python repeated a write for the next user

**Found by** a tester of the Python client. After an `UnavailableError` the token function went on to another user, and the repeat under `error.key` ran a second time.

**Cause.** Keys belong to users, and a call kept its user only within one request.

**Fix.** The client remembers the token of its last 100,000 open keys, events' keys too. `Event(key=None)` now keeps the key that it gets.

**Test.** `test_a_repeat_is_made_for_the_first_calls_user`.
