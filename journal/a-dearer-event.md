# Why an event became dearer

Between `010f7265` and `fccc41ce` an event [became 5 to 8% dearer](event-roofline.md#after-releases-feeds-traces-and-the-other-features), with none of the new features in use. They were allowed 2%.
**The loss was not won back, and most of it is not explained.** The features' own functions take 1%. No suspect showed when it was switched off, and no option of the compiler helped. No code was changed.

## Method

Two clusters ran side by side on a machine that ran nothing else. Each had three nodes of four cores, a generator of four, and `tidewell --doc-scale 0.05` at 25,000 events a second for 20 s. Builds were made as releases are, and every answer was right.
Only the two sides of a pair compare. The host moved the level by up to a tenth between pairs, while sides that should be alike differed by about 1%. The clusters shared a disk, so their tails say nothing, and the runs end before compaction begins.

## The suspects

Each row is one pair, in µs an event. Switches came from the environment, in one binary. *Linked* is one of [the links below](#the-compiler), which stands in for the plain build: the fullest of them tied with it.

| One side | The other | | |
|---|---|---|---|
| `010f7265` | `fccc41ce`, both under `perf` | 225 | 246 |
| `010f7265` | No ticks for late lanes | 212 | 230 |
| Linked | No ticks for late lanes | 237 | 238 |
| Linked | `--trace-memory 0` | 237 | 240 |
| Linked | No calls that wait for the disk | 228 | 227 |
| `--trace-memory 0` | No calls that wait for the disk | 227 | 230 |

So the loss is real, at 8 to 9%, and none of the three has over about 1% of it. Of the 18 µs in the second row, the lanes have 13, Raft's threads 3 and the clients' 2. Both sides made 0.94 context switches for an event, and 0.11 or 0.12 writes to other nodes.
The stored profile was ten commits old here. With a fresh one the loss had been 6% at this rate.

## What the unused features cost

These are samples with one of a feature's functions on the stack, of 21,022 from the nodes' threads. Three nodes had two cores each, at 10,000 events a second, with a quarter of the spaces, no LTO and no profile.
It misses what was inlined, and what larger structs and more code cost the caches.

| Feature | Samples | Share, % |
|---|---|---|
| Notes for traces | 118 | 0.56 |
| Calls that wait for the disk | 45 | 0.21 |
| Releases and settings | 12 | 0.06 |
| Change feeds | 11 | 0.05 |
| Requests' policies | 10 | 0.05 |
| Tokens' claims | 8 | 0.04 |
| Scouts | 5 | 0.02 |
| The console's history | 5 | 0.02 |
| **All** | **214** | **1.0** |

The two stored profiles agree with that. Both count the blocks that the same training ran. Leaving out the search of the card table, the old has 19.6 billion and the new 19.1.
That is rough, since the number of rounds and what is inlined before counting differ. But no new loop runs with each event.

In the first pair's samples, the guest took 26.3 and 26.0 µs, and the lanes' kernel 12.4 and 10.8. Copying went from 8.2 to 8.9. No other function rose by 1 µs, except where it had been inlined into another before.
So the rest is spread thinly. Our reading, untested for lack of hardware counters, is that the same work now touches more lines of code and data.

## Without LTO or a profile

Both commits were also built plainly, and ran side by side twice, with the sides swapped. Each cluster had three cores of a busy machine, 15% of the spaces and 4,500 events a second, from the same seed. There an event costs twice as much.

| µs an event | `010f7265` | `fccc41ce` |
|---|---|---|
| All | 494, 537 | 502, 554 |
| Lanes | 230, 258 | 238, 270 |
| Context switches, as a count | 2.66, 2.60 | 2.66, 2.66 |

That is 2 to 3% of the event, and 3 to 5% of the lanes. So at least a part is in the code, and not in the profile. The functions of the model, the executor, the store and the standard library each took 1 to 2 µs more, and the sandbox's the same.
Apart from functions that were renamed or inlined otherwise, none gained 0.5 µs. **There is no one place to fix.**

## The compiler

The old build has larger inlined functions, and a profile names private functions by their unit of code generation. So we suspected the way in which code falls into a crate's 16 units. The builds of the last three rows were trained afresh.

| Option | Against | Pairs: the option, and the other | |
|---|---|---|---|
| Direct calls. With thin LTO, calls between units go through a table of addresses. `-Zrelax-elf-relocations` undoes that. | The next row | 228, 230 | The flag is unstable. |
| Cold blocks split off, and hot functions kept together: `-enable-split-machine-functions` and `-z keep-text-section-prefix` | | | |
| Both, and `-enable-ext-tsp-block-placement` | Plain | 238, 239 | |
| One unit for each of our crates | 16 units | 245, 237 under `perf`; 221, 223 | The binary has 100 MB in place of 110. Our crates take 354 s to build in place of 206. |
| That, with `-hot-callsite-threshold=600`, which inlines less | 16 units | 229, 227; 214, 216 | |
| The same | One unit | 231, 229 | |

None is beyond the noise, so none was kept.

Three more pairs were to set the retrained builds against `010f7265`. They are void: that side's handlers failed, most likely because its build had reused the newer guest from a copied folder.

## Tried and dropped

**Searching the card table by words.** That loop has 38% of all counts in the profile, and `Machine::reset` takes 6 µs an event. But the compiler already makes the most of the loop over bytes.
Alone, one search of 14,336 cards took 220 ns by bytes and 234 by words, and with a profile 215 and 305.

## Wrong guesses

- That the ticks for late lanes were the largest part. On one machine they add hardly a write.
- That the loss was the luck of the units, and one unit would end it.
- That a large count in the profile meant much time.
