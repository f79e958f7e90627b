# The npm consumer never got a page over a slow link

**Found by** a tester of the clients. Python's twin had been fixed, and this one overlooked.

**How it showed.** Behind 2 Mbit/s, a consumer with a backlog fetched 26 MB in 100 s and got no page.

**Cause.** A page had `timeoutMs` in all, although its bytes kept coming. The page that is asked for ahead took half of the link, and went on taking it after the first had failed.

**Fix.** A page's time begins again whenever more of a successful answer has come than in any earlier attempt. So an answer that keeps breaking off, or a node's refusals, still run out of time.
A page that was asked for in vain is aborted. The same consumer now has two pages after 48 s, for 13 MB.

**Test.** `a feed's page that keeps coming outlasts the timeout, …`.
