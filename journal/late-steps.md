# Steps that arrive late

A node can stall with a request in hand, and wake after its client has finished elsewhere and made later changes. Those of `restore --space` and of releases are with [the layers of settings](layers-of-settings.md). Remembering requests stops only a copy of a step that has run. So a write names what it was planned from, and whoever commits it compares. Options marked *reasoned* were not built.

| Step | Its condition | Also weighed (*reasoned*) |
|---|---|---|
| A restore's settings | They have not been taken from this backup before. The mark is stored with them, for good. | The revision that the command read: re-encrypting raises it too, and a second run would still undo withdrawals. Asking whether the library is closed: that is another group, so it is no comparison at the commit. |
| An import's commit | `Expect::NoTrigger`. The check beforehand stays, so that a file is refused whole. | A new kind of request would need a case in admission, pacing and the barrier. |
| Clearing failures | The number of the last failure, fixed for all spaces before the first step. | A new field would not work beside 0.6.0. The command halves its way to the number instead, in about twice as many reads as that has bits. |
| A change of the settings | Its key, which is now kept apart from the request's digest, with its date. | |
| A prefix's secret | A hash under keys that the library keeps, as any space does for its own secrets. | Leaving the value out would answer 200 to another value, and not store it. |
| A follower's cut | The newest version that the command knows. | Letting 0.6.0's go on. It drops each space whose name it does not know, and version 7 has one. |

## Changes without a key

Nothing in such a request tells a late copy from a new one. Only its connection does: a client that has given up has closed it.

| Option | Verdict |
|---|---|
| Demand a key (*reasoned*) | Complete, but it breaks every documented `curl` line. |
| Refuse for a while after a stall (*reasoned*) | It rests on a threshold, and refuses new requests too. |
| **Refuse once the client has closed its side** | Chosen. The gateway looks after it has read the settings, and a proposal counts only at that revision. A client that half-closes must send a key. |

Removing, recovering, resuming and giving up stores look at the connection too. The last three also [compare a revision](bugs/a-proxy-can-hold-back-a-keyless-change.md), if the request names one.

**What stays.** A proxy that holds a keyless request and keeps its own connection open makes it look new, and [no server can tell](bugs/a-proxy-can-hold-back-a-keyless-change.md). The same goes for a key without a date that is over 1,000 changes old. A command with one keyed write that is killed leaves that write open, as the manual says of any: it may take effect once, later.

## The test

`late_copies.rs` records each write of fourteen commands at a proxy, and delivers them again after later changes. For `restore`, `restore --space` and `dismiss --all`, it kills a run at its first write, the next at its second, and so on, and delivers all of those. It leaves out the commands that need lost stores, and `issuers`.
