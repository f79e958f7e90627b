# A reboot withholds answers

**Open.** Found by a tester of what leaves a space.

**How it shows.** All nodes are stopped in order, and their machines restart. A request with a secret that was waiting gets its status and `withheld: true`, but no body.

**Cause.** Rebooted stores cannot tell their disks from snapshots of them, even of a clean stop. After a restore from those, an answer [could quote a value of the secret that was lost](an-answer-shows-a-secret-that-a-restore-has-lost.md).

**What was tried.** That proof assumes that a waiting request takes a new value at once. Suppose that it keeps its value until its server refuses that, and that an answer is withheld only if the request has changed its value since the restore.
We searched all states of a model with one request, three values, one snapshot and one restore, and a server that revokes values, loses answers, and replays its first answer under the `Idempotency-Key`.

| The request | A server that checks the secret first, and refuses for good | One that replays first | One that may refuse a good value |
|---|---|---|---|
| Takes the present value, and shows all | Leaks | Leaks | Leaks |
| The same, and withholds after any new era, as now | Safe | Safe | Safe |
| Keeps its first attempt's value until that is refused | Safe, but still withholds if it had no attempt yet | Leaks | Leaks |
| Keeps its commit's value until that is refused | Safe | Leaks | Leaks |
| Keeps its commit's value for good | Safe | Safe | Safe |

Each search had 423 to 6,838 states. The leak is always the same: snapshot; the server refuses A; the request takes B, and is answered; restore; the request carries A, and the server replays the answer that quotes B. No store can know in which order a server checks.

The last three rows also send a value after it has been replaced, which is what an operator does to one that has leaked. Under the last, a change of keys fails every request that waits. So the rule stays.

**Test.** `known_issue_a_reboot_withholds_the_answer_to_a_request_with_a_secret`.
