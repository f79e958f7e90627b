# `file:` URLs differ from the standard

**Found by** the comparison of `URL` and `Intl` with Node.js. `new URL("file://host//a").pathname` was `/a` for `//a`, and `file:///C|/` kept its bar.

**Cause.** The `url` crate parses them so.

**Tried.** 3,000 random URLs against Node.js 26, to see how far it goes. 183 differed. In those that we read, the differences were in `file:` paths, in a segment such as `C|` before `..`, and in hosts with invalid Punycode, which we refuse. Upstream has no release with a fix: 2.5.9 is the newest, and its pull requests 1138, 1147 and 1149 for drives are open. The one exact library that is well kept is C++, which [would read tenants' text outside the sandbox](../intl.md).

**Fix.** The paths of `file:` URLs are resolved in `calls/file_url.rs`, since the crate cannot even hold them. It still parses their hosts and escapes their parts. Setting `protocol` to `file` now works too. Of 30,000 random parses, resolutions and assignments around `file:`, 3 differed from the standard's own `whatwg-url` 14. Those were not `file:` URLs, but opaque paths that end in a space, which the standard has lately begun to escape.

**Twins.** Under other schemes the crate kept a segment such as `C:` before `..`. `calls/web_url.rs` resolves the path a second time with such segments disguised, so it need not know where a path begins. 4,000 random resolutions and assignments against `whatwg-url` 14 showed three more faults, which it mends too: a reference with three slashes was refused, a first backslash counted as a slash under any scheme, and a `pathname` with two slashes became a host where there was none. Each URL is now parsed twice.

`Intl`'s wording also differs from Node's in places. The standard leaves wording to each engine's data, and two releases of Node.js differ too, so that stays as [the manual](../../docs/globals.md#intl) describes it.

**Tests.** `urls_are_as_in_node` and `two_dots_remove_a_segment_like_a_drive_from_a_web_url`.
