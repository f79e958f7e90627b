# Benchmarks that did not finish

**Found by** the runs for the manual's figures. Three stalled at the end of a stage, and `cold` did not finish its check in the 42 s that it was given.

**Not reproduced.** These ran to their ends on an unoptimized build with three nodes of both roles, beside other work, and every answer was right.

| Run | Seen |
|---|---|
| `cold --others 2 --doc-scale 0.02 --rate 500` | All 8,000 events of 4,000 programs were answered after 6.1 s. Other spaces' longest wait was 153 ms. |
| `hot --rate 800` | The longest wait was 70 ms. |
| `hot --doc-bytes 50000 --read-all --rate 300` | The longest wait was 97 ms. |

**Cause.** Still unknown for the three stalls, whose logs were not kept. The rates here were lower.
