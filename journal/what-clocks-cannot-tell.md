# What clocks cannot tell

Each of these known issues has two runs in which all readings, rows and messages are the same, and the promises ask for opposite things. So a rule can only choose which run it gets wrong.
A monotonic clock does not count a suspend, so a suspend looks like a step of the wall clock.

| Issue | What the nodes see | One run | The other |
|---|---|---|---|
| A resumed or changed schedule skips ticks | A pause at 12:00, a step to 13:00, the resumption, and a step back to 12:01 | The clocks were ahead, and were set right. The tick of 12:30 is owed. | The machines slept for an hour, and their clocks then went wrong. The program was paused at 12:30, and must get no tick for it. |
| A timer fires when clocks are set right | A timer of half an hour, and a minute later a step of an hour | The clocks were behind. It must wait, and a cancel counts. | The machines slept. It is overdue, and a cancel must not count. |
| `Date.now()` is later than the acceptance | An event whose leader showed 12:00 and whose follower 13:00. Both reboot, and all show 13:01. | The follower was ahead, and it came at 12:00. | The leader had missed a suspend, and it came at 13:00. |
| New spaces refuse tokens after a restore | A restore at 13:00, a step to 12:00, and a token of 12:00 | The clocks were ahead, and the token is a newcomer's. | They have gone wrong, and it is a deleted tenant's. |

Tidewell is right in the second run of each row.

- **Schedules.** Most clocks are wrong at some time in both runs, and the first is the likelier. Choosing it would help only a schedule that has not ticked under the fast clocks, since none may repeat a tick. It would need a search of all schedules whenever the clocks go back. That was not built.
- **Timers.** Only the second run is within the fault model. Choosing the first [was built and failed](bugs/a-median-of-wrong-clocks-fired-a-timer.md). An earlier step back proves nothing either, since it may have set the clocks right. It is taken as a hint for an hour, but not on one machine, where users' tests stop and move the wall clock.
- **`Date.now()`.** The choice keeps the time between the acceptance and the run. The other could give a time before the post was sent. Failing the run would avoid both, but its retry gets a still later time.
- **Tokens.** A refusal can be mended, and an open space cannot.

## Since stamps are final

The first two rows are no longer known issues, but limits of the fault model in the guarantees: most clocks are wrong in their first run, and no rule can be right in both.
Their tests now demand the second run's value. The third row has ended, since [such an event is refused](never-store-a-doubt.md).

The same argument gives one more limit. A suspend that all of an event's witnesses missed looks to them like no suspend, and no other machine has heard of the event.
