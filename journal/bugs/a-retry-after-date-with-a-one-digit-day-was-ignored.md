# A Retry-After date with a one-digit day was ignored

Found by a tester of the clients. After `Retry-After: Mon, 1 Feb 2027 08:00:20 GMT`, as Java writes it, a request was tried again too early.

**Cause.** Only HTTP's three strict forms were read. An offset such as `+0000` was ignored too.

**Fix.** A date of RFC 2822 is also read, in `Retry-After` and in `Date`. No cost.

**What failed.** Mail's rules take an unknown zone such as `CET` for UTC, which a tester of the fix saw by reading. A date in a zone that those rules do not name is ignored again. The first such guard dropped `EST` and its kin too, as a second tester showed.

**Test.** `store/tests/shard/http.rs`: `retry_after_is_honoured_in_each_of_its_forms_…`.
