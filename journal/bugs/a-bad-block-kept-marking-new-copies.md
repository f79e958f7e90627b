# A bad block kept marking new copies

**Found by** a tester of disks. With a bit flipped among the spaces' headers, a store fetched over 50 snapshots in 400 s and stayed unready.

**Cause.** A replaced copy was given the lead, its scans met the old block, and it was marked again. The store gave up its state only after 3 s without a marked copy.

**Fix.** A store with a bad file is reluctant to lead, and its own marks do not keep it from giving up its state. The other stores must be whole, as before. The same case took 6 s.

**Test.** A row of `a_state_is_given_up_before_its_replacement_ends_…`. The reluctance has no test of its own.
