# Sockets and watches held memory that nothing counted

**Found by** a tester of memory and limits, and by a review of the design. With any user's token, a node with `--memory 256MiB` grew to 2 or 3 GiB and refused nothing.

| How it showed | Cause | Fix |
|---|---|---|
| Thousands of equal watches of 1,000 long ids | The topic was counted once, but each watch kept a list of its own. | A watch keeps the topic's list, and a target counts with its length. |
| 200 WebSockets that left answers of 8 KB unread | Small bodies were free, as if a connection had only one. | A connection has 32 KiB free, and the rest is charged to its space. |
| Waits for an event, with 8 MB of unused body or with long heads | Only a body that its route read was charged. | Heads and bodies are charged as the request begins. A `GET` drops its body, and a body keeps no padded message alive. |
| A slow client left alone with a query's result; only read | The size was divided among the first holders. | It counts once, until the last holder drops it. |

The opposite mistake: a post with `wait` kept its payload's charge for up to an hour after acceptance, so five spaces with backlogs got all large requests refused. That charge now ends at acceptance.

Small things have a bound apart from large bodies, so that small requests still go on while large ones are refused.

**Cost.** One space has about 60,000 requests waiting on a node's WebSockets, and further ones get 429. Each request takes a permit; its cost in time was not measured.

**Left.** Answers of up to 512 bytes are not charged, since a refusal would take as much. A connection that takes none of them can hold about 3,000.

**Tests.** `gateway/tests/slow_clients/memory.rs`, and `a_shared_result_counts_once_and_in_full_…`.
