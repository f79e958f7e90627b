# Shared reads gave up on a slow store

A shared read is given up after 2 s, and its selections go to the back of the line to be read alone. With a store that took 3 s for each read and
1,800 selections, one party after another gave up. The line had no answer for 10 s, so watches ended with 503, which single reads had served.
A model's review found it.

After a party has given up, selections now call alone until the line has an answer.
Test: `watches_all_get_their_state_from_a_store_that_is_too_slow_for_shared_reads`.
