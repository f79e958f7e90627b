# How the release is compiled

## The problem

An event's [profile](event-budget.md) is flat, and `tidewell` needed about a third less CPU. A flat profile is where a compiler's whole-program options usually pay, and they cost no source code.

## The first attempt

Commit `a2e18a2`, on idle 32-vCPU virtual machines, each option in turn with the plain build, three times. The workload
was `tidewell --doc-scale 0.05` on 12 cores, for 10 s each at 15,000, 20,000 and 25,000 events a second. Figures are
µs of the servers' CPU for an event. The two pairs ran on different machines, and the second was slower and less steady.

| Build | At 20,000 | At 25,000 |
|---|---|---|
| Thin link-time optimisation, as released | 481, 471, 510 | 399, 438, 466 |
| Fat, with one unit of code generation | 465, 462, 514 | 424, 431, 435 |
| Thin again | 547, 486, 508 | 566, 427, 488 |
| Thin, guided by a profile | 534, 466, 521 | 513, 418, 450 |

Fat made no difference. A profile, from small runs of `counter`, `hot` and `cold`, saved 1 to 9%, within the range of the plain build. So releases up to 0.5.0 had only thin link-time optimisation.
We concluded that an event's time was in the kernel, the engines and waiting for data, which better code does not shorten.

## The second attempt

Since then the kernel's part has shrunk, and lanes take 70% of an event. A later trial at `a35585d0` gained 12%. A simulation of the caches then showed that [the rules alone miss the instruction cache 2,640 times an event](rules-in-place.md).
An event runs a great deal of code once, and most of each function is for faults that do not occur. A profile moves that out of the way.

`d1e8e008` with and without a fresh profile, in turn on an idle machine, with three nodes of four cores each. Every answer was right.

| | Plain | Guided |
|---|---|---|
| `tidewell --doc-scale 0.05`, 36,000 a second for 30 s: µs an event | 278, 272, 284 | **198, 221, 205** |
| Of that, lanes | 195, 196, 203 | 129, 145, 130 |
| Commit p99, ms | Missed, 280, 434 | 2,476, 51, 38 |
| Events missed | 11,314, 0, 8,019 | 0, 0, 0 |
| `edits`, which the training leaves out, 4,000 a second: µs an event | 1,114, 1,082, 1,156 | 1,004, 1,107, 1,021 |

That is a quarter of all CPU, and a third of the lanes'. Part of it may be that the plain build was overloaded at this rate, since a late lane writes more rows. `edits` mostly copies and compresses large documents, and gained 8% at the median.
The first guided run's tail was not traced.

## Decision

**The profile is stored in the repository, and guides every release build.**

| Question | Options | Why |
|---|---|---|
| When is it made? | In each build, or **stored** | Making it takes a second build, a running cluster and one of LLVM's tools. The file has 5 MB, and 1.2 in git. |
| How does it reach the compiler? | `RUSTFLAGS` in the Makefile, or **a wrapper that Cargo's settings name** | Flags would give `make build` and `cargo build --release` different results, and rebuild all dependencies on each change between them. |
| Which crates? | All, or **the node's own** | Generic code of libraries is compiled in ours anyway. All crates were not tried. |
| Code that the training never runs | Marked as cold, or **left out** | Cold code is optimised for size, which would slow backups and imports. |
| Counters | Written at exit, or **in a mapped file** | Benchmarks kill their nodes, and a node skips exit handlers. The mapped file cannot hold the targets of indirect calls: with those, LLVM's tool called the file truncated. |

A function that has changed is compiled as before. **A new compiler, version number or set of dependencies renames every function**, and the whole gain is then gone until `scripts/train` has run again.
Someone who builds with a later Rust than the profile's gets the plain speed unless they train. RocksDB and the JavaScript engine are not guided.

On top of the profile, one unit of code generation, direct calls and split functions [gained nothing](a-dearer-event.md#the-compiler).

## Wrong guesses

- At first, that a profile would give 10 to 15%. It gave almost nothing while other costs were larger.
- Then, that the flat profile meant waiting for data. Much of it was waiting for instructions.
