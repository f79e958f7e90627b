# A deleted space was exported as empty

Found by a tester of the clients. `export` printed nothing and exited 0, so a script could put that over its last good export.

**Cause.** It knew a missing space by seq 0, but a deleted one keeps its seq.

**Fix.** An export that finds no documents asks whether the space is listed. Only the admin may ask that. Users' tokens end with the space, but one that is signed afterwards still gets an empty export.

**Cost.** The admin's export of no documents needs every shard to answer.

**Test.** `cli/tests/api/copies.rs`: `a_space_that_does_not_exist_cannot_be_exported_…`.
