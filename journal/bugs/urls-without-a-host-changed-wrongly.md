# URLs without a host changed wrongly

**Found by** a tester of `URL`, who compared random assignments with `whatwg-url` 14 and Node.js 20. Web URLs always have a host, so only other schemes had this. `pathname = ""` made `x://` into `x:///`. `host = ":80"` gave `x:/a` an empty host, where the standard ignores it. A host for `x:/.//p` left the `/.` in the path.

**Cause.** The `url` crate's setters do so.

**Fix.** `calls/web_url.rs` sets the path of a URL with an empty host on a stand-in, ignores a host that starts with a colon, and puts a path with two slashes back after the host is set. Of 45,000 random cases, 23 differed from both references before. None does now, with more assignments to hosts among them.

**Cost.** None that is known.

**Test.** `urls_without_a_host_are_as_in_node`.
