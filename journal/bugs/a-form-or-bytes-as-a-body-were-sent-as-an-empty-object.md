# A form or bytes as a body were sent as an empty object

Found by a tester of the clients. `ctx.request` sent a `URLSearchParams` or an `ArrayBuffer` as `{}`, and a typed array as `{"0":…}`.

**Cause.** Any body but a string is written as `JSON.stringify` would, which sees nothing in these.

**Fix.** Bytes, and an iterable with neither properties nor `toJSON`, throw a `TypeError`. A `Map` or `Set` was already refused. Within a body or a document, values are still written as `JSON.stringify` would.

**Cost.** A program that meant to send a typed array as `{"0":…}` must spread it into an object.

**Test.** `cli/tests/api/requests.rs`: `a_body_that_json_would_empty_or_garble_is_refused`.
