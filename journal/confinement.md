# Confining customers' programs

**Problem.** Every program could do everything in its space. In a trial, one customer's automation read a private issue, made a user an admin, and sent the
workspace's secret away.

## Where rights are checked

| Option | Verdict |
|---|---|
| Wrap `ctx` in the guest | It shares a heap with the code that it guards. |
| In the executor's view, behind `Host` | A handler's view also serves the values that it evaluates over its own writes, which are other programs' and have other rights. Effects do not pass it at all. |
| At the store, on a wave | Too late for queries and logs, and a wave does not say which run read what. |
| **In the sandbox's host calls** | Chosen. A run leaves its memory by a question, a write or an effect. Each has one function, which begins with `Job::permit`. Questions and effects are matched without a wildcard, so a new kind does not compile until it is judged. The executor only hands over `RunSpec::bounds`. |

One function, `Can::check`, is the judge everywhere. The store calls it for what a program gets without asking, and for what it does later:

- **Triggers and indexes** are checked by deploys and upgrades, and not at each change. So none is ever installed beyond its rights. A change that is queued or listed when
  the rights narrow, a gap too, finds its trigger gone and fails as `no_handler`, by a rule that was there already. The price is that such a narrowing needs a new source.
- **Delayed sends and requests** are checked again when they go. Otherwise a year of timers would keep a right alive. A secret URL can be checked only there.
  A request remembers that its program was confined, or removing the program would have freed it.
- **Sends without a delay** are not. They committed before the narrowing, and the target's space cannot see the sender's rights.

## Smaller choices

| Choice | Why not otherwise |
|---|---|
| `deploy:PREFIX` is a right apart in the gateway | As a prefix of `deploy`, it would have passed each check that asks for any `deploy`, among them those of secrets and of skipping triggers. |
| A confined program gets only the code of another's failure | `throw new Error(JSON.stringify(doc))` is common, and a stack shows another's source. |
| `send:PROGRAM/` leaves out streams that start with `_` | Those are where programs take their own replies and timers, and trust them. |
| Leaving `can` out keeps it, in `tidewell.json` too | `config` goes when it is left out there. For `can`, a stale checkout would then free a program. |
| Public addresses are filtered in the resolver, with connections of their own | A look-up ahead of the dial can get another answer, and a shared pool could hand over a connection that was never judged. The table is ours, as `is_global` is not stable. |
| `cpuMs` also bounds values evaluated over a handler's writes | That is a budget of its own, so a handler could have moved a second of work there. |

## Evidence

`lab/src/sim/confined.rs` widens and narrows a program under faults. A document says "secret" only between an acknowledged narrowing and the next widening, and the
program tries nine ways to read it, in handlers and queries, and follows it by triggers.
300 seeds pass, with 6,392 narrowings and 78,455 answers that name a missing right.

Its first version caught only three of six planted faults: an unchecked listing, an unchecked write, and a run that outlives a deploy. Now it catches the others too:

| Missed at first | Why |
|---|---|
| A change of `can` computes nothing again | Writing the secret made the value stale anyway. One value now has an input that never changes. |
| An index keeps the rows of its former prefix | Those rows held no secret. Its count is now checked. |
| The store takes a wave that has missed the narrowing | Another check hid it, as the program followed a derived value. In half of the seeds it now follows none. |

## Cost

A program without `can` pays a test of an `Option` for each call. The main job was not timed again. A query of 100,000 `ctx.get`, through the npm package, best of 15
in a test build on a busy machine, took 83 ms without `can`, 86 ms with one right, and 172 ms with the last of 256, since rights are searched in order.

## Whose events give way

Its triggers make no other's derived value too large, nor a commit that changes at most 4 MiB. That counts each document under a trigger before and after, so it covers any single write.
If such a commit's [events](../docs/limits.md#the-events-of-one-commit) do not fit, the confined programs with the most get none of theirs,
until the rest take at most three quarters of the room that free programs leave. Each is listed with one `limit_exceeded` failure, which cannot be retried.
A larger commit whose events do not fit is refused, and can be sent in parts.

## Details that the manual leaves out

These held at `fccc41ce`, shortly before 0.6.0.

**Customers' programs: rights**

- A prefix is plain text: `read:auto/7` also covers `auto/70`, so end it with a separator. A wider listing fails, and is not filtered.
- A deploy that would leave an `onChange`, index, schedule or hook outside the rights gets 403, so change the source in the same deploy.

**Customers' programs: changing them**

| | Over [HTTP](../docs/http-api.md), in `tidewell.json` and in `Admin.deploy` | With `deploy FILE` or `programs set NAME` |
|---|---|---|
| Limit each run to 1–1,000 ms of CPU, give or take a few | `"limits": { "cpuMs": 50 }`, or `{}` for the default | `--cpu-ms 50` |

What a deploy leaves out stays as it is. Removing a confined program takes all its rights away, and the next deploy of that name gets 400 unless it gives `can`. [Restoring a space](../docs/backups.md#restoring-one-space) never widens them. A restored cluster has the backup's rights, limits and pauses, so repeat any later change before you let clients in.

**Customers' programs: what programs still share**

Its triggers cannot fail another's derived value, or a commit that changes at most 4 MiB, counting old and new values. If the [events](../docs/limits.md#the-events-of-one-commit) do not fit, the confined programs with the most get theirs a little later: each once and in order, but their other events may come first. These still count as accepted at their commit, so a delayed send that they may cancel waits for them.

Its log lines never push out another program's last 100. Those that it pushes aside count towards the space's size, and without room for them its own are left out.

Writers give way to all confined programs' indexes, and to derived values that only such programs read or follow, for 100 ms a second at most. One that needs longer, or cannot keep up, stays behind until the writes to its inputs pause, and its readers wait. No write is slowed for such an index.

**Customers' programs: letting a customer deploy**

A token with `deploy:PREFIX` can set the `source` and `config` of existing confined programs whose names start so, or take them [back](../docs/usage.md#going-back) to a confined version, unless someone else has replaced that version's config. It can do nothing else, not even read them. Logs, failures and usage need `operate`, which shows the whole space, so pass a customer's on from your own server.
