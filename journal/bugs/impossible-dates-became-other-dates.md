# Impossible dates parsed as other dates

**Found by** a tester of the clients. `new Date("2027-05-00")` was 1 May 2000 and `"99/99/2027"` was 1 January 2027, so a check with `isNaN` let them through.

**Cause.** Where the ISO parser fails, the engine's other one takes any number that is no day for the year, even if it has one.

**Fix.** A second year, or one between two other numbers, makes the date invalid.

**Twins.** The offset in `Jan 7 2027 GMT+0100` and the digits of a fraction after the ninth also became the year. Both are now read as in Node.js.
Of 13,039 generated dates, 5,712 differed from Node.js and 96 still do. Those that were looked at have no day, such as `12/2027`, which is read as the first of that month.
Years such as `0099` also differ. The language leaves these forms open, and the manual names them.

**Test.** The last lines of `crates/sandbox/tests/programs/globals/dates.txt`, in `dates_are_as_in_node`.
