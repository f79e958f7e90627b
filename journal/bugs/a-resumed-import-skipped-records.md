# A resumed import skipped records

**Found by** testers of the clients and of the operator's tools. With ten new rows at the top of the file, `--resume` passed over them and counted them as imported. After `restore --space` it reported 9,000 documents where 3,000 were. From reading, giving one `--resume` twice wrote its later batches twice.

**Cause.** The value held only a place and one batch's key.

**Fix.** It also holds a hash of the space's name and of the records before that place. Later batches' keys follow from the first one's. At its end, a resumed import reads the earlier documents back. It fails if some are gone, and says how many have changed.

**Cost.** That read. A resumed import must finish within the retention of its first stop. One whose documents a trigger deletes ends with an error, after it has imported everything.

**Not mended.** The API does not tell a restore from other writes. So a restore that only brought back older values gets a remark and no failure, and a token without `read` notices nothing. Sending all batches again would not help, since `restore --space` keeps the keys.

**Tests.** `an_import_is_not_resumed_past_records_that_it_has_not_written`, `a_resumed_import_does_not_count_documents_that_are_gone`, and `a_resumed_import_writes_nothing_twice`, which now stops a real import.
