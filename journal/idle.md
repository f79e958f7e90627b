# An idle cluster

One event on an idle cluster should commit in 3 ms, and an idle node should use under 2% of a core. In `tidewell`'s 9,000 spaces the event took
3.6 to 4.1 ms, and at full size one store used 2.2%. **The event now takes about a tenth less, and was not shown to meet its target. Idle stores use about
a fifth less, and executors a third.**

The machine was a 32-vCPU virtual one whose other half was saturated by builds. One build's median for the same 90 warm spaces ranged from 1.7 to 4.6 ms
within minutes. So old (`4ee73bd`) and new code ran as two clusters at the same time, on the same cores, both without link-time optimisation.

## One event

| Where the time goes | |
|---|---|
| Two commits | A direct write, which is one commit and HTTP, took 1.5 to 1.9 ms. |
| Sleeping | The same spaces committed in 2.3 ms at 3,000 events a second, and in 4.3 at 40. An `fdatasync` took 0.2 ms back to back, and 0.35 to 0.7 after a pause of 25 ms. |
| Opening a space, and loads | About 0.5 ms at the median, where most events meet no lease. |

Only the last is the product's own choice, and it all came after the first commit. Now the leader sends the holder a *notice* as it proposes the event, and the holder
opens the space and *rehearses* the handler meanwhile. A rehearsal is thrown away. It finds documents that only the handler can name, and compiles its code.

| `tidewell`, medians in ms | Old: event; direct write | New: event; direct write |
|---|---|---|
| A fifth of the spaces, 36 s after a load, so that most events meet no lease; three stages of 180 events | 3.40; 1.52 | 3.17; 1.56 |
| | 3.90; 1.78 | 3.34; 1.92 |
| | 3.77; 1.83 | 3.27; 1.93 |
| All spaces, just after a restart; two stages of 320 events | 4.26; 2.31 | 3.84; 2.07 |
| | 4.96; 2.76 | 4.83; 2.90 |
| All spaces, just after a load | 3.26; 1.92 | 2.97; 1.84 |

An event now takes 1.6 to 2.0 times as long as a direct write, so what is left is the two commits.

[Granting a lease early](per-message-costs.md#reasoned-about-and-not-built) had been set aside, because a deposed leader's grant is void: the epoch may go to another executor,
and a direct write may come in between that leaves no change row. So a space that a notice has opened sends nothing but loads. It is kept only if its first feed
starts at the seq that it loaded, with the very same event.

Notices go only from a shard with under 300 calls a second to an executor that is under 3% busy, since each costs a message and a run. So they do nothing for `cold`,
whose other spaces carry 5,000 events a second. A handler that runs for longer than a commit is delayed by its rehearsal, by about a time slice at most. If it uses that up, its space goes
without for 10 s.

Reasoned about, and not built:

- **Sending the rehearsal's wave**, so that the two commits overlap. It would save about 1.3 ms, and is the one way that we see to meet the target on a slow machine. The wave
  would have to name the notice that it rests on, and a holder that never learns of that notice's fate could not reuse its epoch.
- **Keeping leases for longer than 30 s.** It would help the benchmark, whose idle stage follows a load, and not a space that is used once a day.

## Idle CPU

An idle node's profile is flat, and a third of it is going to sleep and waking. A wake-up costs 50 to 100 µs, so the count is what matters.

| Found | Change |
|---|---|
| Each report to the controller was answered only after a round of heartbeats, about 11 a second, so the control group never went quiet. | An answer with no news goes at once. A start's first answer is still confirmed, since it vouches for the map, and so is one in every 5 s. |
| Membership and the connections each ticked ten times a second. | They tick at the same moments. |
| Each handler thread woke ten times a second to leave its vitals, and a hundred times while any call was out. | Twice a second at rest, and otherwise when a call is due. |
| A shard's leader ticked every 10 ms until its group went quiet. Leases lapse for 30 s after the last event, and each release wakes a group. | It sleeps until the next heartbeat, unless something is uncommitted or a space has work. |

Empty clusters, in three stretches of 15 s. The new code also has two threads that the old lacks, which use 0.06% of a core.

| % of a core | Old | New | Wake-ups a second, old | New |
|---|---|---|---|---|
| The store that leads the control group | 1.09, 1.05, 1.12 | 0.85, 0.91, 1.08 | 138 | 99 |
| The other two | 0.80–1.07 | 0.60–0.86 | 104 | 73 |
| Executors | 0.60–0.66 | 0.36–0.47 | 82 | 49 |

With 450,000 documents in 9,000 spaces, the old code's stores used 0.6 to 0.8%, so size adds little by itself. It was not measured at full size.
No heartbeat, probe or timeout changed. A controller that is cut off now keeps answering until it steps down, for about 2 s.

What is left is mostly signs of life: ten a second between two stores, and five from each store to each executor. Fewer would slow failover.
