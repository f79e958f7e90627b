# Large writes waited out a hung node

**Found by** a tester of the clients. Behind one URL, a `put` of 200 kB failed after 30 s, and an import after 60 s, each with one attempt.

**Cause.** The time that a slow link is allowed outlasted the whole call.

**Fix.** After 10 s the npm package tries a second copy for 5 s, beside the first. Doubling for good at that time would halve a slow link for the rest of the call. The `put` now takes 10 s. The command no longer counts the allowance against its patience. So the import goes on, but only after nginx's 60 s.

**Test.** `a large write behind one URL is tried again …`, `a_first_node_that_uses_up_all_patience_…`.
