# How the release is compiled

## The problem

An event's [profile](event-budget.md) is flat, and `tidewell` needed about a quarter less CPU. A flat profile is where
a compiler's whole-program options usually pay, and they cost no source code.

## Options

Commit `a2e18a2`, on idle 32-vCPU virtual machines, each option in turn with the plain build, three times. The workload
was `tidewell --doc-scale 0.05` on 12 cores, for 10 s each at 15,000, 20,000 and 25,000 events a second. Figures are
µs of the servers' CPU for an event. The two pairs ran on different machines, and the second was slower and less steady.

| Build | At 20,000 | At 25,000 |
|---|---|---|
| Thin link-time optimisation, as released | 481, 471, 510 | 399, 438, 466 |
| Fat, with one unit of code generation | 465, 462, 514 | 424, 431, 435 |
| Thin again | 547, 486, 508 | 566, 427, 488 |
| Thin, guided by a profile | 534, 466, 521 | 513, 418, 450 |

The profile came from small runs of `counter`, `hot` and `cold`, whose other spaces run `tidewell`'s programs, so it was
a favourable one. It covered the Rust code, and not RocksDB or the sandbox's engine.

## Decision

**Thin link-time optimisation stays.** Fat made no difference. A profile saved 2 to 9% in the pairs at 25,000 and about 1%
at 20,000, all within the range of the plain build. For that, a release would need two builds with a running cluster between them, or a stored
profile that goes stale with each change and compiler.

## Wrong guess

We expected 10 to 15% from the profile. Much of an event's time is in the kernel, RocksDB and the engine, which it does
not reach, and presumably in waiting for memory, which better code does not shorten.
