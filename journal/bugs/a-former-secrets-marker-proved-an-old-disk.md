# A former secret's marker proved an old disk

**Found by** [a review](../changing-the-secret.md#a-review), and shown on real processes by a tester. A store ran under a new secret without `--accept-secret-file`, and went back to the former one with a disk of that time. That disk passed for current, and writes were lost.

**Cause.** A marker was found by a name that came from the secret, so each secret had its own.

**Fix.** The marker has two more hard links, named after the cluster's id and the folder's path. A start that finds another marker under either erases both.

| Considered | Flaw |
|---|---|
| Name it after the cluster's id alone | 0.4.0 would not find it after a rollback, and would leave it stale. An empty folder names no cluster. |
| After the folder alone | A restored disk may be mounted elsewhere. |

**Cost.** The first start under another secret, without the former one, waits as after a reboot.

**Test.** `a_start_under_another_secret_leaves_no_stale_marker`.
