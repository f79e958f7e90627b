# Three ways around confinement, and two shared limits

**Found by** a model that had not written it, by reading and then on real processes. Each of the three needs a step by the operator, and in each a decision outlived what it rested on.

| What happened | Cause | Fix |
|---|---|---|
| A send bounced, its right was taken away, and a retry of the failures delivered it. | Retried requests pass the check of each attempt, but a retried send went straight into the outbox. | The retry gets 403 and the failure stays. A removed sender's can still be retried, as its row does not say whether it was confined. |
| A confined program got the message and stack that another had thrown. | The reply came while it was removed, which counted as not confined. A retry gave that to the new program of the name. | Only a program that exists and is free gets the details. A flag in each send would have spared free programs that are removed, at the price of a byte in every stored event. |
| `tidewell deploy` kept wide rights against a project that narrowed them. | A deploy between, with no `can`, kept the rights but dropped their hash from the annotation. They then passed for the space's own. | The hash stays with the value. `--reset` reads nothing, so after it a bound that was left out does count as the space's own, and the command says so. |

The command also answered a run's `forbidden` with advice on tokens, in place of the stack.

**Open.** A confined program can still hinder its space, though it sees and changes nothing more.

- With no rights at all, 110,000 sends to itself get every post refused. In a trial with 216,000, a pause let posts in again after 1.8 s. A cure needs a count of pending events for each program.
- With `read:issues/`, 37 triggers on ever longer prefixes of one id make an update of that 500 KB document pass the 32 MiB of events, also while it is paused.
  Forbidding nested prefixes would leave the same to 37 programs.

**What held.** Index rows asked for as documents, other programs' errors, logs and timers' keys, values over a handler's own writes, redirects, URLs that hide their host, retried requests,
and watched queries. So did derived values and a versioned index after a narrowing, also with no executor running and all stores killed, and through an upgrade and both kinds of restore.

**Tests.** `crates/cli/tests/api/confinement_edges.rs`.
