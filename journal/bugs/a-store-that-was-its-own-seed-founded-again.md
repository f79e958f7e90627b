# A store that was its own seed founded a second cluster

**Found by** a tester of the store, on real processes.

**How it showed.** A store with only itself as its seed restarted without `map`. It founded a control group of one, drew a new id, and refused every real node. By the code, it would also have
founded an empty shard over any half of the hashes where it had no copy, and acknowledged writes there.

**Cause.** Seeds that have all lost their maps lay out a first map by themselves, so that their groups can start. That map looked like a new cluster's, so a store founded each of its groups that it did not know.

**Fix.** Such a map now names only the seeds, and no shard. And only a first map with a cluster's id founds anything, which only `cluster init` draws. The real map comes from the
control group, or from the witness that looks for the store.

**What it cost.** Nothing that was measured.

**Test.** `a_store_that_is_its_own_seed_founds_nothing_when_it_loses_its_map`.
