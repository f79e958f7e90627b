# The new connections broke plain use

**Found by** a tester of the connectors, who was asked to break the rewritten requests. Four of the six did not show in 0.4.0.

| How it showed | Cause | Fix | Test |
|---|---|---|---|
| 300 spaces called one host, and the node dialled 38,889 times in place of 608. It ran out of ports, and all its clients waited. | Each space had its own connections, so the idle ones were evicted before their reuse. | They are shared again. Only one that a request may have authenticated is closed. | `spaces_share_a_connection_unless_…` |
| A host's second address was never tried. | The first had all 30 s. | The addresses share them. | `a_silent_address_leaves_time_…` |
| A request that was made while a clock was 100 days ahead was never given up. | Its hour began at the latest possible time. | Each retry lowers that to the present's latest. | `a_request_from_a_doubt_…` |
| Two spaces' costly answers slowed a third from 100 requests a second to 4. | They took all four threads. | Small plain answers have their own. Large or compressed ones still wait their turns. | `answers_that_never_end_…` |
| A slow upload was cut after an early 200. | Its connection counted as idle. | The attempt waits for the body to leave. | `an_early_success_is_reported_only_…` |
| Under `x-deflate`, a program got packed bytes with its secret. | Unknown codings passed. | Beside secrets, only text passes. | `an_unknown_coding_passes_…` |

The first came from mending a twin that had only been read, never shown. The cure was worse, and no test had more than eight spaces.

**Cost.** Up to four more threads. A server that answers early and never reads delays the reply by the request's timeout.
