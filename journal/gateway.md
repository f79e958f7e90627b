# The gateway: the cost of a post, and what rights reveal

## The cost of a post

At 35,000 events a second on nine cores, an event has about 250 µs for everything. HTTP was given 15 µs of user CPU.

Only one design was built, since it met the budget at once:

- hyper without a framework. A route is a match on the path's parts, which stay borrowed from the request.
- A token's signature is checked once and its claims are cached, bounded by bytes. Its times are checked on every request.
- A payload is validated and compacted in place of being parsed into a tree.
- Each thread has its own lane of pending calls, so a request contends only with replies. A lane's timer runs only while it has calls, so an idle gateway does not wake.
- The other routes' futures are boxed, so that a post's stays small.

Measured with wrk (128 connections, three runs of 4 s) against the release build on two tokio threads, with a throw-away backend that answered every post from a third thread. The request had a 100 B payload, a key, a user's token and `?wait=5`. The machine, a 32-core VM, was shared.

| Run | Posts/s | User CPU a post | System CPU a post |
|---|---|---|---|
| 1 | 148,000 | 6.9 µs | 8.0 µs |
| 2 | 153,000 | 7.6 µs | 7.4 µs |
| 3 | 134,000 | 8.5 µs | 8.0 µs |

The kernel's read and write cost as much as all of our code, so the next gain is in carrying several posts in one read, not in tuning this path. What each of the five choices saves by itself was not measured.

## Waiting for an outcome

A call that the store holds for a client's whole wait cannot be told from one sent to a dead leader. So a wait is a post held for at most 500 ms, followed by questions about the event that are held for 2 s ([at first 500 ms too](failover.md#more-work-when-behind)). Most events finish within the first. Once the event is known to be accepted, the worst answer is 202, never 503.

Reasoned about and not built: inventing an idempotency key for a post that has none, so that the node could always resend it. It would store a key row for each such event and show handlers a key that the poster never gave, and the client's own retry would still be unsafe.

## What rights reveal

These were settled by reasoning.

| Question | Choice | Why not the other |
|---|---|---|
| A list wider than the token's prefix | Refuse | A filtered list looks complete, and its cursor would name hidden ids. |
| `expect` on a document outside the token's rights | Refuse | Success or 412 tells whether it exists, and its version. |
| Another user's event | 404 | Ids are consecutive, so a 403 would tell which seqs are events. |
| `read:` with an empty prefix | Invalid token | An empty variable in a signer's template would grant the whole space. |
| Rights in a token | An array, or a string with commas | With the string alone, a user named `x,deploy` in a prefix would gain a right. |
| The signing key | Derived from the cluster's secret | An application's server would otherwise hold what lets a node join. |
