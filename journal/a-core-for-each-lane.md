# A core for each busy lane

## The problem

At `68beef8f`, three nodes on twelve quiet cores had a p99 of about 45 ms in a typical second at 40,000 events a second, and 94 over two minutes. At 35,000, four
seconds in a row had 140 to 300 ms, and the rest 35.

## Method

Half the size: three nodes of two lanes on six vCPUs, with `tidewell --scale 0.5 --doc-scale 0.02`, shared connections and no LTO. Compilers overloaded the VM, and got
into the gaps on those cores too. A throw-away build logged each round, tick, commit, wait for admission and slow wave. It drew another setting every 2 s, so the machine's drift cancels.
Each setting got 12 to 18 s of a run, and a backlog carries over into the next one's time. So only large differences count. Every answer was right.

## The cause

- **The tail is one lane's.** Of the events that waited over 100 ms between acceptance and wave, 43% were of the most popular space, and two thirds of five spaces. 82 calls waited so long for admission, against 47,000 such events.
- **That lane needed 58% of a core, and got half.** The others needed 38 to 47%. In the stretch that we traced, it lost its core for 3 ms in nearly every round, for 300 ms.
  Small spaces go first, so the large ones bore the whole backlog.
- **The bad seconds are those of write-back.** The three copies fill their buffers together, and write them within a second of each other, although the end of a buffer is drawn by chance.
  That adds 0.7 cores of six, for two seconds in five. Our reading is that Linux then no longer finds an idle core for a lane that wakes, and puts it beside another.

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
| A period of 10 ms | 7% more CPU time in the threads that an event passes. |
| Lanes with a cadence of their own, and four ticks in its period | 14% more. |
| Longer rounds, in which visits go on after a slow one | 78% of visits ran at once in place of 36, at the same CPU time, and events waited longer. |

## Wrong guesses

- That the stretch had a cause of its own, such as a first compaction or a table that doubles. Any extra work does it.
- That admission's hold on excess work began it. It follows: after a second of such a backlog, a lane twice took it for a surge, and refused about 800 and 2,300 posts.
