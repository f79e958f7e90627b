# Repairs in time

## The problem

A lost machine's copies are to be back within two minutes at the peak, and its return is to be over within five. [Neither held](bugs/relief-harms-and-repairs-crawl.md).

At the brief's size on six machines a store holds 11 GiB. Its two teammates must each send half of that in about 90 s, which is 63 MiB/s of files and more of rows. They have just inherited its shards, so their queues wait. The pace was then 8 MiB/s, for one copy at a time.

## The pace

| Option | |
|---|---|
| A higher least pace for all | Not built. Most repairs are small, and would harm events for nothing. |
| The planner names a deadline | Not built. It needs a new order, and so does nothing before `finalize`. |
| The least pace doubles for each 4 s in which it holds copies back | Built first. It needs no sizes, but also hurries a repair that would soon have ended: see the table. |
| **The least pace goes by what the store holds** | Kept. A lost store held about as much. It was first all of that in 75 s while a group lacks a voter, and otherwise in 240 s: see [six machines](#on-six-machines). |

Four other things stood between that pace and the copy. These changes were reasoned, and none was measured by itself.

- A store now sends or takes four lost copies at once however busy it is, and two others if the taker is at ease. They share one pace, and each also waits seconds for flushes.
- A source read one chunk at a time, with a pass through its busy Raft thread between any two. From 51 MiB/s on it reads up to four.
- The thread that reads them had a low priority. It took about 4.5 CPU-seconds a gigabyte here, so it needs three tenths of a core.
- The thread that writes them gave its core away at every 32 KiB. It no longer does while chunks wait for it.

## Measured

One of four nodes of one core is killed under `bench tidewell --scale 0.1 --doc-scale 0.3`, where a store holds about 600 MB. Each line is one run on a crowded machine, and every answer was right. The first 12 s pass before any repair.

| Events a second | | Three copies after, s | Missed in the repair | Its longest wait, ms |
|---|---|---|---|---|
| 11,000 | Before | 46 | 0 | 181 |
| | The pace that doubles | 36 | 4,581 | 1,353 |
| | By what the store holds | 34 | 0 | 141 |
| 15,000, which saturates the three | Before | 82 | 23,487 | 774 |
| | By what the store holds | 62 | 48,588 | 931 |

At 15,000 they also missed events after the repair: 36,132 in 36 s before, and 7,577 in 55 s now. **These stores are too small to raise the least pace,** so the runs show only the other changes.

**The cost:** a full-size repair no longer gives way to events at all, so a cluster that has no room refuses more while it lasts.

## The return

In the planner's model a copy takes 20 s, and the other five stores are busy.

| | Settled after, s |
|---|---|
| The returned store takes two copies at once, and each source sends one | 413 |
| A source sends two as well | 332 |
| Shards that wait to go back to their team count as gone | Under 300 |

The first row was a wrong guess: that the two sources would lead half each. Busy stores are not evened out.

The last is a bug of its own. While a store's shards waited their turn to come back, it still looked short, and was given other teams' shards too. Each of those takes three new copies.

And the controller hears a returned store before its leaders do. If they still called it lost, it counted as stuck, and got no copy for ten minutes. It must now have been up for 5 s for that.

## On six machines

At the brief's size and peak, that form missed both targets: 17 of 24 copies were back after 120 s and the last after 172, and 14 had returned after 300 s.

| What the samples showed | Change |
|---|---|
| A source sent about 80 MB/s of packed rows, which by our estimate is the greatest pace. A copy of 480 MB of files was about 560 MB on the way, so rows are far larger than we had allowed for. | A repair's least pace is the store's size in 50 s, up to 256 MiB/s. Other copies get it in 160 s, up to 77. |
| Only leaders sent, since the newest state was chosen. In the return, both copies came from one store, while its teammate sent nothing. | Any sound copy within 100 entries of the newest may be a new copy's source. |
| The returned store was 20% busy, and took two at a time. | It takes four. |

[A second run](coming-back-on-six.md) had three copies after 154 s, and settled 302 s after the return, so both targets are still missed. **The higher pace of repairs was a wrong guess.** The takers were then 80 to 97% busy, the copies came hardly sooner, and four times as many events were refused.
So repairs are back at the store's size in 75 s, and 128 MiB/s at most. That has not run on machines together with the other two changes.

What stands in the way is the CPU time of unpacking, compressing and writing each row anew, on machines that are already 70% busy. Sending [the files as they are](copies-as-files.md#the-cost) was not built. Nor did we find why a returned store's first move waits 45 s.
