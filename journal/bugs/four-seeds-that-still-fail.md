# Four seeds that still fail

All are of `tidewell-lab sim` at commit `95055c20`. A later commit may run them differently. None is fixed, and none has a test of its own.

| Seed | Failure | What is known |
|---|---|---|
| `--wrong-clocks` 64000033 | A send that was delayed by 968 ms left, though it was cancelled after 148. | Its event was accepted while the leader's clock was 2.5 s behind, for 58 ms. That leader crashed before the due time, and its successor's clock was wrong too. Not traced further. |
| `--usage` 64000224 | 3 of 968 runs were not counted, without a crash. | A header keeps the accounts of three leases, and a report that came four leases late was dropped. |
| `--usage` 64000268 | 5 of 487 runs were not counted after 15 s. | No report was dropped. One store reported every 16 to 18.5 s, which would fit a slow clock. |
| 63003239 | One store was not ready after 120 s. | A write failed just after the last healing, and the log shows no restart. So it may be the simulator's fault. |
