# Unfinished fixes

Each patch is written, but has passed neither all checks nor a tester. Apply one with `git apply --3way`, and delete it in the commit that finishes it.
`clients` has ids behind nginx, the order of optimistic calls and what settles a request. `room` has one check for all growth. `recovery` has recovery, readiness, markers and founding.

## Leads

These come from reading, and none was run.

- Two spaces with costly answers on two ports take all four threads for answers, so others' wait their turns.
- A freed place for an attempt may wake a waiter that cannot use it, so a request could starve.
- After an early 2xx, a connection that is still uploading is closed within 25 s, or sooner if it is evicted.
- An unlisted coding such as `zlib` gives its raw bytes, which could hold a compressed secret.
- The npm package may lose a `__proto__` key in an answer that has a run of 16 digits.
- A garbled `LABEL` in another node's folder is mended, and that folder adopted.
- A point refuses unknown fields, so 0.4.0 would call one that names its cluster damaged.
