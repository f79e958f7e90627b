# Going round a cut link

**Problem.** When two nodes could not reach each other and all others reached both, nothing healed. In runs at a35585d0, 252 of 1,260 effects stayed undelivered
on three nodes and 42 to 84 on six, for as long as the cut lasted. A quarter to a third of the posts through either end failed, and with a one-way cut every node showed as well.
Couriers and gateways call only a space's leader, and Raft keeps that leader, since it has a majority.

## Options

| Option | For | Against |
|---|---|---|
| The planner moves leaders away from both ends | No new traffic | On three nodes one would lead everything. A gateway at one end still needs the other as a follower. It adds a cause of moves. |
| Couriers and gateways retry through a third node | Small, and the simulator would run it | Each of the other senders needs the same: waves, feeds, pushes, reports, Raft. A forwarded message has passed no admission at its receiver, so a fenced store could speak through a third. |
| The transport wraps frames and a third node forwards them | One place | The same hole in admission. The third node's queues would mix two links' flows, and one stuck end would overflow them for both. Silence and order need their own rules. |
| **The third node copies the bytes of an ordinary connection** | The ends shake hands with each other, so badges, fences, order, back-pressure and silence all work unchanged. The third node reads nothing. | Two handshakes. The simulator does not run the transport, so its cuts stay uncured, which is the stricter test. |

Only the last was built. The others fell by reading.

## The rules

- A detour is sought when a TCP connection fails or has taken 300 ms. A peer whose machine takes connections is busy or paused, and gets none: more handshakes are what [keeps a busy node down](transport.md).
  So a proxy that accepts and then swallows bytes is not gone round.
- The third node is drawn from those with a live direct connection, anew for each search. It connects only to a member's known address, and only for a member that it admits.
- A dead peer looks the same as a cut one, and all of its peers would ask. So searches back off from 0.25 to 8 s, and a node makes at most eight a second for peers with which it shares no shard.
- The end that dialled tries the direct link every second or two. Only once that has failed beside a working detour does the link count as cut. Otherwise a node that comes back between the two attempts would be reported.
- On a detour the third machine acknowledges the bytes, so "all has arrived" says nothing of the peer, and earns it no 10 s of patience.
- Passages have their own protocol name in TLS, and are asked for from version 6 on.

A refused connection is still reported at once as an ended process. A firewall that rejects therefore causes one attempt at an election, which the third node's pre-vote refuses.

**In large fleets it is slower.** A node with many links bears with a silent one for 20 ms for each, up to 30 s, before it dials again. Mates wait 2 s at most.
