# Fewer steps in a run

**The problem.** The sandbox took about 46 µs of a `tidewell` event, against [a roofline](event-roofline.md) of 25. **It lost about a sixth, which is 7 µs here. The roofline is missed.**

## Method

Single nodes ran on one core of a shared Xeon VM, without LTO or a profile, and were sampled by `perf`. The guest's addresses were looked up in the symbols of its precompiled module.

For the totals, two builds shared that core, each with `tidewell --scale 0.15 --doc-scale 0.02` at 2,500 a second. Cells are µs for an event, in three runs with different seeds. Every answer was right.
The later build also had other crates' changes, which took 6 to 9% off the rest of the event, and may have left the caches warmer.

| | Before | After |
|---|---|---|
| The guest | 18.0, 17.2, 17.7 | 15.1, 14.0, 14.4 |
| The host's side, with wasmtime | 20.8, 19.0, 21.0 | 18.5, 17.1, 17.3 |
| Of that, resetting | 6.1, 5.7, 6.2 | 3.6, 3.0, 3.7 |
| The ticker's thread | 2.6, 2.5, 2.3 | 1.2, 1.1, 0.9 |

In one such pair each, guest and host went from 16.7 to 13.6 µs on `hot`, and from 437 to 400 on `projects`.

## Each change

| Commit | Change | Its gain |
|---|---|---|
| 562e898f | Keys, shapes, objects and short strings from a tape are made in place. A run's first literals get shapes of their own. Numbers and strings go out directly. A scope's variables are cleared in one dispatch. | The guest's 3 µs. These were not measured apart. The interpreter's own time did not fall. |
| 91109482 | The table of cards is searched 256 at a time, with AVX2 if there is any. Cards are found before they are copied. The guest sets its own stack pointer. | 2.5 µs |
| 53bea5f9 | Runners make the ticks, and put off the thread's alarm. | 1.4 µs. At 5,000 a second the thread had 63 and 56 samples, in place of 213 and 266, and the lane's share in the kernel went from 2.7 to 3.0%. |
| c6d893fc | A small module's snapshot leaves out its top level's bytecode, promise and namespace. | 177, 187 and 132 blocks became 143, 153 and 98. **No gain in time showed:** restoring took 1.6 to 2.0 µs before, and 1.8 to 1.9 after. It was kept for the fifth that it takes off each snapshot's memory. |

Searching the table had been two fifths of a reset, at 64 bytes a turn. A run marks 30 to 60 cards, and about 18 of those lie alone in the engine's own heap: counts of references, and buckets of names and shapes.

## What failed, and wrong guesses

| Attempt | Outcome |
|---|---|
| Copying each row of marked cards with the C library | Rows are mostly one card long. What the reset saved, its calls of `memmove` cost. |
| AVX2, but copying each card as it is found | Each card's first load was waited for. It had 1.5 samples for each 100 outside the sandbox, against 1.2 with two passes, in separate runs. |
| Prefetching into the second cache only | In a C loop over 96 lines it saved 4 to 7% on a row, and up to 18% on scattered pairs. Not built. |
| Ordering the guest's functions by use | The 64 that were sampled lie on 78 pages, and side by side would fill 61. Not built. |

The checked engine's `census` noted the peak only as a block was freed. Cold literals used to free one as they grew, and once they no longer did, six comparisons of peaks failed. It now counts what is held at the call too.

## What stands in the way

The interpreter is still a third of the guest, and building values from tapes another third. No instruction has over a fortieth. Cranelift keeps the interpreter's state on the native stack, and any check of the epoch
makes a function save its registers. Checks of our own, only in loops and on cycles of calls, need a flag that the guest cannot write, and so a second memory with more mappings for each machine. That was not built.
On the host's side, reading and writing text is about 4 µs and fetching and restoring snapshots 2. No other function has over 1.

## A lead

By reading only: [a clean state](clean-state.md) rests on the lowest card marking itself. But since [a mark covers later writes nearby](compiled-programs.md#marks), a second write there has no mark of its own, and could clear the first one's.
A program that had taken over the engine would need code that writes twice near one address, with a zero last. No such program was written.
