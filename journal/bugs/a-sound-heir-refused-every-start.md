# A sound heir refused every start

**Found by** a tester of the operator's tools. All three logs of a shard were unreadable. `cluster give-up` made one of those stores its only voter just as that store's old log read again. The store stopped, and refused every start as corrupt. No release had it.

**Cause.** A store that wants its old log back leaves a note in `DAMAGED`, and starts again. The start of an only copy moves nothing, and took that note for damage. So did that of a fenced store, and both did the same with the note that asks for an old state.

**Fix.** A start that moves nothing removes those two notes, unless a move is half done, and runs on what it has. The old data stays marked, and comes back at a later look. An old log then comes back copy by copy, which waits until the store is no group's only voter. A store also no longer stops if it has fetched its first copy while it read the old log.

**Cost.** In that race, the store's other copies come back some looks later.

**Tests.** `a_store_that_has_become_an_only_copy_as_its_old_log_read_again_starts_and_takes_that_back_later`, `so_does_one_that_wanted_its_old_state_back`.

**An open lead.** If old copies come back while `give-up` runs, it stops with an error, and says to run `recover`. In one of four such runs a space then had its old tenant and data, which that error allows. By reading, `recover` would also take an old copy if the heir had begun again and was then lost, since a survey counts copies of any generation. No run showed that after `give-up` had succeeded. Passing over such copies is not enough: an heir that has one never begins again, so the shard would have no remedy.
