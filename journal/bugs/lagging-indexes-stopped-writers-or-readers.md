# Lagging indexes stopped writers or readers

**Found by** a tester of reads. Under four slow indexes no write got through. And under 20 indexes, steady commits of 10,000 documents let no reader through.

**Cause.** Each wave's allowance for writers was rounded down, to nothing. And a commit with too many notes starts the scans again, whose progress paid for the next such commit before they could end.

**Fix.** The remainder is carried to the next wave. Each restart makes writes four times as dear, until the indexes have caught up.

**Cost.** Writes under the prefix are slower during such a scan.

**Tests.** `indexes_that_take_in_one_document_for_each_wave_still_let_writes_through`, `a_reader_gets_through_commits_that_each_restart_the_scans`.
