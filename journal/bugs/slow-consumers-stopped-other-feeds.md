# Slow consumers stopped other feeds

**Found by** a tester of change feeds. Eight consumers on a slow link left another feed's consumer only 429.

**Cause.** All routes without a space shared one account of 32 MiB, and each page demanded 8 MiB of it, even an empty one.

**Fix.** Each feed has its own account, and each fetch is charged before it is sent. A page takes at most a third of what its account has free, so pages shrink beside untaken ones and do not fail. Feeds together leave 32 MiB of the node's 128 to others. A single commit that is larger than what is free still gets 429.

**Test.** `consumers_that_take_no_pages_hold_up_no_other`.
