# Copies over long round trips

## The problem

About one strained seed in 400 waited two minutes in vain for three caught-up copies. It looked like a snapshot that never
ended. The log showed steady progress instead, at one chunk of 4 KiB for each 85 ms, and two repairs in a row:

| Step | Took |
|---|---|
| A snapshot for a copy that had been cut off | 23 s |
| Its fetch of the log, until the group outran it | 26 s |
| A damaged copy's rehearsal, which sends no rows | 37 s |
| Its snapshot | Over 31 s, when time ran out |

The source was allowed 64 MiB/s and sent 48 KiB/s. With default settings the same cause holds a source 40 ms away to 6 MiB/s.

## Options

| Option | Verdict |
|---|---|
| Reading the next chunk ahead (*reasoned*) | Hides the read or the link, so at most twice as fast. |
| Several requests in flight (*reasoned*) | A chunk's start is known only from the one before, and the source reads one at a time. |
| Larger chunks always (*reasoned*) | Each holds up the other groups on a link and a thread, also where nothing is gained. |
| The source sends what its budget has earned since the last chunk (*reasoned*) | A receiver that spares its thread waits longer, and would get larger bursts for it. |
| The receiver doubles its request, up to eight chunks, while round trips are long | Chosen, for snapshots and fetches. |

A round trip counts as long if a quarter of the source's budget would have sent twice as much in it. So four transfers that share
a source do not grow by waiting for each other, and with default settings nothing changes below 32 ms.

In the scripted test, with links of up to 80 ms, a copy took 116 simulated seconds before and 15 afterwards.
