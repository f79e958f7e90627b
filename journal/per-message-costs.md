# What a message costs

## The problem

A `tidewell` event cost 462 µs of CPU and had to cost about 330. The `sockets` threads took 97 of them, and the `store`
threads 90. One event on an idle cluster took 3.6 to 4.8 ms against a target of 3, and an idle store up to 2.5% of a core
against 2. **Idle stores now use a third less. The busy path gained only about 10 µs, and the idle latency was not improved.**

## Method

The machine was a 32-vCPU virtual one, at load averages of 50 to 85 from builds and other benchmarks, with one disk for all.
The same threads took about half as long again as on a quiet one. So two clusters ran at the same time on different cores, or
settings changed every 2 s within one run. `tidewell` ran at a tenth or a fifth of its spaces and a hundredth of its documents.
Profiles are from `perf` with whole stacks. A throw-away probe stamped each message where it was sent and where it was decoded.
Each comparison is one run. Latencies under load followed the disk's other users more than any setting.

## What was found

At 18,000 events a second, an event is 7.6 messages, 1.5 frames, 0.08 syncs and 7.8 KB between nodes. Of those, 5.3 KB are
its log entries on their way to two followers.

| In the `sockets` threads, at 17,000 a second | Share of all CPU |
|---|---|
| HTTP: the kernel's write, which on loopback includes delivering it and waking the client | 4.6% |
| HTTP: all else | 9.4% |
| Writing links | 5.0% |
| Reading links | 3.3% |
| Decoding messages, most of it in the allocator | 2.7% |
| Handing them to other threads | 2.6% |
| Going to sleep and waking | 3.6% |

No function stands out. What takes time is whatever touches some memory first.

| Step, at 18,000 a second | Median, ms | At 40 a second |
|---|---|---|
| A post's way to the store's rules | 2.7 | 0.4 |
| A commit, of which there are two | 6.1 | 1.4 and 1.9 |
| Its sync | 0.7 | 0.6 |
| A feed's way to the scheduler | 1.4 | 0.35 |
| From the feed to the wave, with nothing to load | 0.9 | 0.36 |
| A wave's way to the rules | 2.6 | 0.3 |
| An outcome's way to the gateway | 0.7 | 0.2 |

The last column followed a load, so spaces were open and only two events in 250 loaded anything. It still took 5.5 ms
there. Besides its two syncs, such an event wakes about twenty sleeping threads one after another, at 0.06 to 0.3 ms each.

## What was kept

| Change | Why | Outcome |
|---|---|---|
| A label before each message, so that the thread that uses it decodes it. Links read 64 KiB at a time. | Each allocation was made on one core, and read and freed on another. rustls reads 4 KiB in one call. | With the next row, side by side at 9,000 a second: `sockets` 153 → 143 µs, `store` 97 → 98, handlers 122 → 124. |
| No nudge for 1.25 s unless events are pending | A holder puts off a trim for 0.5 s, and a change that dirties nothing for 1 s. It was nudged every 250 ms meanwhile, on a quiet shard with a round of heartbeats each time. | The probe saw no nudge at either rate. If a feed with only such work is lost, that is noticed a second later than before. |
| Trims and releases wait up to 200 ms for other calls | On a quiet store each was an entry of its own. | At 150 a second, 3.9 syncs an event against 4.1, which is near the noise. |
| `TCP_QUICKACK` off, at most every 20 ms | Linux goes back to immediate ACKs whenever one has waited in vain. | Asked for at each read and write: 3.6 bare ACKs an event against 4.4 and 5.0 at 150 a second, no change at 30, and 0.5% more CPU when busy. With the limit that cost is gone. The ACKs were not counted again. |
| Entries, envelopes and frames start near their final size. Waiters are found by numbers, not names. | Growing vectors was 5.0% of `counter`'s profile. | 2.8%, partly through others' changes to the engine and the allocator. Side by side the threads' totals did not move: 275 against 272 µs. |
| JSON is compacted in stretches | It was copied byte by byte. | No change in the profile of `counter`, whose payloads have 100 bytes. Larger ones were not measured. |
| Followers, and the control group's leader, sleep until the next heartbeat | Members' reports keep the control group from going quiet, so its stores ticked every 10 ms for much of the time. | Empty clusters side by side, for 20 s: stores at 0.88, 0.85 and 0.68% of a core, against 1.50, 1.03 and 0.99. Their `store` threads wake 24 to 54 times a second, against 67 to 136. Not measured at full size. |

## Tried and dropped

All within one run, at 22,000 a second. The sum is of the `sockets`, `store`, `log`, `reader` and handler threads, in µs an event,
for two or three turns of each setting. Two turns that met a stall of the whole cluster are left out.

| Setting | Sum | Switches of `sockets` threads an event |
|---|---|---|
| As it is | 340, 351, 345 | 0.37–0.45 |
| `sockets` wakes once a millisecond, and single messages are not paced | 349, 343, 338 | 0.14–0.15 |
| The same, and they wait 1.5 ms | 336, 344, 342 | 0.15 |
| `sockets` every 1.5 ms, and handlers every 1 ms | 333, 335 | 0.10–0.12 |
| Single messages wait 2 ms | 363, 349 | 0.38–0.44 |
| Waves are paced too | 366, 345, 361 | 0.34–0.42 |

At 17,000 a second:

| Setting | Outcome |
|---|---|
| Three `sockets` threads in a node, not one | They took 202 µs against 150, with three times the switches. |
| A thread of its own for the links, apart from HTTP | About 10 µs more and twice the switches, side by side. Latency was worse, on cores that were more disturbed. |
| A busy thread writes its own sockets | About 6 µs moved from `sockets` to `store`. |
| Slices of 16 calls, and of 0.5 ms for handlers | No difference. |
| No gap between rounds | Up to 45 µs more. Its medians were 16 to 27 ms, against 16 to 35. |

## Wrong guesses

- That wake-ups were most of what `sockets` costs. At 17,000 a second, one run suggested 10% for waking once a millisecond.
  At 22,000, with a third of the switches, nothing was gained.
- That `tidewell`'s idle latency came from opening spaces. With them open it was as slow.
- That the store's thread stalls. Sampling every thread's state each 2 ms for 35 s at 15,000 a second found 21 pauses of 20 ms or
  more, the longest 24. Eighteen were the logs waiting for the disk, mostly all three at once.

## Reasoned about, and not built

- **Granting a lease before the acceptance commits.** If the leader fails, the next may give the same epoch to another executor,
  or take a direct write that leaves no change row. The early holder would have to do nothing but load, and start afresh unless its
  first feed followed exactly what it had loaded. It would not help a space that is open.
- **Feeding an event before its acceptance commits** takes a whole commit off the path, and is the only way we see to 3 ms on such a
  machine. Waves would have to name the leader's term, and a space would have to be reopened when that changes in mid-flight.
- **Running a quiet store's core on the thread that brings its input**, or syncing on the store's thread. Each would spare about
  half a millisecond, and let a slow disk silence the node.
- **No reply to a wave.** It is about 30 bytes in the same write as the feed, and may now carry a turn.
- **A smaller request in hyper.** It takes a second buffer of 8 KiB while a request's head is in use, to notice a client that leaves.
  Turning that off would keep the waits of departed clients.
