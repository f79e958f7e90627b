# A short patience ended every long transfer

**Seen.** Seed 9207671 never came to rest. The planner gave a store a copy, called that copy stuck 8 s later, removed it, and gave the store another shard, for good. Chunks flowed all the while. No answer was wrong.

**Cause.** A leader counts a transfer as progress only once it has lasted 9 s, since an attempt that gets nothing is given up sooner. The planner replaces a copy after five times `replace_after` without progress.
The simulator drew 1.5 s for that, which gives 7.5 s, and chunks of 4 KiB over slow links made each snapshot take 11 s. Real nodes have a patience of 60 s, which no option changes, so they could not meet this.

**Fix.** The patience is at least 15 s. We did not take the short value out of the simulator, since it makes repairs frequent.

**Test.** The seed.
