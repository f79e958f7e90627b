# One partner's bad block held up all of a space's effects

A review by a model found two scans that [the leader's drain](../effects-in-bulk.md) had made vital. Both matter where no other copy can take over.

| Scan | Harm | Now |
|---|---|---|
| A new leader seeks from target to target among the outbox rows | One unreadable row failed the whole list, so no target got its effects. | At an error, the next target comes from the counters. |
| A new partner pays for listing 64 old ones | An unreadable counter or mark failed each wave that sent to a new target, and each delivery from a new source. | The list is given up. |

On a real disk the block also spanned targets that had no rows left, which were then named as unreadable, and whose new effects would have waited. So a target is passed over if its last row is known to be gone.
`GET S/queue` still fails for such a space, with the damaged file's name, since it must not leave a target out.

The tests are the three `a_bad_block_…` in `draining.rs`.

With three real nodes, a block was spoilt in the middle of 10,000 rows at the leader, which 0.3.0 had left for a full target. Another node led within a second,
and each effect was handled once and in order.
