# A vouch that new damage had voided still counted

**Found by** a tester of [the fix that caused it](two-stores-with-bad-files-wait-for-each-other.md). No release had it.

**How it showed.** Three stores had a bad block each. One set its state aside and fetched slowly. The others vouched for their copies, and then found the same row bad. Seconds later the first deleted its old state, which held the last sound copy of that row, in 3 of 3 runs.

**Cause.** The vouch was a flag in an answer, which is as old as the fetch. It overrode what the envelopes said, and nothing took it back.

**Fix.** Each envelope says how often its store has taken a vouch back in this start. A vouch names the start and that count, and holds only while the envelopes show the same.

**What it cost.** Four spare bits of the envelope. After 15 retractions a store vouches for nothing until it restarts. New damage voids the vouches for all its copies, and the asker gets new ones only with its next attempt.

**What is left.** The news takes a heartbeat or two to arrive, as that of a first bad file does.

**Test.** `a_vouch_ends_with_new_damage_or_a_restart`.

**Since 0.4.0** [another mechanism](../imports.md) covers this, with what was left open here.
