# One space's watched queries took all the room

**Found by** a tester of reads. After one user had begun 300 large watched queries at once, every new one of another space got 429.

**Cause.** A watch is admitted before its size is known, and those that have begun may grow by a quarter. That quarter was just the fifth that a space is to leave to the others.

**Fix.** What a space holds beyond four fifths of the room counts against that space alone. As others come, its watches end at their next run until it fits. A cap at four fifths was the alternative, but it would end watches on a node that nobody else uses.

**Cost.** Until those runs, the node can hold a further fifth of the room.

**Test.** `a_space_whose_watches_grow_after_they_began_leaves_the_others_a_fifth`.
