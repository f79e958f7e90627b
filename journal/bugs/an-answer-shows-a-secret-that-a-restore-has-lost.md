# An answer shows a secret that a restore has lost

**Open.** Found by the simulator, in 7 of 300 seeds. A request is pending in a snapshot or backup. Its secret is then replaced, and an attempt carries the new value. After the restore, the server quotes that attempt, and the program gets the value unredacted.

**Cause.** The restored store has never seen the value. Those that it knows to have been carried are hidden.

**Why no fix is possible.** Take two histories with the same snapshot and the same answer, which holds the text X. In one X was a lost value of the secret, and in the other it is ordinary text. The store cannot tell them apart, but has promised to hide X in the first and to deliver it in the second. Each way out gives up another promise:

| Option | What it breaks |
|---|---|
| Withhold the answer to every older request with a secret, once a new era begins | `replyTo` gets one of the server's answers. A loss of power begins an era too, so a payment that succeeded would end in an error though nothing was lost. |
| Fix a request's secrets at its commit | Each attempt carries the present value, which is how a waiting request survives a change of keys. |
| Withhold it only after a backup's restore, or a rollback that was noticed | The same, for every such request, though hardly any had its secret replaced. It also misses snapshots of one moment, which nothing notices. |
| Record each value before it is used, or a hash of it | Nothing, but it does not help: the record is made after the snapshot too, and lost with the value. |
| Send under a new `Idempotency-Key` after a restore | One key for each request. The server would act twice. |

**What failed.** The mildest of these was built: a failure left out the body if a new era had begun since its request. In one of the simulator's first ten seeds, that hid a refusal's text, which its checker demands. Replies still showed the value, so it was undone.

**The simulator.** Its server had been made to forget all earlier secrets at a restore. It now forgets only those of attempts after the first snapshot may have been taken, and quotes the others.

**Test.** `store/tests/shard/http.rs`: `known_issue_a_secret_that_was_set_after_a_snapshot_…`, which is expected to fail.

**Ended in 0.6.0,** by [one rule](../what-a-restore-forgets.md). Its tests have replaced those of the known issue.
