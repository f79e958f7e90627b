# Checking the whole of 0.4.0

The [checker](checker.md) grew with the code, and may share its blind spots. So a model that had written none of the product listed the manual's promises anew,
and held them against records of what clients sent and got. The recorders are throw-away Node scripts, which are not in the repository and share no code with the checker.
Those for a change of secret, an upgrade, continuous backups and deferred events were new. The others came from earlier reviews, and got new seeds.

Each starts real processes on one machine: three nodes of both roles, or three stores and two executors. Under load it kills and pauses them, cuts their links,
and brings them back with old or empty disks. A seed fixes only the order of the faults.

## Promises and runs

These are all the runs on the final code, `717ea402`, in a release build. **None lost data or gave a wrong answer.** A cell has the checks made, and the rounds of faults.

| Promises | Both roles | Apart |
|---|---|---|
| An event commits once and in order, on loaded data as new as its acceptance. A failed load shows. Effects, replies, timers and triggers come once, and only from committed runs. Reads, queries and watches show one serial order. Tenants stay apart. A backup is one state. All work drains. | 818,138; 42 | 807,548; 36 |
| Each tick and webhook is one event, and a bad signature stores nothing. Usage is never too high, and exact without faults. A confined program stays within its rights. Keys outlast leaders. The npm client's calls run once. | 255,778; 26 | 262,879; 22 |
| A live query is right at its seq and for its user, never goes back, and gets the last state. No run commits under rights that were taken away. | 37,360; 6 | 35,342; 8 |
| A confined program's deferred events come once and in order, also after a restore. | 2,730; 6 | 2,301; 6 |
| The first row, through a **change of secret** with a fault after each restart. A token holds just when the manual says. Programs' secrets last, even in idle spaces and when a disk from before comes back. | 133,528; 9 | 121,730; 13 |
| The first row, through a **rolling upgrade**, with one node going back, and a fault during `finalize`. That is refused while a node has the earlier release. | 87,077; 9 | 96,472; 11 |
| The first row, while stores join and retire under a **continuous backup**. | 69,202; 7 | 77,627; 7 |
| Followed derived values match a model, through imports, deploys and failed loads. | 1,638 requests | 1,818 requests |
| `cluster recover` and `cluster resume` lose only what they may. | 12,768 events | Not run |

In the three rows with bold words, `backup --follow` tried for a point each second, and was itself killed and paused, except in the upgrade. Of 182 points, 18 were restored into new clusters: in each run the one after the longest gap,
a random one and the last. Each space had to be a prefix of its recorded history, with all that was acknowledged before the previous point and nothing sent after this one. Each effect had to apply once, and none without its sender.
Four runs also restored one space to a moment, and compared the last point with the final state.

For deferred events, a program had 37 triggers on a document of 500 KB, and each fault came within about 100 ms of such a commit. The events of 43 commits were deferred.

Usage was 2 to 14% low after crashes, as the manual allows. All recorders but those of the first and the last two rows also doctored their records afterwards, and had to notice. Three times a record had nothing of the kind to doctor.

Before the final code there were 47 runs on three earlier builds. Every failure among them is below.

## What failed

| Seen | Cause | Done |
|---|---|---|
| `backup --follow` exited | It [started while all nodes were down](bugs/a-follower-that-started-in-an-outage-gave-up.md). | Fixed, by the same model, with a test. |
| Nine retried runs drew other random numbers, in two records | All kept their ids, and overlapped the first round of restarts in a change of secret. The manual names this exception, and the older judge did not know it. | The judge now counts just those apart. The final code had six. |
| A doctored record passed | It was doctored in one space, which had no refused delayed send to change. | Every space is tried. In the same record, the change is then caught. |
| Two runs of the upgrade crashed | The stand-in for the next release had not been built. | Built. |

## Stalls

The machine was shared, with up to 700 runnable threads on 32 cores. With eight clusters on six of those cores, commits stopped for up to 13 s after faults that otherwise cost one or two, and in an early trial beside a compiler for 43 s.
All links between nodes pass through the recorder's one thread, which was seen to stand still for up to 3 s at a time. That is the likely cause, but the stalls were not traced one by one.
With two clusters on those cores, through 61 rounds on the final code, commits stopped for 4 s or more only when most copies were stopped, cut off or damaged at once.

## Not checked here

- Wrong clocks, time zones, full disks, lost unsynced pages, large fleets, and more than a few hundred requests a second for long.
- S3, `--keep`, points 20 s apart, and a follower that stays away until its changes are gone.
- A real next release. The stand-in is a development build of the same code with one more version, and has no command, so no point was taken after `finalize`.
- That open connections end when their secret is withdrawn, other than by the restart itself; webhook repeats after days; `cpuMs`.
