# A reply reached a removed program's successor

**Found by** a developer, by reading. A program sent with `replyTo` and was removed. Another took its name, perhaps another customer's, and got the reply with the first one's `context` and result.

**Cause.** A reply names its program only by name. Timers and requests compare seqs, which a letter does not carry.

**Fix,** from version 5. A removal leaves a row. A program whose name has one notes the number of its first such letter to each target. Replies and bounces with a lower number are listed as failures, as those of requests are. To note every target's number at the removal would make that write as large as the space has partners.

**Cost.** A small row stays for each removed name, and for each target that its successor has asked. In such a space, a letter with `replyTo` and its reply each read a row or two more.

**A second way in,** found by a tester of the core: a reply that was queued before the removal, or while the name was vacant, went to whichever program had the name at its turn. A hundred removals and deploys under traffic gave 24 such replies. From version 5, a deploy under a removed name waits until that name's queued events have failed, as it already did for derived values. The gateway repeats it meanwhile. The cost is that it gets 503 while the space has no executor. `a_successor_inherits_no_reply_that_was_queued_before_its_deploy` fails without this.

A tester found that this wait left `restore --space` closed for good, since a closed space runs no events. So a restore does not wait, and [fails those events itself](a-restored-program-inherited-a-removed-ones-events.md).

**Test.** `a_reply_to_a_removed_program_does_not_reach_its_successor`.
