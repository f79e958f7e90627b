# Computing in the sandbox, and a run's fixed cost

## Computing

The aim was twice the speed, as a geometric mean over the handlers of `bench shapes compute` at 2,000 items. **We reached 1.9**, and three of the eight make most of it.
Figures are ms of CPU time, the best of ten executions of `benches/runs.rs`, taken in turn on a busy machine. Differences under a tenth are noise.

| Step | Sorting | Grouping | Patterns | JSON | Cloning | Diffs | Maps | Dates | Mean gain |
|---|---|---|---|---|---|---|---|---|---|
| Before | 3.7 | 3.4 | 12.0 | 27.9 | 58.1 | 9.7 | 4.0 | 7.0 | |
| 1 | 3.9 | 3.2 | 12.6 | 29.6 | 13.1 | 9.9 | 3.7 | 5.9 | 1.23 |
| 2 | 3.5 | 2.7 | 10.0 | 8.4 | 12.3 | 7.3 | 3.5 | 4.1 | 1.69 |
| 3 | 3.4 | 2.9 | 10.3 | 8.5 | 6.0 | 8.9 | 4.2 | 2.6 | 1.84 |
| 4 | 3.8 | 3.0 | 10.1 | 8.7 | 6.0 | 6.8 | 3.9 | 2.5 | 1.89 |

1. `structuredClone`'s loop over properties in C. Local time without the C library, which took 0.4 ms of each run that used it. No counting of jumps for the engine's own interrupts.
2. JSON of plain data by a path that gives up at anything unusual. Repeated classes and searches in regular expressions skip the choices whose first character cannot match.
   Shapes that literals pass through are kept. Strings of one character are made in advance, and ISO dates without `snprintf`. A plain `switch` for dispatch.
3. Cloning recurses in C. `Date` asks the host itself, in place of a wrapper in JavaScript.
4. Two superinstructions: a load of a local before any other, and a comparison with its jump.

The changes within a step were not measured apart. The barrier and the checks of the epoch are as they were. The test against Node.js now also draws 6,000 regular expressions and as many JSON texts.

What is left is the interpreter's loop: 58% of sorting, 41% of grouping and 35% of maps. A dispatch is about 17 machine instructions. Four check the epoch, the program
counter lives on the native stack, and all opcodes share one indirect jump, for WebAssembly has no computed goto. We guessed that dropping the compiler's imitation of one would give a fifth; it gave at most a tenth.
In patterns the matcher is still 44%, and most of the rest builds results. A large gain there needs another matcher, and elsewhere an interpreter that keeps its state in registers.

## The fixed cost

`bench tidewell --scale 0.1 --rate 3000`, with the executor sampled by `perf`. The sandbox took 44–65 µs an event, as the machine's load varied, half of it in the guest. On the host's side resetting was
3.0% of the executor, restoring snapshots about 1.5%, and crossing to the host 1.5%; nothing else passed 0.5%.

Rivals ran at the same time as their baseline. The measure is the sandbox's samples over those of the rest of the executor's user time, which the machine's noise moves little.

| Attempt | Baseline | With it | |
|---|---|---|---|
| Huge pages for the guests' memories | 0.61 | 0.59 | Within the noise, and 300 MB more. Dropped. |
| A synchronous import for calls that cannot wait, with no future on the heap | 0.58 | 0.58, 0.59 | Dropped. |
| That, with cards of 128 bytes | 0.58 | 0.61, 0.61 | Less to copy, but twice the table. Dropped. |

Two small changes stayed, neither measured by itself. A run reads the thread's CPU clock only once it has ceased to be cheap, so most make no such system call; its first slice is charged by
the wall, up to 4 ms. And the stack and the unused heap are reset from one run of zeros, in place of a copy of theirs.

**So the fixed cost is about what it was**, twice the roofline's 25 µs. A trivial run takes 3–4 µs when it is repeated, and the workload's take 16–23 between the executor's other work. The profile is flat, which suggests
cold instruction and data caches. What we did not try is for the executor to put runs back to back, or to make fewer of them.
