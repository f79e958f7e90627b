# Two odd answers to requests were misjudged

Found by a tester of the clients.

| Answer | What happened | Cause | Fix |
|---|---|---|---|
| A status above 599 | It was tried again for an hour. | Every status from 500 on counted as a 5xx. | It goes to the reply, as the manual says. |
| A compressed body without a length, cut off before its first byte | The reply was a success with an empty body. | No empty body was decompressed. | It may be empty only if the response's length is known. Otherwise it counts as a cut, which is [now asked for again](a-streams-bytes-were-misread.md). |

**Regression.** A tester of the clients found that the second fix gave up a 205 that named gzip and ended with its connection. The HTTP client knows that no body follows `HEAD`, a 204 or a 304, but not a 205. That may now be empty too. Any other status with a coding, no length and no body cannot be told from a cut, and counts as one.

**Tests.** `store/tests/shard/http.rs`: `a_status_above_599_…`; `cli/tests/api/responses.rs`: `a_compressed_body_is_empty_if_…`.
