# Stalled downloads held up a quick host

**Found by** a tester of the clients. Counting large answers against memory had brought it in.

**How it showed.** About a hundred hosts stalled 40 KB into their answers. The same space's 100 KB answer from a host that had been answering at once then did not come.

**Cause.** Large answers have places of their own, with a reserve for quick hosts. Those places learnt which hosts are quick only from earlier large answers.

**Fix.** A host whose small answers were quick gets its one trial place even beyond its space's share, and so can show that its large ones are too.

**What failed.** At first such a host counted as quick at once. A tester showed that one which then stalled in 16 answers took the whole reserve.

**Cost.** A space can hold up to 64 more large answers. That many hosts which were quick and then stall still used the trial places up, which has [a fix of its own](stalled-downloads-kept-their-places.md).

**Test.** `downloads_that_stall_hold_up_no_large_answer_of_a_host_whose_small_ones_were_quick`, which fails without the fix, and `a_host_on_trial_gets_one_place_…`.
