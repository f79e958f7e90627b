# Releases

A loop that deployed to 2,000 spaces took 83 s, a bad program left half a release, new spaces got nothing, and each space stored 2.5 MiB of the same code.
The aim was ten programs in 9,000 spaces within 10 s, under 25,000 events a second that stay within the limits. Options marked *reasoned* were not built.

## Pushed to each space, or taken up when it is next used

Both start from a record in the [settings](settings.md), and both make one commit in each space. Commit 08640dea has the second, without its counts and refusals.

`bench tidewell --fault release` ran on three nodes of three cores, with 9,000 spaces and small documents, at 6,000 events a second. Other work shared the machine.

| Run | p99 before | All spaces moved in | p99 in the release | p99 in the rollback |
|---|---|---|---|---|
| Pushed | 36 ms | 4.9 and 4.7 s | **604 ms** | 38 ms |
| Pushed | 30 ms | 4.0 and 4.0 s | 36 ms | 39 ms |
| Taken up | 25 ms | not within 13 s | 42 ms | **111 ms** |
| Pushed, at 12,000 a second | **179 ms** | 8.1 and 9.3 s | **931 ms** | **846 ms** |

A third of that, on one node of two cores, was calmer. In three runs of each, in turn, the p99 was 20 to 28 ms before. It was 26 to 34 ms while pushing, which took 3.2 to 4.6 s, and 28 to 41 ms while taking up.

The figures do not decide it, so the promises did. A space that nobody calls never takes a release up. Its schedules do not start, its indexes are built only when a user waits for them, and its refusal shows weeks later.
Nobody can say that a rollout has ended, or forget old code. And the moves come at the pace of the load, where no lane can put them off. **Pushing** stayed, and only a new space takes its release with its first call.

Each lane moves its spaces in its [spare time](surges-and-timers.md), and counts a move as 0.5 ms. However busy it is, that is 160 a second, so six such lanes just meet the aim.
The least work is ten rows and a header for each space. The time goes to the pace, and a second of it is a head start in which executors fetch and compile the new code.

**Not shown:** the aim's rate. At half of it this machine missed the limits before any release, and a rollout made that worse, with 1,865 refusals. The 604 ms were one stall of a second near the rollout's end, whose cause was not found.

## Where the code lies

| Option | Verdict |
|---|---|
| In each space (*reasoned*) | 22 GiB for 9,000 spaces with zod, three times over, with each release. |
| In each shard (*reasoned*) | Needs no other shard. But splits, backups and giving a shard up would each need rules for rows that belong to no space. |
| In the control group (*reasoned*) | Its state goes to every node, and is in no backup. |
| **In one space, `.releases`** | Chosen. Copies, scrubs, splits and backups needed no change. An executor that lacks code waits for that one shard, so each fetches it as soon as it hears of a release. |

## Smaller choices

| Question | Choice |
|---|---|
| A space's own config | Its keys are stored apart. A merge of old, new and present loses a key for good once a release happens to have the same value. |
| Prefixes that overlap | The longest counts. To refuse them would rule out a region that runs ahead. |
| A space that cannot take a release | It keeps its whole earlier one, and is named. To stop the rollout would let one tenant hold up all. |
| A full disk or space | A move stores no code, so it needs no room. The release that fills a space must be possible to leave. |
| Webhooks | They begin no space, or strangers could make any number. |

## What checks it

Programs report their version as code, config, derived values and indexes show it, while an operator releases, tries and rolls back. The checker demands one version in each run, and only moves forwards through the operator's wishes.
Sixty simulated seeds had 491 rollouts and 25,913 such runs, and 45 s of `chaos` had 27 and 1,570. Neither found a fault of the product.

These were wrong at first:

