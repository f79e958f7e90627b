# A backlog failed its own confined program

**Found by** the tester who made a recorded check. After executors had paused for 2.5 s, 160 of 160 confined triggers failed for lack of room, in a space of 48 MiB with 2 MiB of documents. Each run would have freed 290 KB. 0.4.0 commits them all.

**Cause.** The pending events took the space over [confined programs' share](a-confined-program-filled-its-space.md), and beyond it every run that set a document failed.

**Fix.** A wave that frees room commits, if what it leaves fits the share without [those programs' events](a-confined-programs-failures-filled-its-space.md).
Letting every such wave through would be simpler. But a program could then copy each of the owner's writes into a document, until the space is full for everyone.

**Cost.** One more row for each count of a space that is over three quarters full.

**Test.** `a_confined_program_works_its_backlog_off_but_cannot_turn_it_into_documents`.
