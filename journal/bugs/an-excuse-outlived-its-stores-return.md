# An excuse outlived its store's return

**Found by** the simulator, with seed 7 of the troubled recoveries at commit `eccef18b`.

**How it showed.** Two stores were named as lost and started again empty. Two seconds later the control group began another era, and one of them exited as fenced.

**Cause.** The operator's word lets roll calls do without a store for a minute, and a roll call fences whom it does without. Only a message to the member ended that, and a store's beats go to the controller.

**Fix.** A handshake that lets the store in ends it too.

**Tests.** That seed, and `a_roll_call_does_without_a_named_store_only_until_that_is_let_in_again`.
