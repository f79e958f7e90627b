# A confined value failed the owner's listing

**Found** as a tester's lead, and shown in the scheduler's tests. Above three quarters of a space's size, a listing of all derived values answered 413 if one confined program's value had no room to grow.

**Cause.** Such a value stores nothing, and fails all who wait for it.

**Fix.** A client's listing shows that refusal as the value's `error`, with the listing's seq as its version, beside the other values.

**Replaced.** A read by id, a watch and a run were still refused, and that version could go back. The value now [holds the error](a-confined-value-without-room-failed-the-owners-runs.md).

**Test.** `a_listing_shows_the_refusal_of_a_confined_value_…`.
