# A restore admitted a withdrawn sender

**Found by** a tester of the latest fixes. A program's `acceptFrom` was emptied after a backup. After `restore --space` the former sender's effects ran again, and the command had said nothing.

**Cause.** Only `can`, the CPU limit and the pause were held to their present values.

**Fix.** A program admits only the senders that both its saved and its present list admit, and the command names it. From version 5, a removed program leaves a row with its last list.

**Cost.** A sender that was withdrawn by mistake must be admitted again by hand.

**Test.** `a_space_that_is_put_back_admits_no_sender_that_has_been_withdrawn`.
