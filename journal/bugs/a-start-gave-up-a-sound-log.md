# A start gave up a sound log, or misread its label

**Found by** testers of the disks, and by a review of earlier fixes.

| How it showed | Cause | Fix |
|---|---|---|
| Stores whose logs were unreadable for over 3 s at a start began empty. If two did, their shards waited for the operator. | A start cannot tell an outage from a bad sector, and nothing looked at that log again. | The store keeps reading it, and takes it back once it reads whole. |
| A missing `LABEL` cost the log and the state. | Only a damaged one was written anew. | A missing one is too. |
| A flipped bit in the format's digit stopped every start. | The checksum left the digit out. | From format 5 on, the digit seeds the checksum. A label whose checksum fits another known format is damaged. |
| A store adopted another's folder whose label was garbled. | The map names all stores, so it does not tell whose folder it is in. | The file `OWNER` does. Without it, what is left of the label must have the name. |

**Still open.** A log stays aside once the store has fetched any shard, since moving it back would forget what the store has acknowledged since. Among four stores or more, two such stores can repair some shards while those that they share wait.

**Tests.** `a_log_that_a_start_could_not_read_comes_back_…`, `no_flipped_bit_makes_a_label_pass_…`, `a_lost_label_is_written_anew_…`.
