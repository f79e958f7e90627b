# A listing suspended the limit on size

**Found by** a tester of events. After a listing of 1,500 spaces, one stored 22 MB against 1 MiB, and an emptied one stayed full. Another tester saw 381 MiB listed as 16.

**Cause.** All counts shared one queue, with a second's pause after each. A count stopped at the limit.

**Fix.** Counts for limits and for listings have a line each, spaces take turns step by step, and only the space that was counted rests. A count goes to the end, but calls its space full as soon as it passes the limit.

**Cost.** More scanning while many spaces are full, or are listed.

**Tests.** `a_listing_of_many_spaces_delays_no_count_that_the_limit_needs`, `a_space_far_over_its_limit_is_listed_with_its_size_as_it_shrinks`.
