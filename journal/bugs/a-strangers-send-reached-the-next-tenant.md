# A stranger's send reached the next tenant

**Found by** the developer of [the farewells](effects-crossed-from-one-tenant-to-the-next.md). Three kinds of send still reached a name's next tenant: a space's first to a program that admits `"*"`, if a fault held it up for a whole deletion; all those for a shard that was given up; and a timer from before `finalize` that no leader had made known.

**Cause.** The target knew nothing of the sender, so no message ordered the send and the deletion.

**Fix,** from version 5. Clocks order them. A letter for another space carries the latest time at which it can have been committed, and a timer's carries that of its event. A timer from before version 5 counts as older than all. A name keeps the earliest time at which its deletion can have ended. A letter bounces if it is a second older than that, which is how far two right clocks may differ. So no sound letter bounces.

A deletion that finds `"*"` lasts 2 s, so all that was committed before it is old enough. A shard that is given up notes a time 2 s after its start, which the command waits for.

If a name's time turns out to lie in the future, the clocks were ahead, and it is dropped. A retry has no date, so an operator can pass on a letter that wrong clocks have bounced.

| Other option | What it breaks |
|---|---|
| Commit a first send only once its target knows the sender | A run would wait for another shard, and so would its program's later events. |
| Have a deletion tell every shard | It would need them all, and so would giving up a shard beside another that is lost. |
| Let senders go by the tenant in their map | It helps only a giving up, and fails the sound timers of a restored cluster. |

**Cost.** Nine bytes for each letter, a longer row for each timer to another space, and those 2 s.

**What failed.** The 2 s first went by the wall clock alone. That stands still in users' tests, so such a deletion never ended there, as the npm package's tests showed. The monotonic clock now ends the wait too.

**What stays.** These three kinds need most clocks to be right, as timers do, and [no doubt at the sender](a-doubt-let-a-strangers-send-through.md). A timer whose target was deleted before `finalize` still fires: 0.4.0 stored neither the time of a deletion nor when a timer without a key was set, so both orders leave the same rows.

**Tests.** In `store/tests/shard/farewells.rs`: `a_strangers_first_sends_…` and the three after it, and `known_issue_a_timer_whose_target_was_deleted_before_version_5_…`.

**Ended in 0.6.0,** by [one rule](../addresses-name-tenants.md). Its tests have replaced those of the known issue.
