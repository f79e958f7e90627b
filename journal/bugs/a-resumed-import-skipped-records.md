# A resumed import skipped records

**Found by** testers of the clients and of the operator's tools. With ten new rows at the top of the file, `--resume` passed over them and counted them as imported. After `restore --space` it reported 9,000 documents where 3,000 were. From reading, giving one `--resume` twice wrote its later batches twice.

**Cause.** The value held only a place and one batch's key.

**Fix.** It also holds a hash of the space's name and of the records before that place. Later batches' keys follow from the first one's. At its end, a resumed import reads the earlier documents back. It fails if some are gone, and says how many have changed.

**Cost.** That read. A resumed import must finish within the retention of its first stop. One whose documents a trigger deletes ends with an error, after it has imported everything.

**A second round.** A restore that only brought back older values got a remark and no failure, and a token without `read` noticed nothing. Now `restore --space` makes the seq leap, as other restores did, and `--resume` carries a seq. At a leap, also within one run, the import reads its documents back, and stops unless all hold. Its error has a `--resume` that writes them again under new keys.

The leap was 2^32 at first. A tester then saw seqs go back after a whole restore, which leaps no further for sure. It is now 2^26, so sixty are safe, and an import that is resumed 67 million commits later takes that for a restore. Under a token without `read`, a plain deletion of its documents stays unnoticed, like any later write.

It does not do so unasked, since a loss of all power leaps too, and later edits would then be overwritten. A restore after the last batch is not noticed, like any later write.

**Tests.** `a_resumed_import_notices_a_restore_…`, `a_resumed_import_goes_on_after_a_restore_…`, `an_import_is_not_resumed_past_records_that_it_has_not_written`, `a_resumed_import_does_not_count_documents_that_are_gone`, and `a_resumed_import_writes_nothing_twice`, which now stops a real import.
