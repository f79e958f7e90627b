# A core for each busy lane

## The problem

At `68beef8f`, three nodes on twelve quiet cores had a p99 of about 45 ms in a typical second at 40,000 events a second, and 94 over two minutes. At 35,000, four
seconds in a row had 140 to 300 ms, and the rest 35.
**The two changes below cut the slow events to about a third beside other busy processes. On a quiet machine, and in overload, they showed no gain. The bad stretches remain.**
So seats, which are in commit `0585dc6b`, were taken out again. Only the second change stays.

## Method

Half the size: three nodes of two lanes on six vCPUs, with `tidewell --scale 0.5 --doc-scale 0.02`, shared connections and no LTO. Compilers overloaded the VM, and got
into the gaps on those cores too. A throw-away build logged each round, tick, commit, wait for admission and slow wave. It drew another setting every 2 s, so the machine's drift cancels.
Each setting got 12 to 47 s of a run, and a backlog carries over into the next one's time. So only large differences count. Every run that came to its check had all answers right.

## The cause

- **The tail is one lane's.** Of the events that waited over 100 ms between acceptance and wave, 43% were of the most popular space, and two thirds of five spaces. 82 calls waited so long for admission, against 47,000 such events.
- **That lane needed 58% of a core, and got half.** The others needed 38 to 47%. In the stretch that we traced, it lost its core for 3 ms in nearly every round, for 300 ms.
  Small spaces go first, so the large ones bore the whole backlog.
- **The bad seconds are those of write-back.** The three copies fill their buffers together, and write them within a second of each other, although the end of a buffer is drawn by chance.
  That adds 0.7 cores of six, for two seconds in five. Our reading is that Linux then no longer finds an idle core for a lane that wakes, and puts it beside another.

- **The first 20 s or so are the worst,** in which all three nodes also compact what was loaded. In one quiet run, compaction took up to 0.9 cores then, and the kernel's time was 0.4 cores higher than afterwards.

## What the median is

At 19,000 a second, the client's p50 was 29 ms. By the rounds' times, an event took 14 ms from its arrival until its lane handed it in, of which half a period of 15 is the floor.
It then waited 3 ms for the tick, though a tenth waited 13 or more, and 5 for the commit. A sync took 1.1. The other 6 ms or so are the sockets, the client and the large spaces' backlogs.

## What was built

- **Seats.** While the tick's period is above its ordinary floor, a lane that runs for a fifth of the time keeps to one core that no other lane has. It claims the core by the name of an abstract socket, so nodes
  on one machine avoid each other without a setting, and a claim ends with its process. A lane that gets under half of its core lets go for 100 ms, so that the kernel can move it. Under a CPU quota no lane takes a seat.
- **A backlog keeps the thread until its wave.** The rota counted only events that had not started. So a space lost its place with its last handler, and its derived values then got two or three runs a turn, behind each newcomer.

The share of events that waited over 40 ms between acceptance and wave, in two runs. A wave's events all count by its oldest, so these are too high.

| Setting | At 19,000/s, % | At 20,000/s |
|---|---|---|
| Before | 11.9 | 10.0 |
| The backlog keeps the thread | 5.2 | |
| Seats | | 6.4 |
| **Both** | | 3.6 |
| Runs are charged CPU time in the rota, and not the wall's | 13.0 | |
| That, and the backlog keeps the thread | 8.1 | |
| Those two, and lanes fixed to cores by their numbers | 0.3 | **6.4** |
| Those two, and seats | | 2.7 |

Later runs did not bear that out:

| Run | Before, % | With both |
|---|---|---|
| A quiet VM, 20,500/s, the cores 80% busy, 40 s each | 1.4 | **1.8** |
| Overloaded, at 25,000/s | 41 | 35 |
| Overloaded by a slower host, at 21,000/s | 46 | 42; 38 without seats |

One plain run of the final code at 19,000 a second took 292 µs an event on a slow host, which is 92% of the cores. It had seven seconds with a p99 of 0.3 to 2.5 s, and missed 1.1% of the posts.

At full size, runs of 90 s were offered 40,000 a second on a host too slow for that, so they decide nothing. Without the changes, 37,427 were completed at 263 µs. With both and CPU time in the rota, 37,548 at **287**.
With a period of 12 ms besides, 39,740 at 261.

## What it costs

- A seated lane cannot move to an idle core while another thread has its own.
- Nodes in different network namespaces do not see each other's claims. If they share cores without a quota, two lanes may take one core, until one gets under half of it.
- A thread that a lane starts inherits its core. The only one, which compiles old programs again, now undoes that.
- The simulator has no cores, so only unit tests reach seats. No answer depends on them.

## Tried and dropped

| Attempt | Outcome |
|---|---|
| Charging CPU time in the rota | Worse twice and better once, above. |
| 10 ms for backlogs in each pass, in place of 3 | 6.3% against 8.1. It would triple what a flood costs its neighbours. |
| Background threads under `SCHED_IDLE`, without seats | 11.0% against 8.1. |
| Background threads at nice 19, with seats | **1.0% against 2.7,** and 26 against 35 and 42 in overload: the one gain that each loaded run showed, though the full-size one did not. Not kept: beside any busy process they would get 1.5% of a core, and a thread cannot take its priority back. |
| The same under `SCHED_BATCH`, with slices of 20 ms | 32% against 35 in overload. |
| [Extra ticks for late lanes](even-background-work.md#tried-and-dropped) | The slowest tenth waited 8 ms for the tick in place of 11 to 13, for 0 to 4% more CPU time. The backlogs stayed. |
| A period of 10 ms | 7% more CPU time in the threads that an event passes. |
| Lanes with a cadence of their own, and four ticks in its period | 14% more. |
| Longer rounds, in which visits go on after a slow one | 78% of visits ran at once in place of 36, at the same CPU time, and events waited longer. |

## What is left

- Background work that gives way wholly while it is on time, and not when it is late.
- Copies that write back at different moments. This helps only nodes that share cores.
- Spaces go to lanes by their hashes, so the lane of the largest also has its full share of the others.

## Wrong guesses

- That a gain from 11.9 to 0.3%, in 14 s beside compilers, would hold elsewhere.
- That the stretch had a cause of its own, such as a first compaction or a table that doubles. Any extra work does it.
- That admission's hold on excess work began it. It follows: after a second of such a backlog, a lane twice took it for a surge, and refused about 800 and 2,300 posts.
