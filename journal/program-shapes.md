# Programs of other shapes

The main workload has small handlers and small spaces. A cost that grows with the square of something would
never show in it. So `tidewell-lab bench shapes` times single operations at two sizes, ten times apart, through HTTP.

All figures are from release builds, with three stores and two executors on four cores of a 32-core EPYC VM. Other
work, on those cores too, kept the load average between 30 and 120. Ratios and CPU times mean something; waits are upper bounds.

## What it found

**Listing was quadratic.** A handler that listed 2,500 documents took 17 ms, one that listed 25,000 took 427 ms, and at
50,000 the event failed its limit of a second (in a build without link-time optimisation). Nearly half of the profile lay in a few instructions of the guest.
Each document had been given an engine shape of its own. Equal shapes have equal hashes and so share a chain, which
freeing each of them searched. Documents with the same keys now share one shape, and that build listed 50,000 in 172 ms.
No test had seen it, because objects within one document did share their shapes.

**A cold loop paid a round trip for each document**: linear, but fifty times the cost of the cached loop. Reading
ahead cut that to a tenth or so. [A miss in mid-run](miss-in-mid-run.md) has the comparison.

## After those

Medians in ms, from `bench shapes --each 300ms` at a load of 116. The CPU time of all nodes was mostly about the same.

| Operation | Usual size | Usual | Ten times |
|---|---|---|---|
| A write at the head of a chain of derived values; cold | 1,000 | 23; 31 | 144; 200 |
| A write that dirties all derived values; cold | 1,000 | 25; 36 | 175; 186 |
| A loop over documents: cached; cold; a cold linked list | 1,000 | 7; 22; 22 | 45; 147; 199 |
| A cold loop over one document in twenty | 1,000 | 214 | 1,167 |
| An array: scanned; one element changed | 1,000 | 5.0; 4.3 | 8.6; 19 |
| Effects of one run, until handled: in one space; in a space each | 200 | 17; 43 | 78; 291 |
| A handler lists its space; cold | 5,000 | 22; 35 | 189; 314 |
| One write under a derived sum: by a handler; by a client | 5,000 | 25; 25 | 204; 211 |
| One write beside that sum | 5,000 | 2.7 | 3.3 |
| Direct: a commit of all; a read of all; a listing of all | 1,000 | 10; 5.9; 4.9 | 105; 45; 80 |
| Direct: a page of 100; one document | 1,000 | 1.0; 0.5 | 2.1; 0.7 |
| Direct: writing one document; reading it | 100 KB | 3.2; 0.8 | 16; 3.0 |
| Deploy: one program among many; an upgrade of all | 500 | 7.5; 34 | 2.8; 132 |
| Deploy: a source with many exported functions | 500 | 21 | 514 |

## What remains

- Thousands of variables in one function still compile in [more than linear time](#many-names).
- A direct listing of everything grew 10, 16 and 17 times in three runs, and its CPU time 10, 18 and 12 times. One page costs about the same
  at either size. We did not look further.
- A derived value that lists a prefix runs again in full for each write under it, at about 4 µs a document. That is the
  program's own work; only an incremental operator in the interface would avoid it.
- Changing one element of an array still builds them all. At 10,000 elements the event takes 19 ms, where writing a slightly larger
  document directly takes 16, so the sandbox is not the larger part and [lazy elements](documents-in-the-sandbox.md) stay unbuilt.

A later run, after `getMany` and `list` came to [share one tape](cold-start.md#a-second-attempt), had twelve cores of its own. Of 27 operations, 25 grew 9 times or less.
A handler's listing took 8.8 and 122 ms (14 times, and 9 in CPU time), and a direct listing of everything grew 9 times. The source with many functions took 37 and 525 ms (14 times).

## Many names

The engine searched a module's variables and exports one by one, in eight places, once at the deploy and once on each executor. Dropping a source's named
exports would have removed three of them (reasoned). The build now patches the engine, so that each search starts at the first entry that can match. The loops
are otherwise as they were, and a list of under 64 names is not indexed.

The deploy alone, through HTTP: medians of five, in ms, on a busy machine.

| Names | Before: 500; 5,000 | After: 500; 5,000 |
|---|---|---|
| Exported functions | 23; 165 | 15; 65 |
| Functions that each call the one before | 14; 114 | 11; 46 |
| Functions that one handler calls | 16; 217 | 13; 75 |
| Classes | 18; 433 | 16; 161 |
| Constants inside one function | 16; 144 | 12; 159 |

The last row is not helped, and classes only in part: their variables are found along chains of scopes, which a start index cannot skip.

## The hot and the cold space

`bench hot --duration 5s --warm-up 1s`, three runs at a load of 30–37. [A hot document](hot-document.md) has what changed.

| | Completed a second | Longest event, ms | Longest direct write, ms | The space's thread, µs an event |
|---|---|---|---|---|
| 500 B, offered 10,000 | 10,014; 10,039; 10,096 | 52; 40; 68 | 23; 13; 26 | 32–37 |
| 50 KB, a few fields, offered 2,000 | 2,001; 2,030; 1,989 | 91; 52; 44 | 46; 36; 23 | 98–113 |
| 50 KB, read whole, offered 800 | 807; 813; 802 | 340; 91; 81 | 31; 49; 25 | 950–970 |

Read whole, the thread is three-quarters busy, and a quarter of its runs are withdrawn, so that row has little to spare; one run
missed the 250 ms. At a load of 105–120 only the second row held: the first completed 7,106–9,838 a second and the third
745–832, both at times with refusals.

`bench cold --others 2 --doc-scale 0.05`, whose other spaces are 180:

| | Load | |
|---|---|---|
| One event, beside 1,000 a second | 100 | 102, 50 and 64 ms |
| The burst, alone | 100 | Drained in 3.2 and 7.5 s. The space's thread used 2.1 and 2.7 s. |
| The burst, beside 5,000 a second | 30 | Drained in 5.5, 5.9 and 6.4 s, with its executor under 490 MiB of its 1 GiB. The others' p99 went from 54, 169 and 894 ms to 1,138, 364 and 357. |
| The same | 100 | The cluster was refusing 30% of the others' events before the burst, which drained in 47 s. |

So the burst misses its 3 s here, and the others' p99 more than doubled in two runs of three. The four cores were shared, and the others were outside
their limits before each burst, so this does not tell how it fares on enough cores.

At best the burst is bound by its one thread. A profile of a build without link-time optimisation gave a third of that thread to the
guest, a fifth to the kernel (mostly clearing new pages), a sixth to the sandbox's host side and the rest to the scheduler and the
allocator, with nothing else standing out. [Restarting short runs](miss-in-mid-run.md) took a quarter off. What would take more is a
cheaper document in the guest, which the burst reads 300,000 times. [Cold starts](cold-start.md) goes on from here.
