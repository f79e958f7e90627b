# An outage cut sound programs off

**Found by** a tester who recorded clients' requests. In a space of 48 MiB with commits of 1.8 MB, the executors were down for 10 s. Twenty confined programs without a failed run were cut off, and missed changes.

**Cause.** A program's pending events counted towards its cut-off, and so did all deferred changes that it followed, though those are stored once. Any outage brings both.

**Fix.** Pending events cut nobody off. Deferred changes count only if they would still wait for room once all pending events had run. Up to twice the limit both still take none of the owner's room, and then writers are refused.

Deferred changes beyond that had counted as rows which the owner can delete, and so could have waited for themselves. They no longer do.

**Cost.** A confined program that cannot keep up gets the owner refused in the end. Pausing it turns its events into failures, which cut it off. An outage that fills the space so can fail runs for room, as in any full space.

**What failed.** A tester of the fix gave the trigger a write. After 12 s without an executor, all 240 waiting events failed for room, and those failures cut the program off: 6 of 270 changes were handled. Writers were refused at three times the limit, but confined runs already at 2.75 times. Such a run now goes by the size without any burden, since it frees more than it adds. The tester's case then handles all 270 (`a_confined_trigger_that_writes_works_off_…`).

**Still open.** A backlog that does fill the space fails its own writing runs, as any full space does, and they then cut the program off (`known_issue_a_backlog_that_fills_the_space_…`). With 3 or 20 such programs, that tester also saw the owner stay refused after the outage, beside hundreds of pending events; that was not run again. Letting a run that frees room pass in a full space is untried.

**Left.** While data and failures take seven eighths of the space, deferred changes cannot go, and still cut their followers off (`known_issue_sound_programs_that_share_changes_…`). Refusing writers there too would let two confined triggers take the last eighth from the owner.

**Test.** `events_that_only_wait_to_run_get_writers_refused_in_the_end_and_cut_no_program_off`.
