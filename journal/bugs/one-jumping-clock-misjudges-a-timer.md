# One jumping clock misjudges a timer

**Open. Found by** 3 of 2,400 seeds of `tidewell-lab sim --timers`, at 661811da. Later changes may lead them elsewhere.

| Seed | How it showed |
|---|---|
| 175000036 | Two timers were set just before one store's clock jumped by hours and came back to 657 ms ahead. Another store crashed, and the first missed two suspends of 3 and 4 s. A cancel that was 2.5 s late counted. |
| 175000724 | A timer rang 1,009 ms early, where a second is allowed. |
| 175001332 | A timer rang although it was cancelled 1,057 ms before its time. |

**Cause.** Not traced, and no fix was tried. A related cause, a suspend during a dispute, was mended just before. That took the rate down from about 1 seed in 120.

**Test.** None yet.
