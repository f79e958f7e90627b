# A replaced store woke, and voted with its old log

**Found by** a tester of the store, on real processes.

**How it showed.** A store stalled, and was started elsewhere under its name with an empty folder. Long after that one was ready, the old process
woke and made a majority with a store that had missed some writes. Reads were stale, and 8 to 12 of 12 acknowledged writes were lost. The new process was
the one that exited. A double that advertised the first node's own address did not stop at all.

**Cause.** Tickets were compared only while a copy recovered. An active copy's messages were taken from any process under the node's name.

**Fix.** Each start has a number, in every envelope, and peers sync the highest and drop all others (`replica/src/starts.rs`). The old process is told, and
exits. The controller ignores its reports. A node asks who answers at its mapped address even if that is its own, and sends nothing as a store until then.

A number for each copy was considered first. A split would have had to pass those on, at different times on each node. One for the whole store needs nothing of the kind, and
leaves the tickets as they were.

Three more ways in were found by reasoning, and two by storms with two processes under one name:

| Way | Rule |
|---|---|
| An emptied copy takes the old process's answer, and only later hears of the new | Answers name the members' latest starts, and an earlier start's answer is dropped. |
| A learner was never asked by the new process, is promoted, and gets the old one's vote | Heartbeats tell learners, and promotion waits for their sync. |
| A start sends its number, and is killed before it has synced it; the next takes it again, and loses its proof | Nothing is sent before the first sync. |
| The old leader takes a heartbeat that was meant for its successor, commits its own stray entries, and can never follow again | An envelope names the start that it is for. This is how a follower came to drop its leader's appends for ever. |
| A process that takes a higher number shows a ticket that the others hold for superseded | It draws a new one. |

**What it cost.** An envelope has 32 more bytes, and a start one more sync and one handshake with itself. If a node cannot reach its own advertised address, that delays its start by up to 2 s.

**A peer that never knew the earlier process** cannot tell it that it was replaced, so that process takes a higher number. This was suspected of losing writes, and does not: the process then recovers from all other voters, as
from an old disk. `a_replaced_process_that_wakes_beside_a_peer_which_never_knew_it_recovers_as_from_an_old_disk` shows it.

**What is left.** The woken process is an old disk until it has exited. If the only other voter of a group of two loses its disk meanwhile, nobody is left who knows better.

**Tests.** `twins.rs` and `storms_with_two_processes_under_one_name_lose_nothing` in the replica's simulation, `repairs/doubles.rs` with real
processes, and `the_report_of_a_start_that_was_replaced_does_not_bring_its_address_back`. Seeds 0 to 7,999 of both kinds of storm passed.
