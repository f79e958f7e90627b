# A restore mixed two tenants

**Found by** two testers. `restore --space` from before a deletion gave the name's next tenant the former's documents and secrets, without a word. From a later tenant's backup it raised the tenant of a space in use, whose pending request then carried the later tenant's secret.

**Cause.** Nothing compared the backup's tenant with the space's.

**Fix.** The command does, just before it closes the space. An earlier tenant's backup needs `--tenant` with the present number. A later one's needs an empty space.

**Cost.** Undoing a deletion, or putting a space back after `give-up`, takes that option.

**Left at first.** A first write between the command's look at an empty space and its closing was not noticed. From version 7 [the closing step says](a-late-step-closed-a-restored-space.md) that it needs an empty space.

**Tests.** `a_restore_of_one_space_keeps_its_live_tenant` and `a_later_tenant_is_not_restored_over_an_earlier_ones_space`.

**The check refused a second run,** as a tester of the operator's tools found. Closing an empty space took it into use, and only a later step gave it the backup's tenant. It now comes into use with that step: `a_later_tenant_is_not_restored_over_…`.
