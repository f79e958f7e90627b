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

## Details that the manual leaves out

These held at `fccc41ce`, shortly before 0.6.0.

**HTTP API**

A node with `--tls-cert` and `--tls-key` serves only HTTPS, and needs a restart to read renewed files. The command trusts the system's certificates, or those in `SSL_CERT_FILE`.

**HTTP API: conventions**

- A client that ends its side of the connection gets its answer if that takes under 4 s.
- Names of spaces, programs and streams match `[A-Za-z0-9_][A-Za-z0-9_.-]{0,127}`. A document id is any UTF-8 text of 1 to 512 bytes.
- Percent-encode an id as `encodeURIComponent` does. For ids that you did not choose, use `S/doc?id={id}` in place of `S/docs/{id}`, since clients and proxies resolve `.` and `..` in a path, and a node refuses them with 400.
- Answers have `Cache-Control: no-store`.

**HTTP API: events**

| Request | Answer |
|---|---|
| `POST S/events` | Accepts [many events](../docs/bulk.md) in their order, all or none. |
| `POST S/failures/{id}/retry` | 202. The event keeps its id, and joins the back of its queue. An effect's outcome is then in its target's space. |

**HTTP API: documents**

| Request | Answer |
|---|---|
| `GET S/docs?mustExist=true` | The same, but a space that is deleted or has never been written gets 404. |
| `GET S/docs?snapshot=new` | The same, of documents only. Pass its `snapshot` to get further pages of the same state. Once that has [ended](../docs/limits.md#values-and-requests), or its store has restarted, it gets 404. |

A commit with `triggers: "skip"` fires no `onChange`, not even through a derived value. It needs the right `deploy` too. The space's other writers may have to wait for it, and keep their place after a 503 if they repeat under their keys.

**HTTP API: programs**

| Request | Effect |
|---|---|
| `PUT S/programs` `{ programs, dryRun }` | Deploys several in one commit, all or none, with 30 MiB of sources at most. Each has the fields above, with `ifVersion` in place of `If-Match`, and `source` or `sourceOf`, which names another of them. For many spaces, see [releases](../docs/releases.md). |
| `POST S/upgrade` `{ from, source }` | Moves every program whose code is `from` to the new source, in one commit. It gets 404 only if there is none. |
| `DELETE S/programs/{program}` | Removes it, with its derived values and delayed sends. Its queued events fail, and the next deploy under its name waits for that. |

**HTTP API: status**

`GET S` gives a space's state, `GET S/queue` what its work waits for, and `GET S/graph` what each derived value last read. For the cluster's, see [monitoring](../docs/monitoring.md).

**HTTP API: conditions**

Documents and programs take `If-Match` and `If-None-Match` with their version as the `ETag`. A write takes `If-Match: "VERSION"`, `If-Match: *` if its target must exist, or `If-None-Match: *` if it must not. Secrets take only `*`, and other writes no condition. Any other gets 400. If a condition does not hold, the write gets 412 and changes nothing.

**HTTP API: finding the leader**

A node passes a space's requests on to the node that leads the space, and names that one's URL in the header `Tidewell-Leader`. To save the hop, send the next requests there, if it is among the URLs that you were given. It is only a hint: any node still answers.

**HTTP API: errors and retries**

429, 503, a [full space's](../docs/limits.md#disk) 413 and a keyed write's 500, or its 401 for an invalid or expired token, are `retryable`, and carry `Retry-After`. Like a broken connection, they leave open whether the request took effect, or still will. So **send an `Idempotency-Key` with each write to a space, and repeat the request under it**, to any node. Without a key, a write takes effect at most once each time that you send it. Requests under `/v1/cluster` are safe to repeat without one.

Send a key with each change of releases, prefixes' secrets, feeds and issuers too, as the command and `Admin` do. The cluster remembers its last 1,000 such changes, and a repeat of one changes nothing. Without a key, a copy that has waited in a stalled node can undo a later change.

- A repeat gets the first answer if that was a success, a 412, or a 400, 403, 404 or 413 for the space's state that is not `retryable`. So use a new key once a missing space or program is there, and for a corrected request.
- **Only a refusal with `kept: true` shows that a write has not taken effect**, and never will. It is stored under the key. Any other, such as a refusal of the token, tells nothing of an earlier attempt, or of a copy that a proxy has sent. Mend its cause, and repeat the request under the same key.
- Keys and events' outcomes are kept for the nodes' `--retention`, 24 hours by default, even if a clock jumps. Prefer UUIDv7 keys: they cost less, and one that is too old, or dated further ahead than both a day and the retention, gets `key_expired`, where any other would run again. Raising the retention revives no expired key.

**HTTP API: injected faults**

For tests, nodes with `--allow-faults` let the admin delay or fail a space's loads of documents, or empty its cache, through `/v1/faults`.
