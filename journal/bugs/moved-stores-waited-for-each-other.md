# Stores that rebooted at new addresses waited for each other for ever

**Found by** a tester of the store, on real processes.

**How it showed.** Five stores came back at new addresses, and two of the control group's members were no seeds. All reached the seeds, but the control group stayed down.

**Cause.** Only the controller changes an address in the map, and its members needed each other's new ones to elect it.

**Fix.** A node that cannot reach the controller tells each seed that it greets where it is, and is told which stores are not where the map has them. It dials them there until a controller answers.

**What it cost.** One more small message with each such greeting. They begin some seconds after the start, once six beats have had no answer.

**Test.** `stores_that_have_all_moved_find_each_other_through_a_seed_that_stores_nothing`.
