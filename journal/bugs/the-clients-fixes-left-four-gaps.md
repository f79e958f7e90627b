# The clients' fixes left four gaps

**Found by** a second tester of the clients.

| It showed as | Cause | Fix | Test |
|---|---|---|---|
| A repeat under `error.key` ran as the next user or tenant | The client kept a call's user only if the call had been sent. | It keeps it for each key that a timeout gives out. | `a call that timed out before it was sent …` |
| A proxy's 401 page ended all watches | Watches did not ask `verdictOf`. | They do. | `a proxy's own 401 ends no watch` |
| A call that had timed out was sent much later, over a confirmed write | It rested while nothing was watched, and a new watch did not wake it. | It does. | `a call that has rested …` |
| One payload that a proxy always blocks stopped every later optimistic call | Only a node's answer settles a call, and it keeps its turn until then. | If a read gets through and the call is then blocked again, while another waits, its key is used up. | `a call that a proxy never lets through …` |

**Cost.** The next call waits some seconds for that trial. Giving up at the first page would have dropped calls whenever a sign-in lapsed.
