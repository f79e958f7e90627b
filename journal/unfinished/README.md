# Unfinished fixes

Each patch is written, but has passed neither all checks nor a tester. Apply one with `git apply --3way`, and delete it in the commit that finishes it.
`clients` has ids behind nginx, the order of optimistic calls and what settles a request. `room` has one check for all growth. `recovery` has recovery, readiness, markers and founding.
