# Clients that share a connection and know the leader

On three real machines a bare replicated log carried 25,000 events a second, and the product 1,000. Two of an event's ten
hops, and most of its packets, were the client's: a post went to any node, alone in its packet, and two times in three
was passed on to the leader. The gateway's own profile had [already said](gateway.md#the-cost-of-a-post) that the kernel cost
as much as all of our code. Through the SDK, one Node process made 950 to 1,750 posts a second.

All times here are from a 32-core virtual machine with a load average of 70 to 130, where CPU times were two to three times
those of a quiet one. Instruction counts are exact.

## The hint

| Option | Outcome |
|---|---|
| A header with the leader's URL, only on answers from another node | Chosen. A client that is at the leader pays nothing, and one that ignores it loses nothing. |
| A 307 | Not built. It costs the round trip that it should save, and clients drop `Authorization` on the way. |
| The map of shards, for clients to route by | Not built. Every client would need the hash and the rules of splits. It would save one forwarded request for each space and change of leader. |
| The leader's name | Not built. It would survive different spellings of a URL, but a client would have to ask every node for its name. |

A client follows a hint only to a URL that it was given, so a proxy is never bypassed and a token goes nowhere new. It
ignores hints to a node that has failed it in the last 5 s, since the others may reach a leader that it cannot.

## The cost of a post

The WebSocket already carried requests, and wrote the answers that were ready together at once. Arrays were added for the clients:
a browser or Node makes a system call for each `send`. Answers come in arrays only to a client that has sent one.

`examples/post_cost.rs` of the gateway posts 110 B with a key and `?wait=`, and a second thread answers. Instructions are those of
the gateway's thread outside the kernel, under callgrind. Times are that thread's, kernel included, in three runs.

| For each post | Instructions at first | Now | µs at first | Now |
|---|---|---|---|---|
| HTTP, 16 connections | 33,400 | 30,300 | 19–32 | 20–23 |
| Shared, one in a message | | | 45–59 | 35–45 |
| Shared, 16 in a message | 39,200 | 24,100 | 8.8–11.9 | 8.8–9.8 |

The guess was that the socket, which has no headers to parse, would be the cheaper in instructions. It was the dearer: an array was
split and then each message parsed again, and each was rebuilt as an HTTP request, with its token looked up once more.

| Part, on the socket | At first | Now | Change |
|---|---|---|---|
| Reading the message | 17,000 | 7,200 | One pass over the array, and a second only if a message is malformed. No `HeaderMap` or `Uri`. |
| The answer's body | 4,500 | 2,900 | Written by hand. 1,500 remain for checking the result's JSON, which keeps a damaged row from breaking a whole array. |
| Its envelope | 1,600 | 300 | One allocation, and no formatter. |
| Token, key and metrics | 2,400 | under 750 | The connection's claims; headers read once; the counters of posts held ready. |
| Checking the payload | 2,500 | 2,400 | |
| Starting the call | 2,700 | 2,600 | |
| Route, names and query | 2,300 | 2,300 | |

There was no task and no running timer for each post to remove. What matters most is in the first table: a message costs about
30 µs for its two wake-ups, its read and its write, whatever it holds, and a post in it 7. So gathering is worth more than
every instruction saved, and the saved ones hardly show in the noisy times. The benchmark's client and the SDK therefore send at
most one message a millisecond on a connection. HTTP cannot gather, and over half of its time is the kernel's.

In a cluster of three stores and two executors, at 8,000 `counter` events a second and before these savings, the stores' socket
threads took 36 µs an event with the shared client and 60 over HTTP, links between nodes included. All nodes together used 1.8 and 4.0 cores,
in one run each. The overloaded machine made larger batches than a quiet one would, and the shared run had 2% of misses.

## The SDK

| Option | Outcome |
|---|---|
| Every request on a WebSocket | Not built. A script with one post would pay a handshake, and would not end until the socket closed. Node's own `WebSocket` cannot be told not to keep the process alive. |
| The watches' socket | Not built. It must stay where it is, and posts must move with the leader. |
| `fetch` until four requests are under way, then sockets that close after half a second's rest | Chosen. |

A socket has one node and one token, and sends nothing before the token is accepted. So a refused token is a plain 401, with no
outcome left open, and renewal needs no protocol: the next request opens another socket.

| `sdk/test/bench.ts` | CPU for each call |
|---|---|
| `fetch` | 1,990 µs |
| Shared, with a plain object in place of two `AbortController`s | 68–84 µs |
| That, with fewer layers of promises, and `JSON.parse` where no number has 16 digits | 50–64 µs |

A quarter of what is left is garbage collection. The same runs made 520 calls a second with `fetch`, and 7,500 to 13,100 shared. In those that were profiled
the process waited for the starved cluster for 40 to 50% of the time, so they do not show its limit.

**The retry budget** is a window, like TCP's: ten retries in each 100 ms, one more for each answer, and half as many after a failure.
The usual bucket, which earns a tenth of a retry for each success, was rejected by arithmetic. When a node dies, all 4,000
requests under way must be repeated, and a caller that awaits them makes no new ones to earn with. The window needs nine periods.

## A node that is cut off

It held requests for its whole patience of 5 s, and up to 7.

| Option | Outcome |
|---|---|
| Less patience | Not built. A slow disk or a backlog would get 503s, and their repeats. |
| Refuse when the links to most copies have broken | Too late by itself, by reckoning. A call tries one copy after another, so the second link breaks after 1.7 s or more. And nothing clears the mark of a follower that has come back. |
| That, and after 200 ms ask all copies for anything | Chosen. Their links' seconds pass together, and an answer clears a mark. |

The first measurements gave 1.0 s every time, which was too good: links had broken shortly before, and still counted. With 12 s of rest
before each cut they gave 1.2, 2.2, 3.1 and 2.0 s. The transport allowed each connection a second of silence plus the time of its handshake, for
distant peers, and a handshake that began during the previous cut had taken seconds. So after any partition or pause, the next failure was noticed up
to 3 s late, for as long as that connection lived. The allowance now shrinks to what the slowest answer has needed.
With that, twelve requests at three stores and an executor were refused after 1.00 to 1.18 s. An executor that has no link to a copy yet
needs the 1.9 s of a failed dial.

## The client's rules in full

Keep one client for a space, and make calls without awaiting each. Once four are under way, further posts and commits share a WebSocket, and those of one turn of the event loop go together, in messages of about 16 KiB. That takes about a twentieth of the CPU time of `fetch`. The socket closes half a second after its last answer, so it keeps no script from ending. Reads, and bodies over 32 KiB, always use HTTP. So does everything if there is no `WebSocket`, or for 30 s after none got through to a node that answers HTTP, as behind some proxies. A page sends four bodies over 32 KiB to a node at a time.

A client sends up to 4,096 requests on its sockets at once, and the rest wait their turn within their `timeoutMs`. Beyond 100,000 under way, a call fails at once with the `RequestError` `overloaded`.
