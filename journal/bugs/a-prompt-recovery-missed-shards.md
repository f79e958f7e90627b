# A prompt recovery missed a third of the shards

**Found by** a tester, who ran `cluster recover` within two seconds of killing two of three stores. We repeated it: the command listed 16 of 25 groups, and failed after 32 s. Of 30 spaces, 14 took no write. A second command mends that, so nothing was lost.

**Cause.** The survey passed over any group that had a leader. The survivor's leaders had not yet noticed that their followers were gone.

**Fix.** A copy counts as a leader only if most of its voters are not among the named stores. That holds for `resume` and `give-up` too. The heir still calls its takeover off if the others can go on.

A voter that answers without a copy is not counted as gone. It may only have answered before it applied a split.

**The opposite mistake,** a survey that misses a sound shard's leader, was only read. The heir then finds the majority, and calls the takeover off.

**Test.** `a_recovery_right_after_the_deaths_…`. Without the fix it finds 16 or 17 of 25 groups in each seed.
