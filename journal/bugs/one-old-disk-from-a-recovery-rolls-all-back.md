# One old disk from a recovery rolled all back

**Found by** a tester of the operator's tools. One store returned from a snapshot taken just after `cluster recover`, and did not hear the others for some seconds. They dropped their copies, and all later writes were lost.

**Cause.** The snapshot has one voter, and a map in which the others are absent. The roll call gave up on those after 2 s, and its new era outranked the true history.

**Fix.** A roll call gives up on nobody until it has heard another store. It names those that it waits for.

**Twin.** A folder that a move left behind at that time was proved by its marker, and by a quorum of one. Where the map has other stores, a proof now takes a second voter, and an only voter recovers as after a reboot.

**Not built.** A current voter could keep its rows when it meets a later era. That would leave two histories that both take writes, and voters rightly give theirs up after a restore of the others.

**Cost.** A lone survivor that restarts before it has company waits for `cluster resume`, and its seqs leap.

**Tests.** `…_just_after_a_recovery_does_not_go_on_alone`, `a_lone_survivor_that_restarts_goes_on_at_the_operators_word`.