- "Safe to repeat" was taken to need no key. But a late copy of a release's request undid the rollback after it.
- A release that was given again changed nothing, so a tester's hotfix outlived a rollback. It now gets a new id each time, and a space whose programs are right writes only that.
- A release replaced a customer's program of the same name, and its rollback then removed that. The space now refuses it.
- A restore did not notice secrets of prefixes that it could not open, and `--percent NaN` meant all spaces.

## Details that the manual leaves out

These held at `fccc41ce`, shortly before 0.6.0.

**Releases**

A **release** is a [project's](../docs/cli.md#projects) programs, under a number, for every space whose name has a prefix. Only the admin token has a right to releases.

**Releases: what a rollout does**

- The cluster does the work. The command only waits for it, and the rollout goes on through any crash once the release is in force. Repeating the command makes no second release, but undoes what single spaces have done to its programs since.
- A new space has the release before its first post to one of those programs, write, query, read or watch of a derived value, or accepted send. Each of these begins the space, and a webhook does not. The next tenant of a deleted name is a new space.
- The code is stored once for the cluster. A space stores only each program's name, config and declarations.

`--dry-run` names the pending events, timers and replies that would be left without a handler, and the spaces that would refuse the release. `rollback` takes it too. It does not look at sends to other spaces.

**Releases: a space's own settings**

| A space that was given its own | Gets from each release |
|---|---|
| `config` | The release's config, with the space's top-level keys laid over it. Each config that you give replaces the space's own keys, and `{}` takes them away. Unless both are objects, the space's counts alone. |
| Source for one of the release's programs | The release's code again. Until then it counts as having its last release. |

A `can` or `limits` that the project leaves out stays as the release in force has it. A rollback gives exactly those of its release.

A space **refuses** a release whose code needs more than the space's own `can`, that would pass one of its [limits](../docs/limits.md), or that would replace a program of the space's own. Only a space's first release takes over programs of the same names. A space that refuses keeps its whole earlier release. The command names it and fails, and the cluster tries again every 5 s. A full disk refuses a new release, but no rollback. A full space takes both.

**Releases: counts**

`tidewell releases --prefix` and the [console](../docs/console.md) list the last 100 releases, and any older one that a space still has. A release's failures are those that its spaces have got since they took it and still have, with their derived values and indexes that hold an error. After a rollback they count for no release, so find them with `tidewell spaces --failing`, and [retry them](../docs/bulk.md#retrying-or-dismissing-all-failures) in each space. `tidewell releases` lists the prefixes. With `--prefix` and `--end`, no release is in force there any more, and the spaces keep their programs.

**Releases: prefixes and secrets**

A prefix is plain text, so end it with a separator. `''` means all spaces. Where prefixes overlap, the longest that has a release for the space counts.

**Releases: backups and lost shards**

A whole [backup](../docs/backups.md) has all releases and secrets of prefixes. A space that is restored alone gets its own settings from the backup, and then takes the release that is in force for it. Where none is, it keeps the backup's programs.

One shard keeps the code of all releases. While that shard has no leader, an executor waits for code that it has not yet loaded. If you give the shard up, such events fail with `load_failed`, and the list of releases is lost: deploy the project again.

**Releases: over HTTP and in a server**

Send an `Idempotency-Key` with each change, so that [a late copy](../docs/http-api.md#errors-and-retries) undoes no later one.

| Request | In [`Admin`](../docs/sdk.md#on-a-server) | Effect |
|---|---|---|
| `POST /v1/releases` `{ prefix, programs, percent, dryRun }` | `release`, `previewRelease` | Puts a release in force, and does not wait for the spaces. |
| `POST /v1/releases/rollback` `{ prefix, to, dryRun }` | `rollback`, `previewRelease` | The same for an earlier one. |
| `DELETE /v1/releases?prefix=` | `endReleases` | Puts none in force. |
| `GET /v1/prefixes` | `prefixes` | What is in force under each prefix. |
| `PUT` or `DELETE /v1/secrets/{name}?prefix=` | `setPrefixSecret`, `deletePrefixSecret` | Sets or deletes a prefix's secret. |
