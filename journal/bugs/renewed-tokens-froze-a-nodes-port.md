# Renewed tokens froze a node's port

**Found by** a tester of the routes. A user with 10,000 watches of 1,000 prefixes sent 1,024 tokens in one message. The node answered nothing over HTTP for 40 s.

**Cause.** Each token checked every prefix of every watch at once, on the thread of all connections.

**Fix.** A token only marks the watches as unchecked. Each turn of the connection then checks about 2,000 ids and prefixes against the latest token, and no update goes out until all are done.

**Cost.** A connection with very many watches pauses its updates for some turns at each renewal.

**Test.** `watches_are_checked_in_turns_and_only_against_the_latest_token`.
