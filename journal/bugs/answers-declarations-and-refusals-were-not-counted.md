# Answers, declarations and refusals were not counted

**Found by** review.

| What held memory | Fix | Cost |
|---|---|---|
| Each of 8,192 attempts at a request could hold an answer of 512 KiB and its head. | A connection stops reading after 32 KiB, until its attempt has one of 256 places. Those are shared as the places for attempts are. Only 128 connections are kept after such an answer, since their buffers stay large. | Large answers can wait. |
| A program's names counted 24 bytes each, though they can have 512. A leader left out its indexes, queries, schedules and hooks, and counted a tenth of each trigger. | Both sides use one measure, which has the texts. | Caches hold a little less. |
| A WebSocket could hold 2,048 unread refusals. | They are charged to the space. A client must still hear that there is no room, so 96 may be unpaid. With more, a socket that takes no bytes ends with 4429. | Such a client has to connect again. |

An open space's programs cannot be evicted. They displace the executor's cache, and only [their limits](one-deploy-or-commit-took-a-node-down.md) bound them.

**Tests.** `large_answers_beyond_a_spaces_places_…`, `long_names_count_towards_the_leaders_cache`, `refusals_that_nobody_takes_are_charged_…`.
