# Clients that notice silence

## The problem

When a machine fell silent the others led after 1.2 s, but the npm package's calls waited 11 s and its watches 35. The command waited 20 s, and the benchmark's shared client
for as long as the node was silent. Each had timeouts of its own, and each had been lengthened after it [cut off a slow link](bugs/many-writes-at-once-never-crossed-a-slow-link.md).

## Options

Only the last was built. The others were rejected by reasoning.

| Option | |
|---|---|
| A timeout of a second | Cuts off every slow handler and upload, and repeats most when the cluster is busiest. |
| A probe with a timeout | Spares slow handlers. But an upload fills its link's buffers, and the probe then waits behind it for seconds. |
| Pings on the WebSocket, or informational answers over HTTP | A ping waits behind the socket's own messages, 2.3 s for 16 kB at 7 kB/s. `fetch` shows no informational answer. |
| Send every slow call to a second node too | Doubles the load in an overload. |
| **Probe the node, and then compare it with others** | Only silence delays one node and not the rest. |

A node that has been quiet for 0.5 s is probed, and after 0.2 s more so are three others. Three, because a zone takes up to two more of nine with it. The calls go to the one that answered,
and not to the next in the list, which might cost another second. A healthy cluster gets no probe, and a slow one two a second from each waiting client, however many calls that has.

The rule can be wrong where a call itself keeps the probe out, as with a `fetch` that has one connection for each host. So a call is moved twice at most. A browser also asks by WebSocket, and takes a refusal
for an answer. If a page's policy forbids WebSockets and the browser reports that as a refusal, only the timeout is left. The same holds behind one URL, where there is nothing to compare.

The command and the generators share `gateway/silence.rs`. A generator stands for thousands of clients, so it has no budget of retries beyond each request's own pauses. It avoids a silent node until that answers:
its old doubt of 5 s would have sent requests there again.

Watchers without calls need a heartbeat, which went from 15 s to 3. That is 20,000 small writes a second for 60,000 idle connections, whose cost was not measured.

## What else was in the way

| Cause | Change | Effect |
|---|---|---|
| Each failed call halved the budget of retries, so 50 that failed together would be repeated over half a second. | A call's first failure without an answer leaves the budget alone. | |
| Followers stood after a random 0.9 to 1.35 s, and a machine's slowest group counts. | They stand in turns, 0.15 s apart. | Simulated, 100 seeds: a median of 1,180 ms and at most 1,440 before, and now all under 1,050. A leader that stalls for 0.9 s is now always replaced. |
| A call that is moved at 0.95 s reaches a node whose link to the silent leader may be idle, and would need its own second. | That node asked the other copies anyway, but threw their answers away. It now learns the new leader from them. | In its test, within 250 ms of the election |
| After a handover, watches waited for their node's next renewal. | The leader's last push skips a number. | See below |
| A group that moved to another team gave each new copy its vote when that was ready. Two of four voters share a zone, whose loss then stops the group. A benchmark's log showed such a state for 0.7 s; large shards would have it for far longer. | New copies wait for each other. | A move still passes through four voters: for milliseconds, or while its next leader warms up. [Joint consensus](bugs/a-zone-lost-during-a-move-stopped-a-shard.md) has since ended that. |

A wrong guess: that the follower with the longest log should stand first. The test of a lagging follower then took 1,050 ms against 970, and failed. The lagging one has gone longest without news, so its timer ends first, and it
hurries the other. Now the follower that is usually spare goes first: 950 against 980. Where the other one lags, the 80 ms remain.

## Measured

Twelve spaces with 50 calls a second each through the npm package, and a separate watcher for each, on three nodes. Times are in ms.

| | Longest call | Longest gap of a watch |
|---|---|---|
| A node falls silent | 1,282, 1,121, 1,200 in three runs | 4,148, 3,973, 3,957 |
| A node is restarted, without the last push | 121 | 668 |
| With it | 180 | 115 |

