# Naming tenants

**Problem.** A name's tenants were told apart by time: a token's `iat` against the deletion's. Each patch left a case. An unused token from a fast signer opened
the next tenant, a deletion under a fast clock locked fresh tokens out, a leader that doubted the time refused deletions, and the admin's late writes were not told
apart at all. [Two](bugs/a-deleted-tenants-token-opened-the-next.md) [entries](bugs/a-repeated-write-ran-again-for-the-next-tenant.md) had shown that no rule over
the same bytes could close them, and had turned down a claim because it would lock out every existing signer. That was the wrong guess: with a default of 0, it locks
out only those who use a name twice.

## The number

| Option | Verdict |
|---|---|
| A counter of deletions | It recurs after a restore, and the lost tenant's tokens then open another. |
| A random id | It has no default for the first tenant, and no order for a restore to go by. |
| **The deletion's seq** | Chosen. Seqs leap after every restore, and stay exact in JavaScript. |

A deletion no longer waits for the next whole second, and a signer that is ahead no longer costs a write. The admin's posts now need a check too, which would have
been a second look-up of the header for each. So a lane keeps the hashes of its names that have ever been deleted, and compares all other calls with 0. That also
spares users' calls the look-up that they had.

## How clients learn it

| Option | Verdict |
|---|---|
| Send 0, and take the number from the refusal | Costs no request. But if the first node is down, that attempt is open when the refusal comes, and may have been meant for tenant 0. So any first write to a reused name could fail. |
| Ask before each write | A job that runs across a deletion goes on into the next tenant. |
| **Ask once, before the first attempt, and keep it** | Chosen. One `GET` for each client and space, and none with a user's token. |

`tidewell dev` asks at each deploy, since a developer deletes a space to start afresh. The console asks at each click, since it writes only by event ids, which never recur.

## What the number does not replace

The plan was to remove all three of these.

- **`seen`.** An empty name already has its next tenant's number. A clean-up that runs twice, and whose second deletion is late, names the tenant who has moved in since.
- **The keys of deletions.** A repeat must get its first answer. Answering 200 to any former tenant's number would do that without rows, but a script that leaves the header out would then hear that data is gone which is not.
- **The digests of a former tenant's keys.** A new client that repeats a write under its old key learns the new number, and would run it a second time.

## Restores

`restore --space` keeps the live tenant. Taken literally, that fails in another cluster with the same secret: the name is tenant 0 there, so the backup's former
tenant 0 would open the restored data, which 0.3.0 prevented. The later of the two numbers stays. Within one history that is always the live one.
A whole restore undoes the deletions after its backup, so their tenants' tokens hold again, but [only for the backup's spaces](bugs/a-deleted-tenants-token-holds-after-a-whole-restore.md).

## Names that were deleted before

They stay tenant 0, and keep the time of their deletion and their records of early tokens. At first a token that was far ahead and had never been shown
was let pass, since its holder could always wait for its `iat`. But the upgrade then let in a former tenant's token that 0.3.0 refused, so it is refused and recorded as before.

## Checks

`lab/src/sim/tenants.rs` passes one name on under faults and jumping clocks, while single attempts of all its tenants keep coming. Its first version passed with
two deletions a seed, because it took a point in time for a duration. A floor on its counts showed that.

## Names that 0.3.0 deleted

A token's `iat` says when it was signed. Only a name that was last deleted by a version before 0.4.0 looks at it: that stays tenant 0, and refuses a token that lacks it, is older than the deletion, or came from a fast clock and was shown to the former tenant. It also refuses for good one that is ahead by more than a second and a hundredth of the time since the deletion. It cannot recognize a token from a fast clock that is first used after its `iat`.

## Deleting a name again

Deleting a former tenant again answers 200 while the name is empty. An empty name has its next tenant's number already, so a deletion can add
`?seen=SEQ`, with the `seq` of `GET S` or 0 if that shows `deleting`. It then gets 412 if the name was empty at that seq and has been written to since, and 200 if it has been
deleted since, and needs no header. The command and the npm package send it.

## Details that the manual leaves out

These held at `fccc41ce`, shortly before 0.6.0.

**Listing and deleting spaces: tenants**

A deleted name can be used again, by its next *tenant*. A tenant is a number: 0 at first, and then the `tenant` that the deletion and `GET S` give. [Giving up a shard](../docs/recovery.md#giving-a-shard-up) gives all its names a new one. Seqs go on rising, and no id recurs. A token, write or send acts only on its own tenant, however late it arrives.

| | Names its tenant with | For another it gets |
|---|---|---|
| A send to another space | The address, as in `acme@TENANT/inbox/add`. Plain `acme` is 0. | An `undeliverable` failure, which gives the present tenant's address |
| An entry of `acceptFrom` | `acme@TENANT` or `acme@TENANT/program`. Plain `acme` is 0. | An `undeliverable` failure, which can be retried once the entry is right |

A send keeps its tenant while it waits and when it is retried. So one that was committed before its target's deletion fails, even if it is delayed. To answer a sender, take its tenant from the event: with `const { space, tenant = 0 } = ctx.event.source`, send to `` `${space}@${tenant}/inbox/add` ``. A program needs no tenant for its own space, and a [right to send](../docs/confinement.md) names none.

`GET /v1/spaces?reused=true` lists the spaces whose tenant is not 0. Addresses name tenants only once the cluster is [finalized](../docs/upgrades.md#version-6).

**Tokens and rights: errors**

A poster sees whatever else a handler throws, and every user sees a rejection whole. Use `ctx.reject` to tell a user why. A watch goes by its connection's latest token.

**Tokens and rights: signing in your own server**

With `--cluster ID` it prints the key of that one cluster, whose id `tidewell status` shows. The cluster takes both keys, except that after [a whole restore](../docs/backups.md#restoring-a-cluster) new spaces take only this one.

| Claim | |
|---|---|
| `iat` | When it was signed. Always give it: a name that was deleted [before 0.4.0](../CHANGELOG.md#steps) needs it, as do new spaces in a cluster that 0.5.0 has restored. |
