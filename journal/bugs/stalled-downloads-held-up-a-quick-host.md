# Stalled downloads held up a quick host

**Found by** a tester of the clients. Counting large answers against memory had brought it in.

**How it showed.** About a hundred hosts stalled 40 KB into their answers. The same space's 100 KB answer from a host that had been answering at once then did not come.

**Cause.** Large answers have places of their own, with a reserve for quick hosts. Those places learnt which hosts are quick only from earlier large answers.

**Fix.** They also learn it from the places for all attempts.

**Cost.** A host that was quick with small answers, and stalls in a large one, now takes of that reserve too. Enough of those still use it up.

**Test.** `downloads_that_stall_hold_up_no_large_answer_of_a_host_whose_small_ones_were_quick`, which fails without the fix.
