# Lists misreported lost effects and deferred events

**Found by** testers of the record and of rights, from reading.

**Cause.** Every failure that cannot be retried was listed as `replied`, also one of `_lost`, whose sender has heard nothing. And the list of spaces took its pending events from the header, which lacks deferred ones.

**Fix.** `_lost` is not `replied`, nor is an unreadable effect, for which the console therefore offered no retry. The list counts what `GET S` does. That costs one read for each listed space.

**Tests.** `lost_effects_are_not_listed_as_replied`, `the_list_of_spaces_counts_deferred_events`, and `unreadable` of the scheduler.
