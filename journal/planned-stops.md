# Telling balancers of a stop

**Problem.** A node that got SIGTERM answered `/readyz` with 200 until its port closed, so a balancer lost the reads that it sent meanwhile. Requests and streams that were still open 2 s later were cut off by the exit.

## How long to go on serving

| Option | Why not |
|---|---|
| A fixed 7 s | Every stop of a development cluster, and every test, would wait for a balancer that does not exist. |
| An option, zero by default | The default would still lose requests. |
| Until requests stop coming | Clients that know all nodes never stop, and a quiet balancer's next request may be a second away. |
| Three times the longest gap between checks | Several balancers divide the gap, and an operator's single look makes it huge. |
| **Sixteen times the upper quartile of the last gaps, if the checks are still coming** | Chosen. It covers five balancers that each want three failures, and is zero when nobody checks. |

It is capped at 7 s and runs beside the handover, so that a stop still fits the 10 s that the manual has promised. HAProxy's defaults need 6 s.
With checks ten times a second, three stops took 2.0 to 2.5 s, and none of 8,806 reads was lost.

## Ending what is open

After 1.5 s of last answers, every open request gets a retryable 503, and every stream its error and a proper end. A request does not register for that, since it is on the event's path:
its connection is woken, and the request then finds a flag.

An export gave up after three lost snapshots, which one rolling restart can cause. It now starts again up to 30 times, as long as each attempt gets a page.
Carrying a snapshot over a change of leader was not tried: it would need the same state pinned on every copy.

## Details that the manual leaves out

These held at `fccc41ce`, shortly before 0.6.0.

**Operations: restarting**

On SIGTERM a node answers `/readyz` with 503, and hands its work over. If a load balancer has been checking it, the node goes on serving for as long as 16 checks take, but at most 7 s. It then closes its port, and gives open requests 1.5 s. Those that are left, and all watches, end with a retryable error. A node that is removed leaves in the same way.

Each successor takes one shard at a time, once it has caught up with the last, so a busy node hands over for up to 5 s. Allow a node 10 s to exit. If your balancer needs over 7 s to notice a 503, take the node out of it first. For each machine in turn:

- Wait for `/readyz` to answer 200. All its copies have then caught up, and vote. A store that was paused or cut off also answers 503 until it has its votes back.
