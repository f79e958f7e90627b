# A file of events ran twice after the retention

**Found by** a tester of feeds and work in bulk. `post --events`, repeated with the `--key` that it had advised, ran all 1,500 events again.

**Cause.** Each batch's key was the UUIDv7 with its place appended, and so had no date.

**Fix.** Each is a UUIDv7 with the same date, and a hash for the rest. A run that 0.6.0 began must be finished with its command.

**Test.** `the_batches_of_a_file_have_the_date_of_its_key`.
