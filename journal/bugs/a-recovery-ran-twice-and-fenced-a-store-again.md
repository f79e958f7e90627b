# A recovery ran twice, and fenced a store that had come back

**Found by** a developer, with a tester's script for another bug. It failed in 9 of 79 runs under load.

**How it showed.** A store was emptied and started just after `cluster resume` or `cluster recover`. It joined, and exited as fenced a second or two later. The node that had been asked logged a second fence 2.0 to 2.1 s after the first, in 15 of 60 runs.

**Cause.** A node repeats a question to its member every 500 ms, and a survey takes 2 s. So the fourth repeat often came between the survey's end and its answer, which waits for the fences to be saved. It began another survey that nobody waited for. That one asked the stores only once, before the remedy had taken effect, and 2 s later applied the remedy again. Its fence had a new stamp, and so held against the new store. The simulator asks only once, and could not show it.

**Twins.**

- A node that stalled during a survey acted on it whenever it woke. Meanwhile the operator could have recovered the cluster through another node.
- Of two requests that shared a survey, only the one that was repeated last got the answer. The other began a new survey.

**It could lose data.** With the first twin, in 3 of 3 runs: two emptied stores had joined, acknowledged a write while the third was down, and were then both fenced. The recovery that this needed lost the write. A second takeover is no danger in itself, since an heir ignores one that it has done.

**Fix.** A question and its repeats share one answer, and a repeat is dropped once that is given or the request is gone. A survey answers every question that joined it. One that is more than 2 s past its end changes nothing, and answers 503.

**Cost.** A request to a node that stalls for 2 s must be repeated, which the command does.

**Left open in 0.3.0.** A node may make a fence and crash, stall or be cut off before it has told anyone. If the operator then recovers through another node and starts the store empty, the first fence stops that store when it spreads. The store's folder is left as it is. If that takes a group's majority, another recovery is needed, with its loss. This was found by reading, and is shown only by the test.

**Rejected.** A stamp that follows from the earlier fences around the store, so that two recoveries make the same fence. Survivors that were restored from snapshots would make a fence again that the lost store already carries, and it would go on serving its old groups.

No other rule for the store can do better. In both cases it carries one fence and is shown another, whose maker did not know the first, and it must stop in one case and go on in the other. Nor can the maker rule the case out: a recovery has no majority to decide by, so whichever node holds a fence first may be cut off with it. To stop is the safe side, since the folder stays whole. No fix seemed left to try. That was wrong: see [fences made by the heir](../fencing.md#fences-made-by-the-heir).

**Tests.** `a_repeat_that_has_crossed_its_answer_…`, `every_request_that_has_joined_a_survey_gets_its_answer`, `a_node_that_has_stalled_does_not_act_on_its_old_survey`; `a_fence_that_spreads_late_…`.

**Seen to fail.** Each of the first three fails without its part of the fix. With the fix, the first script passed 100 of 100 runs, no second fence was logged in 60, and the stall did no harm in 5.
