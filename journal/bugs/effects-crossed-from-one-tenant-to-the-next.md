# Effects crossed from one tenant to the next

Found by a tester of rights, and one who followed up the known issues.

- A send waited for a full space. That was deleted and its name used again, and the newcomer handled the send. So it went with delayed sends and retries.
- A shared program that admitted `acme` admitted that name's next tenant too, and saw the same `ctx.event.source`.

**Cause.** Effects named only spaces.

**Fix,** from version 5. A letter carries its sender's tenant unless that is 0, `acceptFrom` names it as `acme@TENANT`, and the event's source shows it.

A sender cannot know its target's tenant, so a deletion sends a *farewell* to each space that has delivered to it, or that its programs name. That space notes its seq and its last letter, and takes the farewell only once those letters have bounced. Its earlier timers and retries fail. A first delayed send, and a first letter that has to wait, leave a delivery mark, so that the target knows of them.

| Other option | Verdict |
|---|---|
| Compare a letter's time with the deletion's | Each letter grows, and wrong clocks let one through or bounce good ones. |
| Have `ctx.send` name the tenant | Every program that sends to a reused name would break. |
| Tell every space | A deletion would need every shard. |

**Cost.** A deletion takes up to a few seconds longer, and waits for a partner that is unavailable. Entries of `acceptFrom` for a reused name, or one whose shard was given up, must be rewritten.

**Timers from before `finalize`** are made known to their targets by the leader that raises the version, or restores their space (`so_does_one_from_before_version_5`).

What no farewell can stop [goes by dates](a-strangers-send-reached-the-next-tenant.md).

**Test.** `store/tests/shard/farewells.rs`, and `a_names_next_tenant_is_another_sender` in `cli/tests/api/tenants.rs`.
