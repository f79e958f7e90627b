# A final refusal was not final

**Found by** a checker of real processes.

**How it showed.** A write's first attempt was held up, and its repeat got 413 from a full space or 404 from an absent one, with `retryable: false`. Once the cause was gone the first attempt committed. A client that had sent the write anew got it twice.

**Cause.** These refusals went by the space's state, and neither kept the key nor said that it was open. Twins were a commit's 413 for too many triggers, a deploy's 413 for a space's limits, and any refusal of a deploy in an absent space. `tidewell import` also split a batch that a full space had refused, under new keys.

**Fix.** A full space's 413 is `retryable`, with `Retry-After`, so its client keeps the key. Every other such refusal is kept under its key, by an edit of its own. A space that holds only such keys counts as empty for a restore. The right `post` could already leave a key in an absent space, by committing `{}`.

**What failed.** Keeping the full space's 413 was built earlier and undone: a client that waits for room under one key, such as an order's number, was refused for good. A 429 in its place would have the npm package and the command repeat until their time is up, and then report an unknown outcome.

**Cost.** Only a post's 404 is kept before `finalize`. A post that found no space needs a new key once the space is there, as for a missing program.

**Tests.** `a_full_space_says_that_its_refusal_leaves_the_key_open`, and those of `store/tests/shard/refusals.rs`.
