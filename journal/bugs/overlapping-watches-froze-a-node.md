# Overlapping watches froze a node

**Found by** a tester of the routes. 2,000 watches each had one shared prefix and an id of their own. One commit of 9,000 tiny documents took the node to 2.8 GiB, and all its spaces stood still for a minute.

**Cause.** A push copied each document to each watch, under the node's lock, before it looked at the bound on memory.

**Fix.** The documents are sorted by target first, which gives each watch's growth without copying. A watch for which the push has no room left ends with 429, as it would have afterwards.

**Cost.** Two small maps for each push.

**Test.** `a_commit_is_not_copied_to_watches_that_have_no_room_for_it`.
