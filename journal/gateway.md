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

## Where a post's time goes in a cluster

Alone, a post costs 15 µs. In a cluster the socket threads took 57 µs of each `counter` event, so they were profiled
with whole stacks: 996 samples, at 12,000 events a second with `--scale 0.05`, on shared cores.

| Part | Share of the socket threads |
|---|---|
| The kernel's write of the reply. Over half of it is the client's side of the loopback. | 21% |
| hyper, with the kernel's read of the request | 16% |
| Our own: route, token, JSON, the call, the reply | 18% |
| Links between nodes: TLS, system calls, decoding | 32% |
| Sleeping and waking | 6% |

The suspects were tokens, JSON, timers and allocations. Checking the payload takes 1.8%, making the reply 1.6%, and
tokens, timers and metrics under 1% each. Nothing of ours is above 2% but starting the call, at 4.4%.

In `tidewell` much of the threads' time does not grow with the load. They took 142 µs an event at 15,000 a second and
100 at 25,000, which makes 37 µs for each further event. The rest is paid for waking and for writes to peers.

One change was made: a part of a path without a `%` is not decoded. It is too small to measure. These were only
reasoned about, with their ceilings from the profile:

| Option | At most | Why not |
|---|---|---|
| Free the request's head before waiting | 2% | A post would need a path of its own past routing and CORS. |
| `send` in place of `writev` | 2% | hyper would copy large replies into a buffer that it keeps, or we would wrap every socket. |
| `half_close`, so that hyper allocates no new read buffer for each request | 2% | A client that leaves during an hour's wait would not be noticed. |
| Sleep half a millisecond before polling | 10% | An event passes through these threads a dozen times, and at the peak they seldom sleep. |

## What we assumed of tokio-websockets and hyper

Held against the sources of tokio-websockets 0.13.3 and of the HTTP/1 server in hyper 1.13.1.

| We assumed | The source | Now |
|---|---|---|
| A message over the limit closes with 1009. | Only a single frame does. One in pieces is just an error, and our close then said 1000, "normal". | We send 1009 ourselves. |
| Every byte read belongs to a message, whose end frees its charge. | Pings and pongs end none. Clients that only watch and ping would in time have used up the memory for bodies. | A control frame gives its own bytes back. |
| A message's memory is freed with it. | If it is dropped before the next read, the read buffer takes it over for good. Forty idle connections that had each sent one bad 8 MiB message held 367 MiB. | It is kept until after that read: 18 MiB. |

The first two have tests. In hyper nothing differed: the timeout for a head also runs while a connection is idle, the
buffer's limit bounds the head, and a client that leaves drops its request, unless it has sent further bytes already.

That last rule also hit clients that only end their own side, as `nc -N` does: of 20 such writes none was answered, and 19 were
stored. hyper's `half_close` would answer them, but would never notice a client that leaves an hour's wait. Now a wrapper hides the
end of the input from hyper until the answer is written, for at most 4 s. So the request of a client that has left runs on for
that long, unless its connection was reset. A watch still ends at once. With 15 s, a test found that webhooks whose senders had left still held their room.

## Two tests that failed now and then

- **A name that was not there.** A watch's test failed in 2 of 48 runs, because a space's status gave its executor as
  `node:f8a1…`. The leader had leased the space to an executor that the asked node's map did not have yet. The ports and
  the lease had been suspected. The node now asks the control group for a name that it lacks, and 60 of 60 runs passed.
- **A second fault that nobody meant.** Putting proxies between the nodes restarts them all, and five tests went on at
  once. If one then paused a store before another had caught up, the shard stopped, as [it must](recovery.md). They now
  wait until the cluster is whole.

The first one's logs also showed two changes of leader in a new cluster's first second. The planner had taken a store
that had not yet reported its groups for idle.
