# A confined value without room failed the owner's runs

**Found by** a tester who checked a record of requests against the promises. At 84% of a space's size, the owner's handler, query and derived value read a confined value inside `try`, and failed with `limit_exceeded`. A listing showed that value at version 62, and later at 3.

**Cause.** A value that could not grow ended all jobs that waited for it. [Only listings](a-confined-value-failed-the-owners-listing.md) got an error value, with the listing's seq as its version.

**Fix.** The value [holds the error](../a-value-without-room.md), which is stored like any other. So does one whose index has no room, also when a handler evaluates it over its own writes. The listings' special case is gone. On real processes the handler now catches the error, and the versions are 62 and 66.

**Tests.** Both `the_owner_catches_the_error_of_a_confined_value_…`, and `a_confined_value_that_finds_room_through_an_import_…`. The scheduler's checker has no limit of size, and now accepts this one error from a confined program's value.
