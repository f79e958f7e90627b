# A dead store was not replaced while another drained

**Found by** a tester of the operator's tools.

**How it showed.** Of four stores, one was being removed and one died. Shards with both kept two copies, although a machine was free.

**Cause.** The planner left both out, found one taker for two places, and ordered nothing.

**Fix.** If takers are too few, members that are leaving but sound fill the remaining places. That alone left the shards whose only free machine was the draining one with two copies. So it takes new copies too, if no other
store has a free machine and room for the shard. That first counted stores, and a tester of the core showed that it failed where two share a machine.

**What it cost.** That drain ends only once a store is added.

**Tests.** `a_dead_store_is_replaced_before_a_draining_one_if_there_is_a_place_for_only_one` and `a_dead_store_is_replaced_during_a_drain_if_the_other_stores_share_two_machines`.
