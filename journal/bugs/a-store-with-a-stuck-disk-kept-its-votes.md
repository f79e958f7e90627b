# A store whose syncs hung kept its votes for ever

**Found by** a tester of the core, who held a real store's syncs.

**How it showed.** After a minute the store still had all its copies, and its `/readyz` answered 200. When another machine rebooted, their shards stopped, and `cluster resume` refused because the store was running.

**Cause.** Answers to heartbeats need no sync, so the store never counted as silent. An answer to a recovering copy does need one.

**Fix.** A store that has finished no sync for 4.5 s, while one is due, sends nothing to other copies and is not ready. It is then demoted and replaced as any silent one.

**What it cost.** Messages are lost while a sync takes longer than that. A stuck disk that has nothing to sync is not noticed until it has.

**Test.** `a_follower_whose_syncs_hang_is_demoted_so_that_another_can_reboot`.
