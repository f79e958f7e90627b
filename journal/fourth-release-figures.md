# The fourth release's figures

[Another page](fifth-release-figures.md) has the method and the main figures of 0.4.0. These are the runs that it leaves out. Times are in ms unless noted, and every answer was right.

## Ten seconds flatter

0.3.0 and this version ran in turn, three times each, with one generator for both.

`tidewell` with a twentieth of the documents, on three nodes of both roles that share twelve cores, at commit `74f1c443`:

| Offered | Figure | 0.3.0 | Now | Target |
|---|---|---|---|---|
| 25,000/s | Post to commit, p50 in ms | 21, 20, 23 | 8.3, 8.2, 8.0 | |
| | Its p99 | 643, missed, 133 | 15, 14, 14 | 50 |
| | Its p99.9, and the longest | missed | 17, 17, 17; 25, 21, 22 | |
| | Post to effect, p99 | 488, missed, 209 | 29, 28, 26 | 100 |
| 40,000/s | Completed a second | 32,598, 30,254, 30,285 | 40,029, 39,977, 39,869 | |
| | Post to commit, p99 | missed | 123, 151, 77 | 50, **missed** |
| | KB between nodes for an event | 5.2, 5.3, 5.3 | 1.8, 1.7, 1.7 | 2 |
| | KB to disks | 20, 19, 20 | 10, 14, 11 | 8, **missed** |
| 60,000/s, which saturates both | Completed a second | 31,042, 29,814, 28,597 | 53,096, 59,641, 54,893 | |
| | Server µs an event | 370, 388, 402 | 220, 197, 214 | 0.42 times, **missed** |

```sh
tidewell-lab bench tidewell --doc-scale 0.05 --executors 0 --client shared --server-cores 0-11 --generator-cores 16-31 \
  --rate 25000,40000,60000 --duration 10s --warm-up 4s
```

That made 40,000/s look near. But over 100 s at that rate, commit `d67c1f73` had a p99 of 792, 615 and 611.

## Two late changes

`0585dc6b` let a backlog keep its thread, and gave [each busy lane a core](a-core-for-each-lane.md). It ran in turn with `fa4a3ee0`, which has neither, for 40 s at 35,000/s. The vCPUs waited under a second in each run.

| | p50 | p99 | Missed | µs an event |
|---|---|---|---|---|
| Neither | 22, 19, 19 | 251, 37, 35 | 0, 0, 0 | 254, 248, 246 |
| Both | 21, 25, 19 | 1,219, 1,423, 39 | 0, 3,358, 0 | 251, 260, 249 |

These runs do not tell the two changes apart. The release keeps only the first.

## Details

- With 40,000/s offered to 450 spaces on six cores, `0585dc6b` completed 34,592/s, and 31,714/s beside `backup --follow`, which shared those cores. Only its first point had ended in that time, so later points' cost is not shown in full.
- `tenant` at `68beef8f`: two further indexes took 8.2 s, and the first read after a deploy 8 ms. No watch ran for a write that did not concern it. A listing after a purge took 2.75 times as long.
- `--fault rolling` at `812a79a8`, with 8,000/s on six cores, had longest waits of 297, 107 and 181.

## The last comparison

[The table of p99s](latency.csv) has every stage, and `scripts/plot-latency` draws it. All lasted 10 s after 3 s of warm-up, but for 0.4.0's two minutes at 30,000/s.

- That version's first run missed 801,243 events while it used only 8.2 cores. The host is suspected, but the cause was not found. The late change above is not ruled out.
- Its short stages reopened the long run's folder, whereas the older versions had fresh ones. In the first round they wrote 19 to 58 KB to disks for an event, so compaction was probably still catching up. The saturated figures are therefore not like for like.
- In the second round, our limit of 130 s ended those stages during the one at 60,000/s, with no figure and no check. The first round's had taken 113 s. We could not tell a slow start from a hang. The third round had no time for them.
- 0.3.0 did not run for two minutes here, so there is no ratio of rates that held in turn.
