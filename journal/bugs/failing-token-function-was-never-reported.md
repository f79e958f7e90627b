# A failing token function never reached a watch's onError

**Found by** a reading of the code. The watch tried for ever, against the manual.

**Cause.** The function's error was taken for a broken connection.

**Fix.** The function is asked once a node has been reached, and its error ends the watches when it has failed for `timeoutMs`. Ending at the first error would end the watches of every page that is offline for a moment.

**What failed.** A tester of the fix used a function that takes 10 s to fail, as `fetch` does with a machine that is down. The connection was given up as silent after 7 s, which forgot the failures. A wait for the token is now not laid to the node, and a late error counts.

**Cost.** A connection gets its token after the handshake, not before it.

**Test.** "a token function that goes on failing ends the watches" in `sdk/test/mishaps.test.ts`, and "a token function that takes long to fail" in `sdk/test/slow.test.ts`.
