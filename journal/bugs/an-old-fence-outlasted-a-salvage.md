# A store that heard of its fence under 0.2.0 was fenced again after a salvage

**Found by** a tester of the operator's tools. At the last step of "A shard with no copy left" the store exited again, and its message advised retiring or emptying the shard's only copy.

**Cause.** 0.2.0 saved that the store is fenced, but not the fence. A fenced store exited before any handshake, so it never learnt it, and a salvage lifts only the fences that are saved. The same held for a fence that a later recovery added.

**Fix.** A fenced store starts only its transport, refuses every link, saves the fences around it from the first badge that has one, and exits. Its message names `salvage` first.

**Cost.** A fenced store that reaches no other node takes 5 s to exit. If it is salvaged without having reached one, it is still fenced again, and needs a second salvage.

**Rejected.** To let a salvaged store accept the first fence that it meets: that one may be of a later takeover of the shards that it kept.

**What failed.** At first this check read the label before the folder was opened, so a store with a damaged label never started. `a_corrupt_disk_loses_nothing` caught that.

**Test.** `a_store_that_an_earlier_release_has_fenced_is_salvaged_at_the_first_try`.

**Seen to fail.** If the fenced store does not listen for its fences, the test waits in vain for the shard's copy.
