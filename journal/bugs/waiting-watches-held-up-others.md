# Watches that waited for loads held up all other watches of the space

**Found by** a tester of the clients. A watch of a plain document took 9 s to begin.

**Cause.** A read of derived values kept one of the space's 16 calls while it waited for the executor.

**Fix.** Such reads have a line of their own, and give up their turn in it after 100 ms.

**Test.** `watches_of_derived_values_that_wait_hold_up_no_others`.
