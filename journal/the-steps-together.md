# The steps together

An event had cost about 400 µs since the first release, against a roofline of 100. Ablations at `a2ee685b` had said that no single cut gives a factor of two, so we
built a stack of them. The aims were 0.42 times the CPU, and 40,000 events a second within the limits on twelve cores.

## What the stack gave

Old and new ran in turn, three times each, on three nodes that shared twelve otherwise idle cores.

| Code | Stage | Saturated, a second | µs an event | p99 at 25,000/s, ms |
|---|---|---|---|---|
| `a2ee685b` | 15 s | 28,837, 33,394, 31,099 | 395, 339, 364 | 101, 94, 112 |
| `5413043`: no poll of clocks | | 31,016, 30,782, 30,748 | 370, 375, 370 | 41, 67, 51 |
| `a2ee685b`, on another host | 10 s | 31,042, 29,814, 28,597 | 370, 388, 402 | 643, missed, 133 |
| `74f1c443`: the seven steps | | 53,096, 59,641, 54,893 | 220, 197, 214 | 15, 14, 14 |

That is 0.55 times the CPU. By thread, in medians of those three runs:

| µs an event | `a2ee685b`, saturated | `74f1c443`, saturated | At 40,000/s | At 25,000/s |
|---|---|---|---|---|
| Lanes | 236 | 137 | 179 | 201 |
| Sockets | 45 | 17 | 23 | 32 |
| Raft | 28 | 21 | 30 | 39 |
| Write-back | 43 | 17 | 14 | 15 |
| Compaction | 33 | 13 | 11 | 17 |
| The log and the rest | 16 | 5 | 9 | 16 |

All but the lanes together are at 0.44, and the lanes at 0.58. To reach 163 µs they would have to lose 47 more. [What is left](event-roofline.md) divides the whole event further.

## Each step by itself

These are the entries' own figures for `tidewell`: single pairs, side by side on crowded cores, where two copies of one build differed by up to a fifth.

| Step | The ablation's bound | Measured |
|---|---|---|
| [No poll of clocks](clocks.md) | 11.6% | No CPU; half the p99 |
| [One edit](one-edit.md) | 20 to 38% | Lanes 158 to 149 µs on one node, and nothing on three |
| [Rounds](rounds.md) | | 244 to 223 µs on one node |
| [New keys](new-keys.md) | 7.6% | Within the noise |
| [Effects in bulk](effects-in-bulk.md) | 8.8% | Within the noise |
| [Packed entries](packed-entries.md) | 2.4% | No CPU on loopback; 5.3 to 2.35 KB between nodes |
| [Buffers by lane](buffers-by-lane.md) | 80 to 46 µs | Write-back 21 to 11 µs, and the Raft thread 62 to 52 |
| [The sandbox](cost-of-a-run.md) | 28% | 63 to 54 µs |

## Wrong guesses

- **That the steps' gains could be added up.** By themselves they come to far less than the stack does. The pairs mostly ran at a few thousand events a second. Our reading, which we
  have not tested, is that a node with time to spare spends a saving on smaller batches: the same build takes 321 µs at 25,000 a second and 214 saturated. Each step should be
  timed again against its parent, saturated, on quiet cores.
- **That an ablation tells what building it gains.** The fused trial had no eviction, preemption, listings or triggers, and so skipped bookkeeping that one general path has to keep.
