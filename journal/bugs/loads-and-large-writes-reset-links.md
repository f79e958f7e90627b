# Loads and large writes reset links

**Found by** reading, beside [the same bug for clients' reads](clients-reads-broke-links-and-stopped-other-spaces.md).

**Cause.** Calls, feeds, Raft's entries and the answers to executors all counted towards the 32 MiB at which a link is reset. That lost the heartbeats of every group and lease on it.

**Fix.** They are now only offered, in two flows with room of their own: clients' calls and answers, and all that follows from accepted work. A client's call that finds no room gets 429. Anything else is left out, and its sender makes up for that as for any lost message. Short messages find room for longer than long ones.

**Cost.** A node's queues can hold up to 256 MiB more. Small messages still wait behind large ones, which [is excused](leases-churn-on-a-slow-link.md).

**Tests.** `offered_messages_find_their_room_short_and_never_reset_the_link`, `only_what_keeps_leaders_and_leases_alive_can_overflow_a_link`.
