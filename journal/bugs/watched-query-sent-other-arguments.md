# A watched query sent other arguments than the query

**Found by** a tester of the clients. An argument with `toJSON` gave another answer, and a `NaN` ended the application with an exception that nothing could catch.

**Cause.** The SDK kept a `structuredClone` of the arguments, which has no prototypes, and wrote it as JSON only in the socket's `onopen`.

**Fix.** The call writes the JSON at once, and the watch keeps that text.

**Test.** "a watched query's arguments are written as a query's are" in `sdk/test/mishaps.test.ts`.
