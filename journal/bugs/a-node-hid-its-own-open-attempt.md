# A node gave a refusal as final while its own earlier attempt was open

**Found by** a tester of the clients.

**How it showed.** One connection from a node to a leader delivered its bytes a second or two late. The node sent a keyed put again on a new connection, and passed on the 413 of a full space. The client made room and wrote the document again, and then the first attempt arrived and overwrote that acknowledged write, in 7 of 8 rounds. Likewise a post ran after its 404.

**Cause.** [The npm package](refusal-hid-an-open-attempt.md) and [the command](the-command-hid-an-open-attempt.md) remember an attempt that got no answer. A node repeats keyed writes too, and did not.

**Fix.** A call keeps the attempts at a client's write that it has stopped waiting for, after a timeout, a broken link or an election, until they are refused. While there is one, a refusal that the key does not keep waits 0.7 s for its answer. If none comes, the client gets a 503 that quotes the refusal.

**Rejected.** Having the leader close a peer's older connection: the late bytes may be for an earlier leader, which can lead again. A 503 at once: a follower's redirect is often only a moment behind.

**Cost.** A write that is refused while its shard changes leader can get a 503 first, so the npm package may report an unknown outcome where nothing changed.

**Tests.** `a_refusal_is_not_final_while_an_earlier_attempt_may_arrive`, `a_late_answer_to_the_earlier_attempt_settles_a_refusal`.
