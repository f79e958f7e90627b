# A refusal was said to have changed nothing while an earlier attempt was open

**Found by** a reading of the manual. A key does not keep a post's 404, so an attempt that got no answer may be accepted after it.

**Cause.** Within one call the SDK already reported this as an unknown outcome. But it forgot the open attempt when the call ended, so the repeat that `UnavailableError` asks for could give a `RequestError`.

**Fix.** A client remembers the keys of up to 100,000 calls whose outcome it does not know, until an answer settles them. Having the key keep the 404 was rejected: a post that came just before its program's deploy would then be refused for a whole retention. That was [reversed later](../a-posts-404-is-final.md). Another client cannot know of the attempt, and its error is true of its own call only, as the class and the manual say. To call every refusal under a caller's own key unknown was rejected: programs that catch a `RequestError` there would get an `UnavailableError` for each plain 404 or 403, and repeat it for ever.

A later reading found that a call looked at the open keys only when it began. One that overlapped another under its key gave a `RequestError`, and made the client forget the open attempt. It now looks when it ends.

**Test.** "a repeat under the key of an unknown outcome is not said to have changed nothing" and "a key that is left open during another call …" in `sdk/test/mishaps.test.ts`.

A tester of the clients saw a twin by reading: `deleteSpace` threw an `AuthError` if its token ran out after the deletion had begun. A tester of that fix added the error of a token function. Each is now an `UnavailableError`, which "a deletion that has begun …" in `sdk/test/admin.test.ts` shows.
