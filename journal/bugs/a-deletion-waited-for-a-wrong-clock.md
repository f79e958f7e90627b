# A deletion waited for a clock that had been ahead

**Found by** a tester of the clients.

**How it showed.** A leader that was an hour ahead began a deletion and was killed. The deletion then stood still.

**Cause.** A deletion completes only once the second has come from which tokens are the next tenant's, and that was read from the first leader's clock.

**Fix.** It waits only for a time that is at most a second off.

**What stays open.** Users' tokens are refused until that time, or until the space is deleted again. The tester proposed lowering it when it lies in the future. But a leader cannot tell that its predecessor was ahead from being behind itself, and in that case the former tenant's tokens would open the next. So it refuses.

A leader now goes by the majority's time, and begins no deletion while it doubts the time (`a_deletion_waits_while_its_leader_doubts_the_time`). So this takes most clocks being ahead, or a lone machine's. A trusted time does not mend that rest: the majority was wrong either at the deletion or is wrong now, and nothing tells which.

**No fix is possible** that keeps the former tenant out. Take two histories. In one, the clocks are an hour ahead at the deletion and are then set right, and a fresh token comes. In the other, they are right at the deletion and then fall an hour behind, and a token comes that the former tenant got an hour before it. Shifted by an hour, every clock reading, row and token is the same in both. Whatever admits the first admits the second.

**Tests.** `no_clock_holds_up_a_deletion_or_decides_which_watches_it_ends`; `known_issue_fresh_tokens_after_a_deletion_under_a_fast_clock`.

**Since 0.4.0** [tokens and writes name their tenant](../tenants.md), which closes what stayed open here.
