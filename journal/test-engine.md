# A fake time for users' tests

## The problem

A program that reminds after a day could be tested only by waiting a day, or against a hand-written `ctx` that proves nothing
about commits, triggers or retries. Its requests needed `--allow-host` and a real server. And whatever moves time in a test would be a
disaster in a real cluster: every timer would fire, for good.

Figures are from the dev profile, on six cores of a machine whose load was about twice its 32 cores.

## Where the fake time goes

| Option | |
|---|---|
| A flag of `node`, or a route behind `--allow-faults` | One copied command line from production. Not built. |
| The simulator | It has a virtual time, but clients need HTTP and WebSockets, so a second driver would be needed. Not built. |
| An offset in the node's `Clock` | Tokens would expire, and each advance would look like a jump to the timekeeping. Moving the monotonic clock too would end leases and start elections. Not built. |
| **Replace `wall` in the `Now` that the lane gets** | All that a program can see of time comes from there. The gateway, Raft and the timekeeping keep the real clocks, and none of their code changed. |

`tidewell test-engine` is the only maker of that clock. It has no option for a folder, a seed, an address or a secret, and its secret
never leaves its memory, so it cannot open a real folder, join or be joined. An ordinary node pays two tests of an `Option` for
each round of a lane, and one for each request.

The store does judge UUIDv7 keys by the lane's time. The engine's retention is therefore longer than all of JavaScript's dates.

## Knowing that all has settled

Polling each space's queue over HTTP cannot prove it: an effect can hop from a space not yet asked to one already asked. So the engine has one
lane, which sees every space at one moment between its rounds. If no space has work for a holder and no request is due or in flight, the
lane moves the clock to the next thing that is due. **Whatever is to wait for the wall clock must show in `Shard::look_ahead`.** Anything that sets a
header's `next_timer` does already.

Two things were in the way. An outbox keeps delivered rows for 500 ms, and timers are looked at every 10 ms. A month of hourly
timers would have taken six minutes, so the engine trims at once and ticks in each round of an advance.

| 720 stops | |
|---|---|
| Folder on a disk | 1.6 to 2.0 s |
| Folder in `/dev/shm` | 0.16 to 0.54 s |

A switch that skips the log's syncs should give the second figure everywhere. It was not built, since the code that keeps real data should
have no such switch.

A start with one program takes 120 to 370 ms, against 1,160 ms for `cluster up --nodes 1`. Ten timers in each of 300 spaces take 335 ms.

## Chains without end

The engine cuts a chain off at its limit of hops, after which all is quiet, so `advance` would have passed. It now looks for that failure and throws.
A chain that branches, a timer of 1 ms and an `onRequest` that hangs are bounded by real time instead. A bound on stops was rejected, as a month
of a job for each minute has 43,200. The bound of 30 s is longer than vitest's 5 s, so `close` interrupts an advance and throws its diagnosis.

## Requests

The engine posts each to a server in the test's process, at a port on loopback, with the real URL in a header. It has no resolver on that path. Requests are
built and responses read by the usual code, so hidden secrets, charsets and retries are the real ones. Lines of JSON would have needed a copy of those.

## Leaving nothing

The engine ends when its input does, and is in a process group of its own, so it outlives a killed runner for long enough to remove its folder. If the engine is
killed, the runner removes it. If both are, a later start finds its lock free. It has no marker.

## Wrong guesses

- That an endless retention admits every key. A key of time 0 was refused, since the cut-off saturated at 0. `vi.useFakeTimers({ now: 0 })` makes such keys.
- That the template could take the package's own `@types/node` 18. `npm install vitest` then failed on a conflict of peers.
- That the runner could sign its own tokens. Under jsdom, `jose` refuses the bytes of `TextEncoder` as being of another realm. The engine signs them now.

## Its folder, its costs and its errors

Each call starts an empty cluster of its own, in about 0.2 s, so tests can run in parallel. Its data is in `TMPDIR` if that is set,
else in `/dev/shm` if that has 1 GiB free, and else in `/tmp`.

A stop takes about 0.5 ms in `/dev/shm`, and 2.5 ms on a disk.

| `code` | Cause |
|---|---|
| `no_binary` | The command is missing, or too old. |
| `not_deployed` | A program cannot be read or compiled, and the message has its file and line. Or a setting, a user or a right is not valid. |
| `not_settled` | A chain of sends or triggers has reached its [limit](../docs/limits.md), or `advance` has taken its `timeoutMs` of real time, 30 s by default. The message says what was still at work. If the runner gives up on the test first, `close` throws it. |
| `engine_ended`, `closed` | The cluster is gone. |

## Details that the manual leaves out

These held at `fccc41ce`, shortly before 0.6.0.

**Testing programs: `testCluster(options)`**

| Option | |
|---|---|
| `onRequest(request, { space, now })` | Answers each `ctx.request`, so nothing leaves the machine. `Response.error()` is a network failure. A body that is a stream is [passed on as it comes](../docs/requests.md), and one that fails cuts the answer off. If it throws or is missing, the next `advance` or `close` throws. |

| The cluster | |
|---|---|
| `client(space, user, { can, claims })` | A [client](../docs/sdk.md), which by default may `read`, `write`, `post` and `query`. Programs see its `claims` as they would an identity provider's. |

**Testing programs: time**

`advance` stops at each moment when a delayed send, a [tick](../docs/schedules.md) or a request's next attempt is due, also by its `limit`, until all that follows is done. So the time stands still while an answer is open. Work without a delay does not wait for it, and a watch may hear of a change just after it returns.
