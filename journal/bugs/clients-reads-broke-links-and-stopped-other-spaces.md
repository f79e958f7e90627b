# Clients' reads broke links and stopped other spaces

**Found by** a tester of memory and limits, and by a review of the design. Each case took one user's token.

- 64 listings at each of two nodes reset the leader's links 104 times in 30 s, and larger reads made it step down.
- Reads that were started and cancelled got other spaces' reads refused, for 20 s after their client had left.
- 100 reads of 31 MB took a node to 2.6 GiB, and 10,000 waits for one result of 250 KB to 2.2 GiB.

**Cause.** A store made answers as fast as it could, from one line for all spaces, and nothing counted their bytes. They shared the 32 MiB at which a link is reset with Raft's messages. A gateway freed a read's turn when the client left, while the job stayed in the line.

**Fix.**

- Each space has a line at the readers for each node that asks, and the lines take turns. Loads have lines of their own. A line of clients' reads stands still while 8 MiB of its answers have yet to leave, and a read under way counts as 2 MiB. Reads that have waited 5 s are dropped.
- Stored outcomes over 8 KiB go through those lines too, also for a repeated post.
- Messages for clients count apart on a link. While 32 MiB of them wait, an answer over 8 KiB becomes a 429, and such a push is left out, so that its watches read again.
- A read keeps its turn at the gateway until its call ends.
- A gateway pauses before it asks a leader again that has no room for another waiter.

**Cost.** One space's clients at one node use at most four readers at once. Raft's messages still wait behind answers on the same connection: beside the listings, on 1 Gbit/s, other spaces' posts all succeeded and took up to 1.4 s. No message has changed.

**Tests.** Those in `node/src/store/read_lines.rs`, `offered_messages_find_their_room_short_…`, `a_cancelled_read_keeps_its_turn_…`, `large_answers_to_many_clients_break_no_link`.
