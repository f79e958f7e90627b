# Closing a Python client hid a write

**Found by** a tester of the Python client. A running post raised `RuntimeError('Session is closed')`, and took effect.

**Cause.** Only some kinds of error looked whether an attempt was open.

**Fix.** A write counts as open from just before it is sent, and one place turns any error after that into an `UnavailableError`.

**Test.** `test_closing_leaves_a_running_write_open`.
