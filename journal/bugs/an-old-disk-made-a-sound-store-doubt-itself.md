# An old disk made a sound store doubt itself

**Open.** Seen in one of 15 runs of 100 s that recorded clients under faults, and not run again.

**How it showed.** Of three stores, the second came back from an old disk, the first was only killed and started, and the third had been paused. The first logged "this store has run on another disk" in all 25 groups. Seqs leapt to a new era, and the reply to one request with a secret had only its status. Nothing was lost.

**Likely cause,** not proved. The first store had been wiped 11 s earlier, so the second's old disk held its former ticket. `rejoin.rs` takes any ticket that does not confirm its own as a later one. Two doubtful copies then look like a loss of power.

**To try.** Let a store tell an earlier ticket from a later one, or believe only a peer that has itself been proved current. Either changes the rule that keeps an old disk from voting, so it needs a simulated case first. There is no test yet.
