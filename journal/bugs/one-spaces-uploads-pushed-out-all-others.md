# One space's uploads pushed out all others

**Found by** three testers, from reading. Any token with `deploy` could keep others' bodies in parts from ever arriving, restores among them.

**Cause.** The oldest upload made room, and its name did not tell whose it was.

**Fix.** From version 5, a name ends with a hash of its space. The owner with the largest share gives up its oldest.

**Cost.** An upload that is under way at `finalize` begins again.

**Test.** `one_owners_uploads_push_out_no_others`.
