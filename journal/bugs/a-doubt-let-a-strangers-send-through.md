# A doubt let a stranger's send through

**Found by** the developer of [letters' dates](a-strangers-send-reached-the-next-tenant.md). With one clock an hour behind and a machine down, a space that admits `"*"` was deleted. A first send from just before reached the next tenant.

**Cause.** The deletion waited by the leader's likeliest time, and then noted the earliest, which was an hour before the send.

**Fix.** It lasts until its earliest time is 2 s past the latest at which it erased the program. That ends within about 2 s of the doubt.

**Cost.** Such a deletion waits while clocks disagree, for at most as long as they differ. So does that of a name whose last deletion lies within the doubt.

**What stays.** A send that is committed in a dispute carries the latest clock's time, and can so look newer than a later deletion. Say that A shows 12:00, B shows 13:00, and C is dead. A commits the send, both lose power, and they return at 13:01. Elsewhere the target was deleted at 12:30. The send is the former tenant's if A was right, and the next one's if B was, and no row, clock or message differs. A shard that is given up in a doubt has the like trouble with its own time.

| Option | What it breaks |
|---|---|
| Bounce a send whose doubt spans the deletion | One wrong clock and one dead machine then fail sound sends to every name that was deleted within the clock's error. They need not even be held up. |
| Commit no send to another space in a dispute | The store cannot hold back one run, and the executor does not know which send is a first. So all programs that send would stand still. Not built. |

**Tests.** `so_do_those_whose_target_is_deleted_while_a_clock_disputes_the_time`, `known_issue_a_first_send_from_a_dispute_…`.

**Ended in 0.6.0,** by [one rule](../addresses-name-tenants.md). Its tests have replaced those of the known issue.
