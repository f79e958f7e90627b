# `file:` URLs differ from the standard (open)

**Found by** the comparison of `URL` and `Intl` with Node.js. `new URL("file://host//a").pathname` is `/a` for `//a`, and `file:///C|/` keeps its bar.

**Cause.** The `url` crate parses them so.

**Tried.** 3,000 random URLs against Node.js 26, to see how far it goes. 183 differed. In those that we read, the differences were in `file:` paths, in a segment such as `C|` before `..`, and in hosts with invalid Punycode, which we refuse. No fix was built. Rewriting the text first would need a second parser, and the one exact library is C++, which [would read tenants' text outside the sandbox](../intl.md).

`Intl`'s wording also differs from Node's in places. The standard leaves wording to each engine's data, and two releases of Node.js differ too, so that stays as [the manual](../../docs/globals.md#intl) describes it.

**Test.** `known_issue_file_urls_lose_empty_segments_and_keep_a_bar_after_a_drive`, which is expected to fail.
