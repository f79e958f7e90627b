# A watch never ended after its provider was removed

Found by a tester of identity providers. Over a WebSocket, with a function that gives new tokens, no error came in 160 s.

**Cause.** A refusal is final only after a look at the provider or the settings. A WebSocket did not wait for that, so each new token first got 4503, after which the client allowed itself another.

**Fix.** A WebSocket waits as a request does, and reads no further message meanwhile. The watch ended after 4.1 s.

**Test.** `sdk/test/odd-providers.test.ts`: `a watch over a WebSocket ends …`.
