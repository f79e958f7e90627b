# An import advised a key that had expired

**Found by** a tester of the clients. An import that stopped twice got `key_expired` 30 s after its second stop, under a retention of 60 s. Its error advised the same `--resume` again, so only starting over was left, which replaces later edits.

**Cause.** All keys after a stop follow from that stop's key, date included, so that the same `--resume` can be given twice and write nothing twice. Fresh dates would lose that, so the retention still counts from the first stop, and the manual now says so.

**Fix.** After that refusal the error offers a fresh key at the same place, and says that it writes all from there.

**Cost.** None.

**Test.** `an_import_whose_key_has_expired_offers_to_go_on_from_its_place`.
