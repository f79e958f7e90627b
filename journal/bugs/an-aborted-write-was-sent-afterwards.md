# An aborted write was sent afterwards

Found by a tester of the clients. Twenty calls shared one signal, and were called off at the first error. Fifteen threw the signal's bare reason, which means "not sent", and were then sent and committed.

**Cause.** The transport looked for a stop one microtask before the attempt. HTTP looked again, but a shared WebSocket queued the request, and listened for a stop that had already come.

**Fix.** It looks right before the attempt, with no `await` between. No cost.

**Test.** `sdk/test/sharing.test.ts`: "a write that throws a plain abort is never sent, whenever the abort comes".
