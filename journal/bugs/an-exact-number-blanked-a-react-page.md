# An exact number blanked a React page

**Found by** a tester of the clients' fixes, before any release had it. One user stored `0.10000000000000001`, and every viewer's React root threw and unmounted.

**Cause.** Such a number had just become an `ExactNumber`, and React refuses objects as children.

**Fix.** It is iterable, and yields its text. Giving hooks rounded numbers would have written those back through optimistic edits.

**Test.** `numbers-in-react.test.ts`.
