# Some backups could not be restored

**Found by** a review of the code, and shown on real processes.

**How it showed.** A backup with a large program got 429 for ever from an empty cluster. One backup in 8,192 was refused as "UTF-16".

**Cause.** `restore` sent each file as one body. The route took 48 MiB, but one account of bodies has 32 MiB, so a larger body could never arrive. And these binary bodies went through the reader of JSON text, which looks for byte order marks.

**Fix.** The command cuts its batches at 8 MiB, and sends a larger row alone. One body may be larger than its account's share, and then takes all of it; that also mends a deploy whose escapes take it past 32 MiB. Requests that name no space no longer share an account with sockets that have no token. Rows and cursors are read as bytes.

**Tests.** `a_batch_of_rows_may_begin_like_text_and_be_as_large_as_any_row`, `a_body_that_is_larger_than_a_share_arrives_but_leaves_none_of_it`.
