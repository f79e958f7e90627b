# The list of timers panicked

Found by a tester of the clients. `tidewell queue timers` panicked at a date beyond the year 9999, and failed at a payload with `1e400`.

**Cause.** RFC 3339 has no such date, and the table parsed payloads' numbers as doubles.

**Fix.** Such a time is printed as a number, and a payload as its text.

**Test.** `cli/tests/api/commands.rs`: `the_list_of_timers_shows_…`.
