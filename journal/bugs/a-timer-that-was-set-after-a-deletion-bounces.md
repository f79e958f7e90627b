# A timer that was set after a deletion bounces

**Found by** a tester, as a lead. An event waits while another space is deleted and gets a new tenant. Its run then sets a timer for that name, which fails as `undeliverable`. A retry delivers it.

**Cause.** A timer's letter [carries its event's date](a-strangers-send-reached-the-next-tenant.md), and not its commit's.

**Not fixed, and not yet tried.** The timer's row needs the time of its commit, which is a change of version 5. Its event's stamp cannot be replaced, since cancels go by it.

**Test.** `known_issue_a_timer_whose_event_waited_through_its_targets_deletion_bounces`.

**Ended in 0.6.0,** by [one rule](../addresses-name-tenants.md). Its tests have replaced those of the known issue.
