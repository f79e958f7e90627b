# A thousand machines through faults

No release has had a valid run on 1,000 machines. [The last](thousand-machines.md) was spoiled by an overload that came before the faults.
**This time 1,000 were refused, and 500 were the most to be had. Those formed, kept every promise and healed without an operator.** Three teams of them recovered slowly from the overload, which has been mended since.

## The question

This was written before any machine was started. **Does a cluster of 1,000 machines form, keep every promise, and heal?** Latency is not the question, so the load is light.

One machine holds about 200 nodes. It cannot show a control group that hears from 1,000 on one core, a feed that reads 3,000 shards, links between any two of 1,000, or a loss of power.

| Step | What must hold |
|---|---|
| Forming, in three zones | Every store gets copies, with no command but `cluster init`. |
| A release | No space goes back, and none runs the old one once the command has returned. |
| Kills and pauses, and then a tenth of all zones killed for 25 s | Only shards with two of the killed wait, and only until those are back. |
| A tenth is destroyed: the control group's leader, and 99 of one zone | No shard has two copies there, so all go on and regain three, with no operator. |
| All lose power | The destroyed are known to be down, so nothing waits for them. |
| An overload | The cluster refuses work, and is well again afterwards. |

Throughout, recorded clients keep every promise, and a change feed gives each commit once and in order.

## On one machine first

`ee0b5c1b` went through all of those steps as 204 processes, and on ten machines as a rehearsal. Neither showed a bug. A node took about 120 MB, which is why there were no more.

Later, 120 processes of `e8636056` went through what the large run leaves out, beside the counting clients and feeds that are described below. No answer was wrong.

| Step | Result |
|---|---|
| A whole zone is paused for 40 s | Only posts to the paused nodes themselves waited long. No copy was moved, and all were current 4 s after its return. |
| 17 stores of all zones are lost | 38 shards waited. `cluster recover` took 6 s, and 6 s later they had three copies. Removing the 17 at once took 1 s. |
| All are killed and lose their markers, and one stays away | The status named it. `cluster resume` took 4 s, and 19 s later all shards had three copies. |

## The 500

One run of `e8636056`, with one node on each virtual machine of one core, in three zones. Their network is a tunnel on that core, and their speeds differ by up to a factor of two.
440 of them also ran three kinds of clients. All records were kept outside the folder that loses its unsynced writes.

| Clients | Load | Checked |
|---|---|---|
| `fleet load --spaces 30 --doc-scale 0.02 --space-rate 50 --rate 10` | 5,000 events a second, in 14,960 spaces with 499,000 programs | All answers and final states, except for the load that lost its power, and for 53 generators after the overload |
| Its recorded clients, `--trial-rate 2` | 509,174 accepted posts | Every promise. After the loss of power they only read out their spaces. |
| Counting clients, written for this run, which never give up | 714,050 posts to 3,520 spaces of one release. Each sends an effect to another. | The nth post of a space answers n. Its effects arrive once and in order. No release goes back. |
| Five consumers of a feed of those spaces: one of all, and four of a quarter | 1.4 million changes, twice | Each space's counts come as 1, 2, 3 and end at the true one. There was no reset. |

**Nothing was wrong, and no node ended unless it was killed.** Times are in seconds.

| Step, and from when | What | Half | 90% | The last | Why the last were last |
|---|---|---|---|---|---|
| Forming, from the first start | Nodes ready | 7.4 | 9.9 | 14 | They had yet to join, or to get the current map. All had started within 2.7 s. |
| | Stores given their first copy | 19 | 25 | 26 | They wait for others. The first 24 shards spread and split in turns, up to 1,536. |
| | Nothing changes any more | | | 41 | Leaderships are shared out last. |
| A release, from the command, which took 4.2 | Spaces seen to run it | 3.9 | 5.8 | 7.4 | A client posts only every 3 to 5 s. The last post that got the old release was sent at 2.6. |
| 22 kills and 23 pauses in 50 s | The longest wait | | | 2.6 | A pause lasts 2 s. 246 events missed. |
| 48 of all zones killed for 25 s, from their start | The 151 counting spaces that waited | 3.7 | 4.8 | 7.0 | 63 shards had two copies among the killed. The other 290 that lacked one were repaired meanwhile. |
| The controller and then 49 of one zone destroyed within 9 s, from the first of the 49 | Found to be down | 8.2 | 9.0 | 10 | The destruction itself took 4.9. |
| | Repairs ordered, of 460 | 15 | 18 | 24 | A copy is replaced after 12 s of silence. Stores then take turns. |
| | Three copies again | 18 | 21 | 28 | The same. The longest wait of any client was 4.7, and 672 events missed. |
| All 450 lose power, from the first start | Nodes ready | 8.9 | 10 | 12 | The control group waits for every store, and shards for the control group. It led again at 4. |
| | Counting spaces answered | 9.5 | 11 | 12 | The same. Leaderships were shared out again at 39. |

