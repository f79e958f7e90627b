# A repeated write ran again for the next tenant

**Found by** a tester's checker, under cut links, while names were deleted and used again.

**How it showed.** A post with the admin's token ran, but its answer was lost. The space was deleted and the name given out again. A late attempt under the same key then ran for the next tenant, and sent its effect a second time.

**Cause.** A deletion erased the keys. Users' tokens end with it, but the admin's does not.

**Fix.** Erasure leaves each key's digest in its period. A repeat under a random UUID, as the SDK and the command send, gets 404. Other keys stay free, since the next tenant may well choose "order-17" again, and nothing tells that from a repeat.

**A late deletion.** An attempt that the former tenant never took leaves no digest, so it can still arrive late, as a first attempt. The worst case was a deletion whose sender gave up and used another key: it erased the next tenant. The command and the SDK now read the space's seq first and send it as `seen`, which the store already took from the node. That costs a deletion one more request.

A tester of that fix sent the late deletion while the name was empty, as a clean-up that runs twice does. No deletion had followed its `seen`, so it erased the next tenant. The header now keeps the last seq at which the space had no tenant, and a deletion that saw no later one gets 412. `a_deletion_that_saw_an_empty_space_spares_its_next_tenant` shows it, and was seen to fail without that refusal.

**What stays open, and why no fix is possible.** Take a request with the admin's token that was sent before the deletion and is held up, and the same bytes sent for the next tenant. The cluster sees the same in both histories, and must serve the second, as 0.2.0 documented. Only a sender that names the tenant parts them.

| Option | Verdict |
|---|---|
| Refuse a UUIDv7 key that is older than the deletion | It is just what a client with a slow clock sends to the next tenant. That client, or every one after a deletion under a fast clock, would be refused, and other keys not be covered. |
| The node reads the tenancy before it passes a request on | It adds a round trip to each write, and misses a request that is late on its way to the node. |
| The request names its tenancy | Sound, and that is what a user's token does. Writes can do so today, under such a token. To demand it of the admin would refuse every existing client. |

**Cost.** A deleted space keeps a small row for each key until the retention ends.

**Tests.** `a_deletion_of_the_command_that_first_arrives_late_…`, and the same in `sdk/test/admin.test.ts`; `a_write_that_is_repeated_under_a_random_key_does_not_run_again_for_the_next_tenant`; `known_issue_an_admins_request_that_first_arrives_after_a_deletion_reaches_the_next_tenant`.

**Since 0.4.0** [tokens and writes name their tenant](../tenants.md), which closes what stayed open here.
