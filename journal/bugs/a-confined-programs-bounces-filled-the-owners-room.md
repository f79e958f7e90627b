# A confined program's bounces filled the owner's room

**Found by** a tester who checked a record of requests against the promises. A program with no rights set 145,000 delayed sends to a stream that it lacked. When they bounced, a space of 32 MiB held 37, and the owner got 413.

**Cause.** A count charged a failed send to nobody, so it was the owner's.

**Fix.** It goes to its sender's account. A send with `replyTo` recorded no sender, and does from version 7. Two more steps were needed before the case passed on real processes:

| Charged | Result |
|---|---|
| Failures, with an estimate for their outcomes | 413 at 41 MiB |
| Also the program's sends to itself, and its bounces, in the outbox | 413 at 38 MiB for about two seconds, then room at 95 MiB |
| Also timers behind a marker, and outcomes by their own rows | No 413, at 95 MiB |

A count is no snapshot. It can see a timer twice, or an outcome whose failure came after it had passed the failures. Which of those caused the second row was not told apart. Outcomes name no sender, so they are divided as the failed sends are.

**Cost.** A count decodes due timers, the space's sends to itself, and its outcomes if a send has failed.

**Left.** Once the failures are dismissed, their outcomes are the owner's until they expire. Failures with `replyTo` from before version 7 stay the owner's.

**Tests.** `the_sends_of_a_confined_program_that_fail_…` and `many_small_bounces_of_a_confined_program_…`.
