# Repairs waited for stores that were named as lost

**Found by** a tester of `cluster give-up`: with three of seven stores lost, a group stayed short of a copy for the two minutes that were watched.
We killed a team and a fourth store of seven, and ran `recover` and `give-up`. 21 groups were still short 45 s later, and their repairs began as soon as the dead stores were removed. With only a team killed, no group was short.

**Cause.** Three dead machines are an outage, which the planner sits out for five minutes. It never heard that the operator had given them up. So each group that had kept its majority stayed on two copies.

**Fix.** A change of the map tells the controller's store who has been named as lost. Such a store counts toward no outage until it starts again. No message or row has changed.

**What is left.** A store that is named a second time under the same controller is waited for, as before. A new controller does not wait for a store that was once named and is down again, which only costs needless copies.

**Test.** `no_repair_waits_for_the_return_of_stores_…`. Without the fix, 24 groups are short 40 s after the command.
