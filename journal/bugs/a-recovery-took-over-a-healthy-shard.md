# A recovery took over a healthy shard, which lost acknowledged writes

**Found by** a tester of the operator's tools.

**How it showed.** Six nodes lost power, and two members of the control group never returned. The operator ran `cluster recover` until it found nothing more, while clients retried. In 4 of 9 clusters a shard with all three copies, none on a lost store, lost the writes of 50 to 170 ms.

**Cause.** A survey judges each store's first answer against the map of 2 s later. The healthy shards had waited for the control group, so those answers showed no leader. Then they went on in a new era, the map got that generation, and the answers looked like copies from a snapshot. So they got a heir.

A takeover stops only the heir, since the others are meant to be no majority. Here they were one. They went on acknowledging after the heir had copied their log, until its forced generation replaced their copies.

**Fix.** The heir decides, on answers that were given after it stopped. It calls the takeover off if the other survivors are a majority that is active, or that has all it needs to become so (`can_others_go_on`). It then recovers as any copy does.

**What failed.** The first fix asked only the survivors that the survey had listed. A tester of it lost writes again, with a voter that was refilled during the survey, and with a shard that the previous run had just made on its heir alone. The heir now also waits for each possible voter whose store answered the survey, and counts one that can still be refilled. It also ignores the order if its own generation has risen since the survey.

A second tester slowed the heir's disk, and lost 3 s of writes. The others had waited only for a current map, which the same run brought. That wait no longer counts against them. If the map then shows that the group is stranded after all, the next run takes it over.

**Rejected.** To mend only the survey. Its answers are of different moments, and its order can be late, so it can never be sure. To give up whenever a survivor leads: if that leader needs the heir for its majority, the heir has just taken that away, and the group would wait for the lost store.

**Cost.** The command may still list such a shard, and one of its copies is out of it for a moment. If that copy led, there is an election.

**Tests.** `late_takeovers.rs` in the replica's simulation. It orders a takeover at each step after a loss of power, while writes go on. The tests lost acknowledged writes without the fix.
