# Redeploys used up a node's memory mappings

**Found by** a tester of compiled programs. With `--code-memory 6GiB`, one tenant's redeploys reached 25,780 mappings in 400 s, in a straight line. Linux allows 65,530, and the node would then have stopped. It was not run that far.

**Cause.** Each piece of machine code takes two mappings, and only their bytes were bounded.

**Fix.** A process holds at most 8,192 pieces, counting those that only idle machines still have. At that number, the modules of the oldest quarter leave the cache, and the idle machines go. A module that is still busy is compiled anew.

**Test.** `redeploys_keep_to_a_number_of_pieces_of_code`, with a limit of four. The tester's load was not run again.
