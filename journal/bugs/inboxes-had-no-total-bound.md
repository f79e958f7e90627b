# Inboxes had no total bound

**Found by** a reading of the manual.

**Cause.** Each thread's inbox took 128 MiB, whatever `--memory` was. With 32 lanes that is 4 GiB.

**Fix.** They share a quarter of `--memory`, or 128 MiB if that is more. That least size keeps room for one largest message. Each takes 2 MiB in any case, so a stuck thread does not cut off the others.

**Cost.** Where several threads are behind at once, links are reset sooner.

**Test.** `many_mailboxes_together_hold_little_more_than_their_room`.
