# A request's state, and windows on the disk

A leader kept a request in up to six collections, some by its seq and some by its row's key. When an edit failed, it forgot the request, and found it again on the disk later.
Testers showed what that cost: [answers](bugs/an-answer-was-thrown-away.md), [the order under a limit](bugs/limited-requests-lost-their-order.md), and [a deletion](bugs/a-deletion-never-ended-after-a-split.md).
And every due request was [in memory](bugs/waiting-requests-filled-the-memory.md).

## One map

One map now gives each request one of six states: dozing, limited, lined, passed, resting or flying. Two functions put a request into its state's queue and take it out, and the simulator checks that the queues have nothing else.
A part or an end that cannot be stored stays with its flight, and is tried again after an eighth of its wait, within a second. Meanwhile the flight counts against [its own space's places](bugs/a-closed-space-held-a-hosts-places.md), which bounds those answers.

The plan was a map by seq. But two rows with one seq can be in memory: that of an attempt which is being broken off, and the retry of its failure. A predecessor's answer can also move a row that waits.
So the map goes by the row's key. An entry whose row has gone finds none at its turn, and needs no further case.

## Windows

| Option | |
|---|---|
| Keep only each waiting request's key, in 16 bytes | Not built. It would have passed the tester's script, and has no bound either. |
| Store rows by their queue | Not built. It is a new layout, and a secret URL can change its host while a row waits. |
| Stop a space's cursor when its first window is full | Not built. One slow host would hold up the space's others. |
| Let the cursor go on, and keep for each queue the first and last key that it has left behind | Built. No row changes. |

Retries have windows of their own, or they would wait behind all later requests. One window for all else under a limit was wrong twice: it filled with requests that waited for [a slow host](bugs/a-slow-host-filled-its-limits-window.md), and held up those that [need no room](bugs/a-full-space-closed-a-whole-limit.md).

The first refill served every low queue that it passed, and then moved each one's start. By reading, 10,000 queues that run low together would have taken a lane for over half a second a tick.
Those now ride along as one set, with one start.

A window has 256 requests, 32 once the shard has 8,192 in memory, and 2 once the space has 16,384. At 65,536 the space's cursor waits, which takes a limit or a host for every few requests.

With 4.8 million requests waiting in twelve spaces, the tester saw 0.6.0 take 1,389 MiB, and 1,290 after a restart. A test build with windows took 233 and 156.

## What it costs

- A row beyond a window is read twice, and more often if queues of different paces are mixed.
- In a crowded shard a queue gets about 16 to 32 requests a tick, which is less than the highest `perSecond`. This was not measured.
- Beyond its window, a limit's order is that of the times at which its requests were made. It differs from their seqs only if the cluster's time has gone back.
- A first attempt that must wait for anything but room holds up all others under its limit.
- Only 256 failed requests of a space and host wake early when that host recovers, and none in a crowded shard. The others sit out at most 64 s.

## The test

`whichever_edits_fail_each_answer_is_stored_and_each_limit_keeps_its_order` mixes three limits and two hosts with an unknown time, a restore, unreadable rows and a full disk. Each request may have exactly the attempts that it needs, so one lost answer shows.
