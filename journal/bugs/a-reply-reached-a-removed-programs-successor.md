# A reply reached a removed program's successor

**Found by** a developer, by reading. A program sent with `replyTo` and was removed. Another took its name, perhaps another customer's, and got the reply with the first one's `context` and result.

**Cause.** A reply names its program only by name. Timers and requests compare seqs, which a letter does not carry.

**Fix,** from version 5. A removal leaves a row. A program whose name has one notes the number of its first such letter to each target. Replies and bounces with a lower number are listed as failures, as those of requests are. To note every target's number at the removal would make that write as large as the space has partners.

**Cost.** A small row stays for each removed name, and for each target that its successor has asked. In such a space, a letter with `replyTo` and its reply each read a row or two more.

**What stays.** Events that were queued before the removal, replies among them, go to whichever program has the name when their turn comes.

**Test.** `a_reply_to_a_removed_program_does_not_reach_its_successor`.
