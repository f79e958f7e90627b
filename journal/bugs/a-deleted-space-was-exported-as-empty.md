# A deleted space was exported as empty

Found by a tester of the clients. `export` printed nothing and exited 0, so a script could put that over its last good export.

**Cause.** It knew a missing space by seq 0, but a deleted one keeps its seq.

**Fix.** An export that finds no documents lists once more with `mustExist=true`, for which the gateway asks the space's shard whether it is in use.

**What failed.** At first the command looked in the list of spaces. Only the admin may, so a tester got the empty export again with a user's token that was signed after the deletion.

**Cost.** One more request for an export of no documents. A node of 0.4.0 refuses it, so that export fails there.

**Test.** `cli/tests/api/copies.rs`: `a_space_that_does_not_exist_cannot_be_exported_…`.
