# A whole restore that 0.2.0 left half opened could not be finished

**Found by** a tester of the operator's tools, by reading. It was confirmed with 1,100 spaces and a command that was killed after it had opened 1,000. After the upgrade, another run was refused, the other 100 could not be deleted, and no backup could be taken.

**Cause.** 0.2.0 had no seal, and could not finish such a restore either: it said to restore into another empty cluster. Its headers are those of a restore that has only begun, in one of whose spaces a client has written first. There the rows are missing, so nothing may be opened.

**Fix.** Rows are written only once all spaces are closed. So documents or programs in any closed space prove that the open ones were opened by the restore, after its last row. A run that finds an unsealed restore of its backup asks each space how far it is, with the new step `Probe`. If it has that proof, it only seals and opens.

With 1,100 spaces, of which 0.2.0 had opened 1,000, the run finished after the upgrade. Writes to the opened spaces were kept, and a backup could be taken.

**Cost.** Such a run makes one more call for each space, one after another.

**Without proof.** If the backup has no document or program for any closed space, nothing shows who opened the others. The run then restores and opens the closed ones, so the cluster takes backups again. It still ends with an error that gives both cases, since success could hide a space that a client wrote first.

**Tests.** In `cli/tests/api/put_back.rs`: `a_whole_restore_that_an_earlier_release_left_half_opened_is_finished`, `a_whole_restore_opens_nothing_if_a_client_has_written_…` and `a_whole_restore_that_an_earlier_release_left_with_only_empty_spaces_closed_opens_them`.

The proof needs a closed space to stay closed. `a_space_that_a_whole_restore_has_closed_cannot_be_deleted` checks that, and was seen to fail when the store lets such a deletion through.
