# A `Blob` was stored as `{}`

**Found by** a tester of the clients. So were an `ArrayBuffer`, `FormData`, an `Error` and iterators. An invalid `Date` became `null`.

**Cause.** The writer refused only three named classes.

**Fix.** It refuses errors, invalid dates, and any object that has a tag of its own but neither `toJSON` nor fields.

**Tests.** "what JSON would lose is refused".
