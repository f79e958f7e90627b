# Code that runs make from text

**The problem.** Since [it stopped being shared](compiled-code-that-knows-nothing.md#code-from-text), each run parsed what it gave to `new Function`, `eval` or `new RegExp`, and interpreted it.
zod and marked both do that. A lane of `packages` took 1.31 times as long as in 0.6.0.

**It now takes 1.09 times as long, and the whole event 1.11,** in a build without LTO or a profile beside the release, which has both. Two releases were not compared.

## Options

| Option | |
|---|---|
| Share by text, once a space has made that text itself | A space would see by its time whether the code was already hot, and so whether another had used its guess. Not built. |
| Keep the bytecode that a run has made | A run that had taken over the engine could plant any. Not built. |
| Keep it by the space's name | The name's next tenant would find it. A deletion ends the lease, so the lease's epoch is part of the key. |
| **Bytecode for each program and lease, compiled in a clean machine** | Built. A text is compiled after the second run that makes it, in slices for which that run is not charged. |
| Machine code for each space, in the shared image's table | It needs the second way to address constants again, and a machine cannot let go of what it has been given. Not built. |
| **A module of its own for an owner with long runs** | Built. It is a copy of the image that holds the scripts, under a new hash. The compiler, the cache and the machines treat it like any other. |

A module of its own needs a machine of its own, so only runs with 200 calls or turns in such code count towards one, and a process keeps eight. Those of `packages` have too few.
The three limits were reasoned, and not tuned.

Kept code must behave as parsed code does. So a text is compiled below the deepest frame from which a run may ask for it, and a script with a tagged template is never held in an image, since each evaluation has its own.

## Figures

One node of each build took 48 events at a time, in turn, on two cores of a shared Xeon VM. Cells are a lane's µs for an event, in the best and the median of eleven rounds.
The third column is from an earlier run, whose first two columns were within 2% of these in their best rounds.

| Handler | 0.6.0 | Before | With bytecode | And its own module |
|---|---|---|---|---|
| Empty | 9; 13 | 14; 19 | 14; 18 | 14; 21 |
| zod, 3 lines | 165; 179 | 328; 349 | 185; 201 | 180; 188 |
| zod, 500 lines | 1,791; 1,854 | 2,882; 2,935 | 2,638; 2,659 | 1,885; 2,012 |
| marked, 1 section | 210; 231 | 397; 422 | 241; 277 | **246; 275** |
| marked, 30 sections | 3,256; 3,364 | 3,505; 3,577 | | 3,345; 3,444 |

Sorting, patterns, JSON and the edit distance were within 4% of 0.6.0 before and after. The last two columns also have [other changes](fewer-steps-in-a-run.md).
**The short marked page is still 17% slower.** The profiles of the two builds have the same shape, and we did not find why.

`packages --scale 0.25` ran beside 0.6.0 on the same cores, once for each row. Every answer was right. The threads without a sandbox show what the release's profile is worth.

| Build, events a second | Lanes, µs: 0.6.0; this | Raft's thread | The event |
|---|---|---|---|
| Before, 800 | 1,108; 1,454 | 302; 379 | 1,874; 2,354 |
| With bytecode, 800 | 1,137; 1,348 | 266; 393 | 1,810; 2,314 |
| With most other changes, 1,500 | 1,132; 1,247 | 224; 269 | 1,715; 1,898 |
| With all, 1,000 | 1,099; 1,198 | 274; 344 | 1,807; 2,011 |

## What it costs, and what is left

- An eighth as much memory again as the cache of modules, and at most 256 KiB for one owner. Own modules count in that cache.
- A run can tell by its time that an earlier run of its own program, in its own space, has made a text.
- **An own module holds its owner's texts in the guest's memory.** A later run of that program in that space which took over the engine could read them. And a text that took over the parser in the clean machine
  could spoil that one module. Neither reaches another space. Reverting 498e001c ends both, and leaves the third column.
- A ninth busy owner stays at that column too. So do programs whose top level runs each time, and patterns from text, which 0.6.0 did not compile either. Scouts and index builds keep nothing.

The tests in `src/made/tests.rs` swap an owner's bytecode to show who gets it, and search each space's image for another's text. The comparison with Node.js has a topic for kept code. No fault was planted.
