# A modest sender failed under a new lease

**Found by** a tester of events. Beside another's million delayed sends, a program's second send failed once the space had idled.

**Cause.** Only the holder's memory told who had filled the outbox.

**Not fixed.** Giving each program a tenth of the remaining reserve was tried. It let in the program that had filled the outbox, as `a_program_that_fills_the_outbox_…` showed. The store must tell the holder whose the rows are, which changes a message.

**Tests.** `known_issue_a_holder_that_finds_the_outbox_full_fails_a_modest_sender`.
