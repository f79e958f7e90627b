# A start gave up a sound log, or misread its label

**Found by** testers of the disks, and by a review of earlier fixes.

| How it showed | Cause | Fix |
|---|---|---|
| Stores whose logs were unreadable for over 3 s at a start began empty. If two did, their shards waited for the operator. | A start cannot tell an outage from a bad sector, and nothing looked at that log again. | The store keeps reading it, and takes it back once it reads whole. |
| A missing `LABEL` cost the log and the state. | Only a damaged one was written anew. | A missing one is too. |
| A flipped bit in the format's digit stopped every start. | The checksum left the digit out. | From format 5 on, the digit seeds the checksum. A label whose checksum fits another known format is damaged. |
| A store adopted another's folder whose label was garbled. | The map names all stores, so it does not tell whose folder it is in. | The file `OWNER` does. Without it, what is left of the label must have the name. |

**Among four stores or more,** two such stores repaired some shards, after which their logs stayed aside: moving one back would forget what its store had acknowledged since. The shards that they shared waited. On five real stores, 33 of 60 spaces did.
Such a store now starts again and takes back single copies: those of groups in which it has not taken part since, and of which its state has no other record. It forgets nothing that way. Their rows come too, since all three stores of a shard may have been struck.
That needs room for four times those rows. With less, only the log comes back, and the rows are fetched. The start waits while a voter is silent, because each copy then asks all its voters. If the store loses its next log as well, the first stays aside.

**Rows that read later than their log** were at first taken only at the start that took the log. If none of a shard's stores could read or hold them then, it waited for the operator.
The folder now stays marked until all copies have rows. While a copy finds none on other stores, its store looks at the old state now and then, and starts again once that copy's rows read whole and fit. It logs how much free disk they need.
The look reads just what the start will copy, so a lasting bad block causes no round of restarts. Rows are taken only if the present log is not lost and begins no later than they end, and the copy has no other layout or later state. That is a state which lags its log, as after any crash.

**Tests.** `a_log_that_reads_again_gives_back_…`, `a_log_stays_aside_once_…`, `rows_that_read_again_later_…`, `such_rows_stay_aside_…`, `a_log_that_a_start_could_not_read_comes_back_…`, `no_flipped_bit_makes_a_label_pass_…`, `a_lost_label_is_written_anew_…`.
