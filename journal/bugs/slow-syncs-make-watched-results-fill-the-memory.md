# Slow syncs make watched results fill the memory

**Found by** a tester of the executor, in 0.6.0.

**How it showed.** Twenty watched queries had results of 900 KB, and their input changed 50 times a second. While the disks' syncs hung, the node grew by 350 MB a second, from 150 MB to between 1.6 and 1.9 GB. It stopped only when the subscription lapsed, after 5 s. Syncs of 2 s led to 1.5 GB.

**Cause.** `answer_topic` lets a query run again while its last result still waits at the output gate. Each new result joins the older ones in `Gate::waiting`, and nothing counts them.

**Fix.** A result that must wait for a wave or at the gate takes a grant from [the node's budget](../one-budget.md). Without one its query waits in line, and then runs on the newest state. The same load leaves the nodes at 121 to 182 MiB.

**Test.** `every_kind_of_work_stays_within_the_budget_and_gets_done`, with "watched results" and both kinds of answers.
