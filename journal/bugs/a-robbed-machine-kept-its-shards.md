# A robbed machine kept its shards

**Found by** a tester of nine machines, whose hosts took up to two thirds of one. Without refusals, relief could take two minutes.

**Cause.** Any theft that had passed set the whole cluster's [patience](../spells.md) to its limit, for heavy thefts too. But those were seen to last 20 to 80 s, and at waits of 120 ms that is over fifteen times the harm of a handover and its way back.

**Fix.** While its host takes three tenths of a machine, as a mean over 6 s, that store gets the least patience. By arithmetic a theft of 55% counts after 5 s, and one of 40% after 8. It still keeps the share that is left of it.

**Cost.** More handovers on such hosts. Only the planner's model has run this.

**Still open.** In those first seconds it refuses events: `known_issue_a_machine_that_loses_half_…`. And a machine that loses under a fifth keeps its share, although [such machines had much of the tail](../thirty-minutes-on-six.md#what-stands-in-the-way). Nothing was tried for either.

**Test.** `a_machine_that_loses_half_of_its_cpu_time_is_relieved_at_once_…`.
