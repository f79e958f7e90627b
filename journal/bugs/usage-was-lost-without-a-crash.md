# Usage was lost, or late, without a crash

**Found by** the simulator, with `--usage` at commit `95055c20`.

| Seed | Cause | Fix | Test |
|---|---|---|---|
| 64000224: 3 of 968 runs were lost | A header kept the accounts of three leases, and a report came four leases late. | It also keeps all that ended in the last two minutes of the age clock. A holder gives up after one. | `a_report_counts_however_many_leases_late_…` |
| 64000268: 5 of 487 were not there after 15 s | The holder's timeouts ran at 70%, so its 13 s took 18.5. | After 9 s it asks the wall clock how long is left. | `usage_is_reported_after_13_seconds_…` |
| None: found by reading | An account kept two numbers, so a report that two later ones had overtaken passed for a repeat. | It keeps eight, which covers the minute for which a holder repeats one. A [stopping node](a-stopping-nodes-reports-outdated-each-other.md) could exceed that. | `a_report_counts_though_all_…` |

**Cost.** A lease that stays has one account, as before. A space wakes once more for each report, which on the main job is once in 50 events.
An account takes 30 to 45 bytes, so a lease that moves each second makes that row 4 KB.

**Considered.** A row for each account needs a sweep of its own, and rules for deletions and restores. Reporting after 10 s in every case would write a fifth more rows.
