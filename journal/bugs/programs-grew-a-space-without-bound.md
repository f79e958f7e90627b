# Programs grew a space without bound

**Found by** five testers, apart. One deploy of a program without rights filled every disk and ended the stores.

**Cause.** Each rule decided whether to ask for room. Derived values, indexes, replies, HTTP answers, ticks, deferred events and kept refusals did not. And what did ask refused too much: a pause, and runs that store nothing, so deletions under a trigger came back as failures.

**Fix.** `rules/room` judges each kind of growth by the space's size and the disk. An edit that names no kind is judged by what it wrote. What can wait where it is stored waits, but only for rows that the owner can delete, so no two spaces wait for each other. Bounces always arrive, or a stranger could fill the space that refuses it.

A wave with too much derived growth is refused. Its holder opens the space afresh, and treats whatever would grow as stuck. The store ends that lease once there is room. No message or row has changed.

**Considered.** Storing an error in such a value would tell triggers of a change that never happened, and nothing would compute it again after the limit was raised. Failing events on a nearly full disk would turn a passing fault into failures.

**Cost.** On a nearly full disk, accepted events run only until they have added their allowance, and then wait. Nothing bounds what a queue's runs write, so running them all would end the store. Near a limit, a wave reads each row that it replaces. Until `finalize`, [each new leader](each-new-leader-let-a-full-space-grow.md) grants the small allowances anew. A request that waits is written again every 10 s. An executor of 0.4.0 repeats a refused wave until there is room.

Confined programs have since got [a lower limit](a-confined-program-filled-its-space.md).

**Tests.** `full_space` of the API, and `room` of the shard.
