# An aborted split left an age behind

**Found by** a model's reading of the code. Two tests then reproduced it: a repeat under an idempotency key ran again within the retention.

**Cause.** Before a split, each lane saves the age clock in a row of the upper half. If the split is aborted, the rows stay. A later split at the same hash overwrites only those of its own lanes that are in time.

| The leftover is | What happened | Fix |
|---|---|---|
| Ahead, since an idle shard's next leader began from an older reading | The new shard's clock jumped to it. | The same write saves the lower half's row too, so no later leader begins behind it. |
| Behind, and no lane was in time | The clock went back, which only keeps keys longer. But a leader that could read all headers at once jumped to their latest. | Headers count only where a shard has no row. |

**Considered.** Deleting the rows. Only the next leader could, and its lanes would have to agree on who deletes another's row.

**Tests.** `a_key_lasts_for_the_retention_though_an_aborted_split_has_left_…`, one for each.
