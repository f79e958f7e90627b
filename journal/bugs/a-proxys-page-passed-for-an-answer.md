# A proxy's page passed for a node's answer

**Found by** a tester of the clients. The command confirmed writes that nginx had answered with 200 and a page of its own. Both clients took a missing error page's 404 for a refusal of events that ran.

**Cause.** They judged by the status alone.

**Fix.** One function in each client judges by the form of the body too: an error has `retryable`, and a success has the field that its request gives. A header of the node's would be simpler, but nodes of 0.4.0 send none. 413, 414 and 431 stay final, since such a request is not passed on.

A URL that leads to some other server now fails only after the client's patience.

**Tests.** "a proxy's own page settles nothing", for the package and the command.
