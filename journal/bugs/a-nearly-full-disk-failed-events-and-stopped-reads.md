# A nearly full disk failed events and stopped reads

**Found by** a tester of the core, with one disk of three nearly full. Both came from [the one check for room](programs-grew-a-space-without-bound.md).

| It showed as | Cause | Fix |
|---|---|---|
| 40 of 100 accepted events failed with `limit_exceeded` | They read an index that could not grow, and the holder did not know whether the disk or the space's size was lacking. | The verdict says which. Such events wait, and reads get 429. The store also refuses such a failure unless the space is really full. |
| Every query of the space got 503 | The wave of events that had to wait stayed in flight, and reads wait for the next wave. | The wave gets a verdict, and its handlers rest outside any wave. `GET S/queue` says why. |
| A watch of such a value ended as if it had too many documents | The gateway took every `limit_exceeded` for that. | It passes the cause on. |

**Cost.** A new verdict, so until `finalize` reads still wait behind such a wave. A waiting program's first events run again every 2 s, and each try adds a small entry to the log.

**Tests.** `reads_and_deletions_go_on_while_events_wait_for_a_disk`, `events_wait_for_derived_values_that_lack_disk`.
