# A program named twice took its last entry

Found by a tester of the clients. Of two entries with one name in `tidewell.json`, the first was dropped in silence.

**Cause.** They were read into a map. `NAME` and `SPACE/NAME` could also be one program, and the later deploy won.

**Fix.** `deploy` and `dev` refuse the file before they deploy anything.

**Cost.** A project can no longer override `NAME` for one space with `SPACE/NAME`, which worked only if that sorted last.

**Test.** `cli/tests/api/commands.rs`: `a_project_that_names_a_program_twice_is_refused`.
