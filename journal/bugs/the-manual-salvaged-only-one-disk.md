# The manual salvaged only one disk

**Found by** a tester of the operator's tools, by reading, and then shown on real processes. Three stores were named as lost, and all their disks turned up. The manual's steps brought a shard back without its last acknowledged writes.

**Cause.** Giving up or recovering the control group fences the named stores, even if they hold every copy of a shard. The manual, and the output of `cluster salvage`, then said to salvage one store and to run `cluster recover` at once. That store had been behind, and the takeover fenced the two better copies for good.

**Fix.** Both now say to salvage and start every disk that is left first. Nothing was lost that way. The stores cannot enforce it, since only the operator knows which disks exist.

`cluster give-up --shards control` also said that spaces were lost for good and got new tenants. It now says what it does.

**No loss without consent.** The salvaged copy serves nothing by itself, and `cluster recover` changes nothing without `--accept-data-loss`. With all its disks back, the shard goes on without that command.
So the loss takes an operator who names the better stores as lost for good and accepts it, which is the documented exception. A further refusal would block the case that the command is for: one copy alone cannot show that it is current.

**Test.** `a_shard_loses_nothing_if_all_its_stores_are_salvaged_and_the_first_was_behind` runs the command without the flag beside the old copy, and then gets the last write back with no further recovery.
