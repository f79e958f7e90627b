# A clean state for each run

No run may see what an earlier one did, even in the same program, and even if that one took over the engine
through a bug in its C. Throw-away trials made before the first line put a fresh instance at 107–184 µs a
run, against a budget of 40.

## Options

Commit 838bb2b has all of these behind `TIDEWELL_CLEAN_STATE`. All but `cards` were built with
`TIDEWELL_NO_BARRIER=1`, so they do not pay for its barrier.

| Name | How | Holds against a subverted engine |
|---|---|---|
| `fresh` | A new instance from wasmtime's pool; its pages go back to the kernel. | Yes |
| `fresh-resident` | The same, with wasmtime copying back the pages that `PAGEMAP_SCAN` reports. Needs Linux 6.7. | Yes |
| `copy-all` | Copy back all 3 MiB. | Yes |
| `copy-heap` | Copy back the data and the used heap. | No: the stack and the free memory keep what was there. |
| `keep` | One instance for each source, never reset. | No |
| `cards` | The build adds a store after every store, marking its 256-byte card. Copy back the marked cards. | Yes |

Here `keep` is only a bound on what code proved stateless could gain. The proof was [built later](#pooled-and-kept-instances).

## Figures

`cargo bench -p tidewell-sandbox`, in µs of CPU time for a run, on a 32-core EPYC VM that other work kept at
a load of 60–120. Each cell is the best 20 ms round, then the range of the medians of three executions.

| | Small run, 1 source | 5,000 sources | 5,000 sources, 8 threads | Tiny derived value | Loop of 10,000 turns |
|---|---|---|---|---|---|
| `fresh` | 165; 171–223 | 158; 162–232 | 176; 510–686 | 155; 160–213 | 1,648 |
| `fresh-resident` | 40; 41–47 | 43; 45–49 | 31; 54–66 | 18; 19–21 | 1,491 |
| `copy-all` | 88; 108–124 | 91; 94–127 | 90; 104–118 | 82; 89–98 | 1,527 |
| `copy-heap` | 23; 29–34 | 26; 37–42 | 25; 31–37 | 13; 14–17 | 1,454 |
| `keep` | 14; 15–20 | 48; 49–65 | not run | 5; 6–8 | 1,419 |
| `cards` | 17; 18–23 | 19; 19–30 | 19; 25–30 | 7; 8–13 | 1,539 |

`keep` on 8 threads would need 40,000 instances of 4 GiB of address space each, more than a process has.

## The choice

`cards` is the fastest that is sound, and makes no system call. It even beats never resetting once sources
rotate, presumably because one instance stays in the CPU's caches and 5,000 do not. We had guessed that the
barrier would slow the interpreter by 15–25%. The best rounds put it at 6%.

The card table lies in the guest's own memory, which saves a second base register. A subverted engine could
write to it, but that marks one of the table's own cards, and the lowest marks itself; an instance with such
a mark is thrown away. The build refuses a module that could change any state other than its memory and
stack pointer. In the early trials a trapped instance broke after 133 reuses; a test now traps one a
thousand times. The argument had [one hole](libraries.md#bytes-that-outlived-their-run), between a bulk write and its marks.

## Snapshots of modules

The cards that evaluating a module marks are also a snapshot of it: 16 KB for a 2 KB program, shared by all
threads. A run copies that in, and neither reads bytecode nor runs top-level code. The snapshot is taken only
if the evaluation made no call to the host, so it cannot hold anything of a space. With 5,000 sources the
benchmark's process holds 137 MiB, sources and maps included.

Restoring a snapshot that is not in the CPU's cache is now the largest single cost of a tiny run, 16% in a
profile. The engine's arenas and tables are laid out at build time to keep snapshots and marks together.
We could not measure a gain from that: time was within the noise, and the process held 133 MiB before it.

## Smaller snapshots

Restoring and resetting were about a tenth of a handler thread's time under `tidewell`. A snapshot's blocks are scattered, so
marking their cards made the reset copy up to 272 bytes for each changed word. The machine now remembers its snapshot and undoes its
blocks one by one. The guest's own writes are marked as before, so the argument is unchanged. Blocks are 32 bytes in place of 64, and a
module's functions are kept in plain objects instead of three `Map`s.

| | Before, as above | After |
|---|---|---|
| Snapshot | 16 KB, for a 2 KB program | 5.2–6.9 KB, for `tidewell`'s three of 1–2 KB |
| Small run: 1 source; 5,000; 5,000 on 8 threads (best rounds, µs) | 17; 19; 19 | 14; 19; 16 |
| Tiny derived value, µs | 7 | 5.4 |

The two columns were not taken in turn, and the second includes the guest's [other changes](event-budget.md#the-handlers-share).
Restoring and resetting are still 7% of that thread.

A deploy no longer leaves a snapshot behind. The cache now also hands out code, and at that moment the code has no manifest.

## On the main workload

The options above were compared on single runs. Two were later put behind a throw-away switch and run under `tidewell` at 8,000 a second, with one
executor on `cards` and the other on the rival. Leases moved away from the slower one, which adds to its cost for each event.

| Rival | Handlers, µs for a committed event: `cards`; the rival | The rival's share of events |
|---|---|---|
| Copying back all 3 MiB, with the barrier still in | 138; 579 | 23% |
| A new instance and fiber for each run, without wasmtime's pool | 142; it fell behind | 1% |

## Pooled and kept instances

Commit 9e288a2 has the other two rivals on the later code, behind `TIDEWELL_CLEAN_STATE`. Both still pay for the barrier, about 6% of the guest's time.

- `pooled` is `fresh-resident`.
- `keep` has the proof. It shows, from the syntax, that no object which outlives a run ever becomes a value: no computed key, no `this`, no top-level object, and
  built-ins only where they are called. Such code keeps up to 1,024 instances on each thread, and gets a new `ctx` for each run. A run frees little, so an instance is reset after 33.

We had guessed that few programs would pass. Twelve of the 13 in the examples and benchmarks do, `tidewell`'s among them.

`tidewell --doc-scale 0.01` at 10,000 a second on twelve cores of a shared machine, in turn. Every answer was right.

| | Handlers, µs an event | An executor's peak, MiB | Runs that found their instance |
|---|---|---|---|
| `cards` | 193, 202, 188 | 520–590 | |
| `pooled` | 295, 305, 352 | 510–610 | |
| `keep` | 247, 260, 299 | 2,830–2,850 | 60% |
| With a tenth of the spaces and 500 sources: `cards` | 192, 200, 210 | 160–220 | |
| `keep` | 252, 246, 263 | 1,110–1,150 | 96% |

So `keep` loses even where all sources fit, presumably because each instance has left the processor's caches by its next run. It would also not hold against a subverted engine.
