# The transport between nodes

## The problem

Most messages are a few hundred bytes, and every event causes several. The port must be safe to expose
without anyone running a certificate authority. A node may have 2,000 peers, nearly all idle. And after a
partition, TCP's backoff can keep a healed link silent for about as long as the partition lasted.

## Decisions

Only the chosen options were built. The others were reasoned about.

**One key, from the secret.** Each node derives the same Ed25519 key and presents it as a raw public key in
TLS 1.3; both sides demand a signature by it. Self-signed certificates would add X.509 parsing before
authentication, and validity dates. Noise with a shared key would be smaller, but rustls is far more
scrutinised. The price: any holder of the secret can claim any node's id, and an outsider can see the public
key and test guesses, so secrets under 16 bytes are refused. The ring provider has no post-quantum key exchange.

**Batch by idleness.** `send` appends to the peer's buffer under a lock, and wakes the writer only if the
buffer was empty. The writer takes all that is there. Batches so grow with load, and a lone message waits
for nothing.

**Answers instead of heartbeats.** A node that receives messages writes something back within 300 ms, and a
node that wrote and hears nothing for a second resets the connection. Heartbeats would cost CPU for each idle
peer. `TCP_USER_TIMEOUT` is Linux's alone, and sees nothing behind a proxy or from a frozen process. Silence
is counted in ticks, not read from a clock, so a node that was paused does not blame its peers. Connecting
starts afresh every two seconds, which keeps SYNs about a second apart.

At first a reply had to be answered too. Most connections of a large cluster carry one call at a time, so each cost an
empty frame and its ACK. An answer is now marked as one, and needs none. On 100 machines, an executor's writes to
other machines' stores fell from 22 to 13 a second at the same load.

**Evict handshakes, do not refuse them.** With a plain cap, an outsider who holds 256 sockets locks every
member out. At the cap, the address with the most pending handshakes loses its oldest.

**Let both connections live.** When two nodes dial each other at once, each writes on the one it saw first
and reads both. Choosing one by id would mean switching in mid-stream, which reorders or loses messages.

## Figures

`cargo run --release -p tidewell-net --example transport_bench`, one run on a busy AMD EPYC VM. Both ends
share a thread, so CPU covers sending, TLS both ways, the kernel and receiving.

| Messages of 200 B in each write | 1 | 10 | 100 | 1,000 |
|---|---|---|---|---|
| CPU a message | 9.9 µs | 1.0 µs | 0.24 µs | 0.17 µs |

A write costs about 10 µs almost whatever it carries, so the number of writes is what to watch.

2,000 idle connections took 9 KiB an end, not counting the kernel's, and 0.4 ms of CPU in five seconds.
Connecting took 1.7 ms for both ends together.

In a throw-away trial, two nodes in a network namespace had all packets dropped (`tc … pfifo limit 0`) for
2, 5, 9, 13 and 21 s while one sent every 10 ms. Traffic resumed 0.37, 0.97, 0.20, 0.85 and 0.43 s after
healing, and the first message to arrive was at most 1.5 s old. Those drops were local to the sender's
kernel; a partition between machines was not tried.

## Long answers in parts

A message was written whole, so Raft's messages and other spaces' calls waited behind each answer of 30 MB. It was also encoded under its peer's lock.

From version 6, an answer with over 512 KiB of documents for a client waits apart from the queue. Each write takes all that is queued, and then one part of 256 KiB.
The answer with least left goes first, so a page passes a large read. One that interrupts another thus ends before it, and the receiver needs a stack and no ids.
Such answers have their own room, so they get no short one refused. On a new connection one starts again, which doubles nothing, since only the last part delivers it.

| Option | Why not |
|---|---|
| A second connection for large messages | Dialling, silence and detours would each need a second case. |
| The gateway reads in pages | A read is one moment, so the store would have to keep its snapshot. |
| Parts for every long message | Feeds and Raft's entries gain from their order. Answers have none. |
| Long answers take turns | All would end late, and their gateways give up after 5 s. |

Three nodes ran on eight cores, with each connection between them shaped to 1 Gbit/s each way. For 12 s, 24 clients kept reading 30 MB, while twelve other spaces got about 50 posts a second. One run each:

| | A post's median, ms | p99 | Longest | Reads answered |
|---|---|---|---|---|
| Whole, in a release build | 13 | 1,173 | 1,573 | 125 |
| In parts, in a slower dev build | 16 | 106 | 236 | 306 |

No post failed in either. On cores that were shared with compilers, the p99s were 899 and 380. The reads that were answered include those at the leader's own node, and we did not find out why they rose.
The simulator's links carry whole messages, so its test of this was replaced by `net/tests/transport/long.rs`.

We first took two free-looking bits of a frame's length for the marks. But a message may have 2,000 MiB, which needs them all. The marks are now a range of lengths above that.

## What went wrong

Forgetting a peer while messages waited left its dialling task with a queue that no connection would ever
take, so it would have connected without end. Rereading found it, not a test; it has one now.
