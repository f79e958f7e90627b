# A silent host held a deletion up

**Found by** a tester of what leaves a space.

**How it showed.** A space with one request to a server that never answered was still `deleting` after 45 s. It would have been for ten minutes.

**Cause.** A deletion waited for attempts, since one may still leave, but nothing broke them off. It also waited for requests whose places another space held.

**Fix.** It withdraws all that waits, breaks the attempts off, and waits only for the node to say that they have ended.

**Test.** `a_deletion_breaks_attempts_off_and_waits_only_for_their_ends`.
