# Chains that shared an input ran out of hops

**Known** from [the work on hops](../triggers.md). Triggers that each mend their own document from one shared input failed after 64 hops, all but one.

**Cause.** A client's change renewed the count of one run of each handler, and all others added a hop.

**Fix.** The others that read the change add no hop. A chain whose every step answers a new change goes on, and one that also writes without a cause is still cut.

**Cost.** A runaway that reads a document which clients change at each of its steps lasts for as long as they do.

**Still open.** A runaway on a document that clients keep writing is not cut until 64 hops fit between two of their writes. No fix is possible: each write starts a chain of its own, and a trigger that stops after 60 steps makes the very same commits until then. Say clients write `{ left: 60 }` at least once in every 60 steps. One trigger counts `left` down while it is above 0, and another counts it down for ever. Their reads, writes and timing are the same until a client pauses, so any rule that goes by what has happened cuts both or neither, and the manual promises that the first never runs out of hops. Only the code tells them apart, and whether that ever stops cannot be decided in general. A budget of time or of steps for each document would fail the first, too. The runaway is cut 64 hops after the last.

**Cycles.** A sound cycle of several triggers, of which only one reads the shared input, gained hops in its other steps. Now a run that answers a change has no more than its handler's last run that wrote the same document. `cycles_of_two_triggers_go_on_…` shows it.

**Tests.** `chains_that_share_an_input_go_on_…`, `chains_that_also_write_without_a_cause_are_cut`, and `known_issue_a_runaway_on_a_document_that_clients_keep_writing_is_not_cut`.
