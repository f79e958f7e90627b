# A proxy can hold back a keyless change

**Open.** It is what [an earlier fix](a-keyless-change-woke-and-undid-later-ones.md) left.

**How it shows.** A proxy holds a change without a key, and keeps its own connection to the node open. The client gives up, sends the change again, and makes a later one. The proxy then delivers the first, which undoes that. Requests under `/v1/cluster` have no keys, so a late `cluster remove` or `recover` is judged by the cluster's state when it arrives.

**Why no node can mend it.** Take a second history, in which nothing was held back and the operator means to make the first change once more. The node gets the same bytes at the same time on an open connection. It must act in the second history, and so acts in the first. Only the request could tell them apart, by a key, a date or the revision that it was planned from. To demand one [breaks every plain `curl` line](../late-steps.md#changes-without-a-key).

**Left to try.** The command could name a revision in its requests under `/v1/cluster`. That would not help other clients.

**Test.** `known_issue_a_keyless_change_that_a_proxy_holds_back_acts_late`, which also shows that a key prevents it.