`tidewell-lab bench tidewell --scale 0.1 --doc-scale 0.05 --executors 0 --watchers 900`, with all nodes on six cores of a busy host and their data in memory. The survivors thus inherit the lost nodes' cores, and a repair copies little.
In stages of 7 s, three nodes held about 18,000 events a second shared and 11,000 over HTTP, and six nodes 18,000 or more. **Each line is one run**, and other changes came in between them. Every answer was right, and nothing was refused.

| Fault | Events a second | p99 before, ms | Longest wait, s | Slowest update, s | p99 from 5 s on, ms | Three copies after, s |
|---|---|---|---|---|---|---|
| `silent`, one of four | 8,000 | 15 | 1.23 | 1.7 | 26 | 19 |
| | 8,000, HTTP | 59 | 1.39 | 1.9 | 30 | 19 |
| | 13,500 | 24 | 1.39 | 2.0 | 32 | 21 |
| | 13,500 | 83 | **1.57** | 2.2 | **116** | 23 |
| | 13,500 | 24 | 1.37 | 2.6 | 31 | 20 |
| `zone`, three of nine | 6,000 | 23 | 1.32 | 1.7 | 20 | |
| | 10,000 | 20 | 1.34 | 2.7 | 17 | |
| | 10,000 | 20 | 1.33 | 3.2 | 20 | |
| | 10,000 | 27 | **1.64** | 3.0 | 33 | |
| | 13,500 | 50 | **1.67** | 2.9 | 31 | |
| | 13,500 | 49 | **1.56** | 3.2 | 28 | |
| | 13,500 | 111 | **1.88** | 2.9 | **57** | |

**A zone's 1.5 s is missed at three quarters of the peak,** and once at a lower rate. At 13,500 the clusters were at or over the limit before the fault. All elections ended within 10 ms of each other in the run that we read, so the rest is probably a second's backlog on cold caches; it was not traced.
A shorter election timeout would buy the difference, at the price of more needless elections, and was not tried. A zone's repair begins only after five minutes, so those runs have none. In one of six minutes at 150 events a second, on crowded cores, there were three copies after 305 s.

## How the command retries

Requests are tried at every node, and then from node to node for 30 s (5 s for `status` and the start of `cluster remove`), each write to a space under one idempotency key. A node with a bad certificate or an unknown name is passed over, and so is one that refuses the token, until another agrees. A [silent node](../docs/sdk.md#a-typed-client) is left after about a second, and by `watch` after four, if another answers. Otherwise an attempt ends after 20 s without a word, or up to 80 s if it sent a large body. If a write is refused after an attempt that got no final answer, the error says that it may have taken effect.

## The client's rules in full

| When | The client |
|---|---|
| The node owes an answer or a watch's heartbeat, and has sent nothing for 0.5 s | Asks it for `/healthz`, once for all calls. An answer ends the matter, so a slow handler is waited for. |
| That has no answer after 0.2 s | Asks it again, and up to three other nodes too. |
| Another has answered, and it has not after three times as long and 0.2 s more | Moves all calls and watches to that other node. A slow link delays every node, so it moves none. A call is moved twice at most. In a browser, where uploads can hold the questions up, a body over 32 kB waits 6 s more. |

That needs a second URL. Behind a single proxy, or where a connection dies beside a healthy node, only time tells: whatever is 7 s overdue counts as lost and is repeated, with twice the time.
A node may hold a `call` for 3 s, so that takes 10 s. A body over 16 kB also gets a second for each 7 kB, and is then not cut off: one such upload at a time is sent again beside itself, and the first answer counts.

Each post and write gets a UUIDv7 key, and is repeated under it from node to node until it has a final answer, so it takes effect once. While requests fail, a client repeats only 100 a second, and each final answer allows it ten a second more. Each failure halves that again, except a call's first that brought no answer, as when its node is lost. Every call takes `timeoutMs` and `signal`. Posts and writes also take a `key` of your own, in ASCII without spaces.

After an `UnavailableError`, the first attempt may still arrive. So a repeat under its key that is refused, say because the program is missing, gives an `UnavailableError` again, with the refusal as its `cause`. Only a refusal that [the key keeps](../docs/guarantees.md), such as a conflict, is final. A client remembers its last 100,000 such keys.
