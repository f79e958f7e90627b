# Equal uploads destroyed each other

**Found by** a tester of the clients. Of 64 deploys of one large program behind nginx, about 27 failed.

**Cause.** Equal bodies have one name, and the first request removed the upload while others were still adding to it.

**Fix.** An upload counts the bytes that come, and stays until as many have been taken. So nobody takes more than was sent. A name of each request's own would have split an upload between old and new nodes.

**Tests.** `equal_bodies_that_arrive_together_serve_one_request_each`.
