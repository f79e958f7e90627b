# Padding made a whole answer an error

Found by a tester of the fix for [garbled replies](a-reply-was-cut-short-or-garbled.md). A whole 200 answer became `undeliverable` if a line break or NULs followed its compressed body, if it named `gzip` twice for one coding, or if it named an unknown coding before Latin-1 text. 0.2.0 delivered all of them.

**Cause.** Any byte left over was an error, the gzip decoder took padding for another member, and an unknown coding passed only before UTF-8.

**Fix.** White space and NULs may follow. A second `gzip` is skipped if the bytes do not start as gzip does. An unknown coding also passes before text that is valid in the named charset and has no control characters. Brotli is now fed a byte at a time, since its reader does not tell how much of a buffer it used; that cost was not measured.

**Test.** The three tests in `node/src/store/codings.rs`.
