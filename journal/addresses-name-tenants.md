# An address names its tenant

**Problem.** A sender did not know its target's tenant. Version 5 kept a send from the name's next tenant with farewells (a deletion told each partner, and waited) and with dates (for strangers, and for shards that were given up). Dates trust clocks, so two known issues stayed: a first send under a wrong clock [reached the next tenant](bugs/a-doubt-let-a-strangers-send-through.md), and a timer whose event had waited [bounced](bugs/a-timer-that-was-set-after-a-deletion-bounces.md). Deleting a space that admits `"*"` took 2 s, and waited for every partner's shard.

**Rule,** from version 6. `acme@7/inbox/add` is for tenant 7, and plain `acme` for 0, as with tokens and `acceptFrom`. The target compares one number. [Tenants](tenants.md) had rejected that price, which is that programs which send to reused names must change. No other option does without a clock or a wait for other shards.

## The review before building

| Hole | What closes it |
|---|---|
| If `acme@7` were valid only after `finalize`, and plain `acme` only before, no program could be right across it. | 0.6.0 takes the new address at version 5 too, and drops the number. |
| If the store turned a plain address into 0, it could not tell it from one whose number an executor had dropped, while that executor's map was a moment behind. It would deliver to the wrong tenant. | The executor does both, by one reading of the version (`Effect::settle_tenant`). |
| Stored sends name no tenant, and a timer may wait for years. Without farewells, one would reach whoever has the name then. | A name that is vacated at version 6 refuses every letter without a tenant, for good. So does every name in a shard that is given up. Such a send is therefore for the tenant at `finalize`. No timer is rewritten. |
| A retry used to be the operator's word for the present tenant. | It keeps its tenant (`Again::LetterFor`). A send with the wrong number cannot be retried into another tenant; its payload stays in the list of failures. |
| The error tells the present number. | It comes after the check of `acceptFrom`, so only an admitted sender learns it. |
| A program that writes its own space's name would stop working for every tenant but the first. | A plain address of the sender's own space names no tenant. Its deletion erases its timers and waits for its outbox. |

**Where the number goes.** A letter is stored in outbox rows, bounces, timers and failures, and sent in waves. A new variant of each would have meant five. Instead its last field, an `Option`, became an enum whose first two variants have the option's bytes. The pins show that no old byte has changed.

**What could not go yet.** This release runs beside 0.5.0, so farewells and dates stay for a cluster at version 5. At version 6 none is written. The next release can delete `farewells.rs`, and all of `dates.rs` but the mark of a vacated name. The greetings, which made timers from before version 5 known, are gone: a finalized cluster has had them, and in an older folder such a timer has the date 0, which any deletion's date refuses.

**What stays.** A timer whose target was deleted before version 5 is for the present tenant, since nothing recorded that deletion. That is an upgrade step.

`finalize` lists the spaces whose tenant is not 0, at one call of `Status` for each space, since the survey of version 5 has no such field. It cannot tell which programs send to them: an address is computed.

**Tests.** `store/tests/shard/addresses.rs`, `an_address_names_its_tenant`, and `finalizing_first_lists_the_reused_names_…`, which begins with a folder that 0.5.0 wrote.
