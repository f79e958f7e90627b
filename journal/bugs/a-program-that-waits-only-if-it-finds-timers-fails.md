# A program that waits only if it finds timers fails

**Found by** a review of the globals. `globalThis.setTimeout ??= queueMicrotask` and then a wait of 10 ms worked in 0.3.0, which had no timers. Now the run fails with "a run cannot wait for a timer". Nothing is lost: the failure is listed, and can be retried after a deploy.

**Cause.** The program finds the real `setTimeout`, so it does not put its own in place.

**Why it is open.** Once it has found `setTimeout`, this program makes the same calls as one that really means to wait, so the engine must treat both alike. It can do three things:

| Choice | Result |
|---|---|
| Have no `setTimeout` | Programs that follow the manual of 0.4.0 fail, and so do packages that yield with a delay of 0. |
| Fire the timer early | `await sleep(60_000)` before a send commits that send at once, in silence. That is a wrong answer. |
| Fail the run | Today's choice. The changelog of 0.4.0 has the step. |

Really waiting would be a new feature: the run would hold its reads, and no time may pass in it.

**Test.** `known_issue_a_program_that_waits_only_if_it_finds_timers_fails`.