The only limit that we can count is that of a repair: 12 s of silence after the last loss, or 17 s. So three copies came back within twice the limit. We know none for forming or for a restart.

| All machines' time, % | Computing | Kernel and tunnel's interrupts | Disk | Withheld | Idle |
|---|---|---|---|---|---|
| Forming | 2 | 3 | 0 | 1 | 94 |
| The light load | 11 | 19 | 1 | 2 | 67 |
| Repairing the loss | 12 | 22 | 1 | 2 | 63 |
| The overload | 25 | 45 | 0 | 22 | 6 |

So forming is nearly all waiting. Under the light load the control group's busiest machine was at 0.89 of the mean. A node had 337 links on average, since effects and forwarded requests go anywhere, and at most 459 MiB and 2,289 open files.
An event cost 39 writes to other nodes, counting all other traffic. The consumer of the whole feed was typically 0.8 s behind, and at most 33 s, while shards lacked their majority.

**Two faults were not planned.** In the second half the machines' network lost many of the links of four of them, for minutes. Up to 245 nodes then [went through a third](cut-links.md), and none was taken to be down.
And just after the loss of the tenth, one leader stepped down because too few machines told their time. It was not traced.

## The overload

The 450 were offered 200,000 events a second for 57 s. The generators that lasted completed 80,000, and no node was taken to be down, unlike in the last run. **But this load does not count:** 53 of the 440 gave a post up after two minutes, 51 of them on 429.

Of all machines, 33 were saturated in the next 40 s, and five in the 45 after that. Those belonged to three teams. They had no more shards than many others, and one refused 3,000 to 4,000 repeats a second.
The controller moved shards off them from 65 s on, and the last slow post was answered after 101 s.

That build still let [repeats go ahead of new posts](bugs/repeats-prolonged-an-overload.md). So the next question, written down before its machines were started, was whether the fix ends this. Neither ten machines nor 204 processes had shown it for long.
A hundred machines ran a new cluster of each build in turn, once, with 440 events a second each for 57 s. Every answer was right.

| | 500, `e8636056` | 100, `e8636056` | 100, `d9bf6f41` |
|---|---|---|---|
| Completed in the overload, a second | 80,000 | 26,000 | 29,400 |
| New posts that missed in the first 30 s after it, % | 7.5 | 4.8 | 1.3 |
| In the second | 2.7 | 6.1 | 0, within the limits |
| In the third | 1.2 | 5.3 | 0, within the limits |
| The longest wait of a repeated post, s | 142 | 102 | 77 |
| Generators that gave up | 53 | 0 | 0 |

The fixed build has not run on 500.

## Cost and method

The 500 took 176 core-hours, of which 43 went into starting, and the hundred 18. All clients and scripts had run on 204 processes and on ten machines, and none failed on the 500.
We had expected trouble from a feed that asks 1,536 shards from one core, and from a restart that waits for 450 stores. Neither gave any.

## Churn in the simulator

Three earlier hangs needed only age or size, and the simulator could show none, since its nodes had no addresses and its maps never grew. `sim --churn` replaces the only executor 80 times under new names.
After each twentieth a store moves, another is replaced, and all lose power, after which some stores have each other's addresses. A node reaches another only where its map or a seed has said, or if the two have met. Detours through a third node are left out.

| The old rule, put back | Of four seeds |
|---|---|
| [Only 32 executors are probed](bugs/stopped-executors-hid-the-running-one.md) | All fail, with executor 34 to 36. |
| [Seeds refer every newcomer](bugs/newcomers-were-referred-only-to-the-dead.md) | All fail, with executor 55 to 62. |
| [A relay's answer counts as the controller's](bugs/a-relays-answer-hid-a-lost-controller.md) | One fails, after a loss of power. |
| [Seeds pass no addresses on](bugs/moved-stores-waited-for-each-other.md) | None fails. The seeds are stores that keep their addresses, and that bug needed others. |
