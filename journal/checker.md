# Checking the promises from outside

## The problem

The promises are about things that must never happen, during faults that last milliseconds at the wrong
place. A test that counts to 1,000 through a crash misses most of them: a lost event and a doubled one
cancel out, a stale read leaves no trace, and an effect of a withdrawn run looks like any other. The check
also has to cope with an hour's record, and must not share the system's reasoning, so it sees only HTTP.

## Options

Only the last was built. The others were reasoned about.

| Option | Why not |
|---|---|
| Search for a legal order, as linearizability checkers do | Exponential in the number of concurrent requests. While a shard has no leader, hundreds are open at once. |
| Infer the order from append-only lists, and look for cycles | Needs documents that only grow. It has no natural place for deletions, ranges or derived values, which is where a cache and a graph go wrong. |
| One hash chain for each space | Every run then depends on every other, so a conflict withdraws all of them, and the code that keeps unaffected runs is never tried. A broken chain also does not say what broke. |
| **Take the system's seqs as a claim, and verify the claim** | Chosen. One sort and one pass. |

## How it works

One program interprets small random scripts: reads of documents, ranges and derived values, writes, deletions
and sends of further scripts, ending in a return, a rejection or a throw. Whatever a run writes, sends or
returns is a digest of all it has read, so no two writes are alike and a wrong read spreads.

Every run writes a receipt with its event's id and seq and the answer to each read. Every direct commit
writes one too. A receipt exists if and only if its writer committed, and its version is the seq of that
commit. That settles each request whose answer was lost, which is what makes a search unnecessary.

A wave's runs share one seq. So a space is divided into rooms, whose runs count themselves in one document.
Within a room the order is then known; between rooms it does not matter, and a conflict in one room leaves
the others' runs standing.

After the cluster has healed and drained, the receipts are read out. The checker replays each space on a
plain map, working out derived values from scratch, and demands:

1. Every read, by a run or a client, equals the map at its place.
2. The order of seqs agrees with real time. With 1, that is strict serializability.
3. Each accepted post, and each send of a committed run, has exactly one run or a failure that has a cause.
   Nothing else has any.

The system cannot pass by reporting false seqs: if any order satisfies 1 and 2, the history is serializable,
and a wrong claim can only cause an alarm.

## Choices in the injector

- **Links are cut by proxies**, not by a firewall, so the tests need no root. A cut holds bytes back instead
  of dropping the connection, which is harsher: old messages arrive after the cut ends.
- **Corruption can stay hidden** in a file that nobody reads while the cluster reports three good copies.
  Damaging a second store then would leave the fault model. So a corrupted store must first heal by itself,
  and is then wiped before any other disk is touched.
- **A full disk is a limit on file size.** A small tmpfs gives the true error code, but needs root and stays
  mounted if the test is killed.
- **Two drainers are forced, not hoped for.** A pause alone rarely catches an executor with rows in flight.
  The test keeps the target's answers from the first executor, sees that the target has the rows while the
  source still lists them, pauses that executor, and sees its successor empty the same outbox.

## What it found

No broken promise so far. The first full cluster passed every test at the first attempt, and so did the
first long runs, all in the dev profile on a heavily loaded machine:

| Run | Minutes | Handler runs checked |
|---|---|---|
| All faults, with the `tidewell` benchmark beside it at 500 events/s (100 rounds of faults) | 12 | 148,526 |
| All faults, two spaces, 1,000 requests/s, 32 MiB for each node | 3 | 155,058 |
| All faults, five stores and three executors | 7 | 96,321 |
| Corruption, roll-backs, full disks and the death of all nodes, 16 MiB for each node | 7 | 224,746 |
| Through `--url`, while one store's tmpfs was really filled | 0.7 | 36,197 |

The first of these left 345,082 records, 115 MB, which `check` read and judged in 3.7 s with 250 MB.

## Whether it can find anything

A check that has never failed proves little, so bugs were put into the system on purpose, one at a time.
The random runs were `chaos --seed 1 --spaces 4 --duration 30s`, with only the faults named.

| Bug | Faults or test | Found as |
|---|---|---|
| Waves' reads are not checked | `evict` | 254 `WrongRunRead`, 9 `WrongRelease` |
| Only their ranges are not checked | `evict` | 85 `WrongRunRead` |
| Only their programs are not checked | `evict` | 21 `WrongRelease` |
| A miss reads as absent | `evict` | 1,447 `WrongRunRead`, 661 `WrongRead` |
| The target ignores its mark | `kill,pause` | 167 `EffectDoubled`; the test with two drainers fails too |
| Answers and feeds leave before their commit | `kill,partition` | 21 `EventLost`, 13 `CommitLost`, 41 `RealTimeOrder` |
| A restarted copy votes without recovering | the old-disk test | **Missed at first**; now 88 `EventLost`, 33 `CommitLost` |
| A leader answers reads unconfirmed | the cut-off-leader test | **Missed**; a new test gets the old value |
| Waves' epochs are not checked | `pause,partition`, seeds 1 to 4, up to 60 s | Never as a wrong answer: four runs of five stalled, and one passed. A new test loses a write |

Acknowledging before fsync was not tried, because `kill -9` cannot show it.

The last three were wrong guesses about what a fault under load brings about:

- After a roll-back all three stores started together, and the test relied on the two bad copies winning the
  election. Now the good copy stays down until they have had time to elect each other.
- Under load a cut-off leader soon has a write that cannot commit, and reads queue behind it. Stale reads need
  a quiet shard, so the new test has no load.
- A late wave must also carry the next number and name events that are still pending. The new test arranges
  both. Three of the stalled seeds were run again without the bug, and drained.

**Load can hide a bug as well as show it.** Random runs cover the broad ground, and each narrow safety argument
needs a test that is built to defeat it and has been seen to fail.

## Requests and upgrades

A script's step can call an outside server, which records each attempt with its key and the run's digest, fails as
many attempts as the step says, and gives every other one a number of its own. So the checker can tell which attempt a
reply came from, and that a withdrawn run made a request. Failing attempts at random was reasoned about and not built:
the backoff doubles, and among millions of requests some would fail nine times and outlast every deadline.

A run signs its config and the edition of its code as one number. An upgrade changes only the edition, and only in
programs that have the old one, so the checker keeps a set of possible numbers for each program. A deploy or an upgrade
that got no answer may come at any later time, which widens the set for good: after one, that room is judged more loosely.

Each bug was switched on alone at commit a022025, and run from seed 0.

| Bug | Seeds it took | Failed | Shown as |
|---|---|---|---|
| A retry has a new key | 1 | 20 of 20 | `UnstableId`; 152 times in 15 s of `chaos` |
| A request is forgotten when the server hangs up | 1 | 18 of 20 | `RequestLost`, `WrongReply` |
| A request that was retried twice is answered twice | 1 | 19 of 20 | `WrongReply` |
| Attempts start before their commit | 37 | 1 of 37 | `PhantomRequest`, `UnstableId` |
| An upgrade moves only the first program | 5 | 5 of 20 | `WrongRelease`; 374 times in 15 s of `chaos` |
| Its change row names only the first program | 5 | 5 of 20 | One `WrongRelease`; four never drained |

The first 2,500 seeds with requests also found [a real bug](simulator.md#what-requests-found).

## An hour, and separate machines

Both runs were made at commit 87b3e4b, just after the baseline, so they predate placement,
watches, admission control and the present write-back. The hour has [been repeated](#the-hour-again).

**An hour of mixed faults** on one busy machine, with `--memory 256MiB` and `bench tidewell --scale 0.01
--doc-scale 0.05 --rate 500` beside the recorded clients, broke no promise: 745,275 runs, 281,668 effects and
360,178 reads were checked, and every answer of the benchmark was right. In six periods of ten minutes the
executors' peak memory stayed between 325 and 436 MiB, and the stores' between 376 and 629 MiB. Logs peaked
between 300 and 890 MiB, once at 1,437 MiB, and fell again. Nodes were restarted every few seconds, so the run
says little about slow leaks.

**Three machines of four cores**, each with a store and an executor, and a fourth for the clients, ran for 290 s
under the recorded clients and 2,000 events a second of the same workload. Two machines lost power alone and all
three twice together, with unsynced writes dropped. There were two partitions, one of them one-way, a 2-second
pause, a disk held to 30 operations a second for 22 s, and one machine was destroyed and replaced by an empty one.
No promise was broken in 120,546 runs, and every answer was right.

The slow disk cost the most time: the median wait rose to 2 to 5 s while it lasted, though two good copies were
at hand. We guess that this is because a leader answers only after its own sync, and nothing moves leadership
away from a slow disk. It has [since been changed](replication.md#decisions).

The first attempt showed nothing: the clients had refused their command line, and the faults fell on an idle
cluster.

## A review by fresh eyes

Fault tests had been changed by the authors of the code under test, so each change was held against what it replaced.

| Change | Verdict |
|---|---|
| No disk is damaged before all founders have caught up | **Weaker, and the system was wrong**: one wiped disk stopped a group. Fixed and undone. |
| No executor has an outage in a run that retires nodes | The test was wrong, but the exemption too wide. It now spares only the last executor that is staying. |
| The replica's storm waits for damaged marks to clear, and gives some deposed leaders only reads | Stricter. The other half of the seeds keeps the old load. |
| The old-disk test keeps the good copy down; two aimed tests of handover | Stricter, or new. |
| Early effects pass in runs with clock jumps | Right, since delays use the wall clock. The guarantees did not say so. |
| A request that cannot be repeated is never doubled | Right: the transport drops what a broken connection held, and the caller resends only after a refusal. |

Reading found two more bugs that no run had. Both now have a test.

- **The saved map had no checksum.** A raised generation in it would keep recovery waiting, and spread to the other
  copies. The injector changes one byte among all of a store's files, and the simulator never damaged the map.
- **A leader that could not read a header during a split went on serving**, and vouched for watches of spaces that
  had left it.

Ingesting files was suspected and cleared. Its known flaw needs unlogged memtables, and there are none. One file holds
all tables and records, and RocksDB syncs it, its folder and the manifest before the next begins. That was read in
RocksDB's source; only `kill -9` tests it.

The control group had no generation in the map to guard it against revival. That has [since been closed](former-members.md).

With the fixes, the simulator's seeds 0 to 2,599 and the replica's 0 to 5,299 passed. Two runs of `chaos` then went side
by side for six minutes each, in release builds, with all faults and the `tidewell` benchmark at 500 events/s. Neither
broke a promise, and every answer of the benchmark was right.

| Stores | Seed | Rounds of faults | Damaged disks | Runs | Effects | Clients' reads | Watchers' updates |
|---|---|---|---|---|---|---|---|
| 3 | 179113 | 52 | 10 | 85,706 | 32,442 | 41,384 | 26,956 |
| 5 | 205195 | 51 | 9 | 84,448 | 32,061 | 39,974 | 29,801 |

## A second review

After the round of work on speed, each change to a fault test since the release was again held against what it replaced.

| Change | Verdict |
|---|---|
| A drain, or the probe of an outage, may take 15 minutes while a backlog is worked off | **Too wide.** Real processes and idle seeds got it too, where one run a second would have passed. All nine seeds that had missed the deadline offered one space 20 requests a second or more, so only such seeds get it now. In those it was still looser than two minutes, and has [since been replaced](simulator.md#a-stricter-rule-for-backlogs). |
| The replica's storm judges recovery by the store's own readiness | Right, but **it harmed less**. In 300 storms a harm passed to another node's disk 1,663 times, where the old rule would have allowed 2,192 at the same moments. There are now 400 storms. |
| The probe of an outage leaves out the node that is out | As strict: nothing is promised of that node, and the outage lasts until the probe is handled. It no longer noticed that an overloaded space can keep one slow client out for minutes, so it has since been undone. |
| Tests wait for whole shards after the proxies are put in | As strict. They had been outside the documented model, in which a restart and a second fault stop a shard. |
| A leader with a stuck disk | Stricter: it must commit within 50 ms and be replaced within 1.5 s. A new test shows that its own unsynced entry does not count. |
| A new leader no longer allows a holder a full timeout | The behaviour changed on purpose, and costs only time. The old test stays for a leader that was cut off. |
| The benchmark's watchers judge the state, not each update | The test was wrong, since a total may be written again unchanged. A total that differs from its document still fails. |
| Requests, upgrades, refused connections, the reunion, slow disks in the storm | New. |

One claim was too strong. The checker was said to show that work drains with no client's help, but it asks for each space's
status, and that grants a missing lease. The direct test of that grant also asked before it looked. It now looks first, and passes.

Reading the changed commit path, recovery, mailboxes, sockets, log, eras and sandbox found no bug. Three throw-away scripts
against real processes found none either:

| Aimed at | What was done | Result |
|---|---|---|
| Snapshots that are restored without marks | 3,200 runs of 60 modules of four sizes, which dirtied their tables, grew their memory, waited for loads or threw | Every run began clean |
| The limit on a space's size | A space of 4 MiB was filled and emptied again and again under 1,800 posts, half of them passed on as effects | 495 got 413. The other 1,305 ran once, 5 of them after a retry, and each effect and reply came once |
| Lost wake-ups | 60 posts and delayed sends, after pauses of up to 0.9 s | No post took over 12 ms, and no send was over 22 ms late |

## The hour again

Six runs of `chaos` in release builds without LTO, on one machine of 32 cores whose load average was mostly 60 to 95. Each was
made once, and none broke a promise. All but the first had `bench tidewell --scale 0.01 --doc-scale 0.05 --rate 500` beside the
recorded clients, and every answer of that was right. † marks 600 watchers more.

| Commit | Seed | Minutes | Stores, `--memory` | Faults | Runs | Effects | Clients' reads | Watchers' updates |
|---|---|---|---|---|---|---|---|---|
| abf9ceb | 3217674486 | 5 | 5, 32 MiB | All | 207,792 | 75,883 | 94,070 | 36,091 |
| 8235909 | 2031934395 | **60** | 3, 256 MiB | All: 507 rounds, 58 damaged disks | 812,245 | 292,506 | 368,476 | 388,236 |
| 8235909 † | 197596531 | 12 | 5, 256 MiB | All | 171,951 | 61,838 | 78,390 | 86,124 |
| 8235909 † | 2811591974 | 42 | 3, 64 MiB | None that restarts a node: 428 rounds | 595,469 | 214,724 | 270,011 | 293,443 |
| 27ecefd † | 2067353327 | 7 | 3, 16 MiB | All: 63 rounds, 7 damaged disks | 264,038 | 96,083 | 120,793 | 89,481 |
| 810e5b5 | 2513256525 | 5 | 4, 32 MiB | Kills and disks: 38 rounds, 15 damaged disks | 166,506 | 60,493 | 74,726 | 74,138 |

The hour's restarts would hide a leak, which is why one run had none. These are the highest peaks of any node in each sixth of a run, in MiB:

| | The hour | 42 minutes without restarts |
|---|---|---|
| An executor's memory | 325, 294, 338, 270, 323, 282 | 281, 283, 273, 258, 261, 261 |
| A store's memory | 398, 478, 470, 449, 524, 566 | 517, 512, 519, 516, 532, 582 |
| A store's log | 864, 848, 990, 1,112, 1,428, 645 | 719, 794, 770, 770, 770, 770 |
| A store's state | 292, 500, 644, 891, 1,076, 1,312 | 204, 347, 514, 650, 852, 1,008 |

Executors are level. So is the log: in the hour its peaks came and went, and each was cut again. The state grows because receipts, keys and
outcomes are all kept. **The stores' memory was not shown to level off**: it was highest in the last sixth of both runs, and the cause was not traced here.

## A third review

The promises in the README and the manual were listed anew and held against the checker, and each change to a fault test
since a2e18a2 against what it replaced.

| Change | Verdict |
|---|---|
| A drain is judged line by line, with a floor of 4 items a second | As strict as two minutes for stalls, but **weaker for slow work**, and it had lost the cap of 15 minutes. The cap is back, the floor applies to 24% of the seeds instead of 44%, and the summary names each seed that needed it. For those it is still looser than two minutes. |
| The probe of an outage tries every node again | As strict as the first. With seniority switched off, 1 of 30 strained seeds failed for a post that was never accepted; with it, none. |
| A full space excuses a 413 | **Too wide**: it also excused a refused read or watch. Fixed. |
| The read-out retries a full space's failures at node after node | As strict. What stays failed still fails the run. |
| Retried triggers may lose their place | As strict. Only a size limit explains their failure, and every retry must now have been listed. |
| The replica's storm draws full engines and busy threads | **It reshaped a fifth less**, since they took 5 of those 24 draws. They now come on top, in 420 storms. |
| When p99 is normal after a fault | Stricter. The limit has the same formula but leaves out waits that the fault caused, the p99 before must be within 50 ms, and a long run has its fault earlier. |
| `cold`'s burst has its own threads and connections | As strict: the same posts, timed from when they were due, and the same check. Its figures no longer include the generator's delay, so they do not compare with earlier ones. |
| An outbox after a takeover must have 5 rows, not a span of 5 numbers | As strict. The count and order of arrivals are checked as before. |
| A leader with a full engine has about twice as long to hand over; teams in two zones may have 6 peers, not 2 | Both are looser, in tests that are newer than a2e18a2. The first follows a deliberate change. Neither guards a promise. |
| The fuzzer no longer demands that a message is no longer when encoded again | Looser, and not a fault test. It now reaches messages' bodies. |

Waves held to 1 KiB, and to 64 bytes, were planted to find a seed that the wide rule passes and the narrow one fails. No wait
reached two minutes in 200 and 100 seeds, so that difference was reasoned and not seen.

Four promises had no test through a crash of real processes, and now have `promises/restarts.rs`: work with no client's help, later
changes to delayed sends, the life of keys and dismissals, and a retry's random numbers. The first form of the first test still passed with
the grant of missing leases switched off, because its space had kept a dead executor's lease. The second form fails then.

### The runs

Release builds without LTO, on 16 cores of a busy machine. Each run was made once. None that is listed broke a promise, and
every answer of each benchmark was right.

| Commit | Seed | Minutes | Stores, `--memory`, requests/s | Beside it | Faults | Runs | Effects | Clients' reads | Watchers' updates |
|---|---|---|---|---|---|---|---|---|---|
| 089441a | 2869509600 | **60** | 3, 256 MiB, 200 | `tidewell`, 500/s | All: 511 rounds, 61 damaged disks | 814,633 | 293,604 | 365,975 | 396,458 |
| dcb30f3 | 1055922669 | 6 | 5, 32 MiB, 1,000 | | All: 54 rounds, 2 damaged disks | 316,280 | 115,282 | 145,139 | 85,407 |
| dcb30f3 | 1660733640 | 5 | 3, 16 MiB, 600 | `tidewell`, 3,000/s | All: 32 rounds, 7 damaged disks | 196,760 | 71,980 | 90,694 | 32,505 |
| dcb30f3 | 182152330 | 4 | 3, 256 MiB, 500 | `hot`, 800/s | All: 33 rounds, 6 damaged disks | 141,989 | 51,151 | 63,872 | 64,963 |
| 089441a | 1445595024 | 6 | 4, 16 MiB, 800 | | Kills, disks and failed loads: 47 rounds, 10 damaged disks | 319,861 | 115,204 | 145,390 | 126,180 |
| 089441a | 77002 | 4 | 3 and up, 128 MiB, 500 | 12 watchers over server-sent events | 34 restarts by SIGTERM, 12 joins, 11 retirements | 138,099 | 52,357 | 66,294 | 86,696 |

The last was a throw-away script around `chaos --url`. In 46,454 updates, none of its own watchers went backwards, also from node to node, and all
ended on the last value.

Two more runs at dcb30f3 were stopped before their read-out, and so were not judged: a first hour after 13 minutes, when a fix landed, and a
run without restarts after 28, to free its cores. The second had 64 MiB for each node, pauses, partitions and evictions, and the hour's load. These
are the highest peaks of any node in each sixth, in MiB:

| | The hour | 28 minutes without restarts |
|---|---|---|
| An executor's memory | 291, 265, 256, 245, 279, 296 | 240, 244, 241, 241, 251, 245 |
| A store's memory | 462, 464, 454, 465, 475, 499 | 413, 412, 401, 450, 440, 438 |
| A store's log | 849, 643, 1,171, 924, 1,364, 1,008 | 432, 551, 578, 615, 615, 616 |

Without restarts the executors and the log were level, and the stores after one step. In the hour the executors were level, but **`chaos` judged
the memory of two stores and the logs of two as still growing**. The memory was 7 to 8% above its earlier peak. The logs' peaks came and went, below the
bound for a member that lags, and the highest was cut again to about 400 MiB. So the hour does not show that the stores' memory levels off.

## A fourth review

The promises in the README and the manual were listed anew. The recorded clients use only posts, `commit`, reads and WebSocket watches, and
dismiss what is undeliverable. So a second, throw-away client with its own record ran beside `chaos`, and sent three in ten of its requests over the WebSocket.

| Promise that `chaos` does not draw | Checked under faults, in three runs |
|---|---|
| `If-Match`, `If-None-Match` and `ETag`; key order and big integers in documents of up to 160 KB | 6,288 conditional writes formed one chain |
| A repeated `PUT` or `DELETE` gets its first answer and changes nothing | 2,037 and 1,241 |
| An outcome stays as it was; keys belong to one user; each committed run logs once | 10,793 events, and the last 1,000 lines of each run |
| `onChange` on a derived value | 5,395 changes, each beginning where the last ended |
| Server-sent events never go back, also from node to node, and end on the last state | 20,702 updates |
| An effect that `acceptFrom` refuses is listed, and runs once when two operators retry it | 7,337 effects, 10,784 retries |
| Likewise an event whose program is removed and installed again | 16,469 events, 1,512 retries |
| A later run replaces or cancels a delayed send | 1,399 fired, none early or twice, and 2,233 did not |

None was broken. The runs were at `4ee73bd`, `ac8e5a1` and `6b4357e`, with 75, 375 and 255 s of this client. **`chaos` itself failed in the first**, after its faults had ended: it had drawn the
ports that the stored-format test's nodes dial, and its proxies panicked at the strangers. They now hang up, and those ports are not drawn. Its own clients' record passed in the other two.

**One promise was overstated.** The npm package took a post's 404 to mean that nothing had changed. But a key does not keep that answer. With one attempt held in a paused node,
a second got 404, and the first ran once the program had been deployed. The package now reports an unknown outcome.

| Change | Verdict |
|---|---|
| A copy is unsound from the proposal of its demotion (`e7756cc`), and its test syncs the copy first (`4ee73bd`) | Right, and stricter: the test fails without the fix. **Not whole**, by reading: for a second or more after an election, `underReplicated` still went by the former leader's last report, even for a copy that had become a learner. Fixed. |
| The rule for backlogs | [Stricter](simulator.md#why-two-seeds-needed-more-than-two-minutes), and the search for its cause found two bugs in the executor. This change, and the one to the order in which clients try nodes, came from this review itself. |
| The outside server repeats the secrets of all attempts | Stricter. |
| Traps also wait for notices, and executors report different loads | New. Each other moment is drawn a ninth less often. |
| A leader may rest once its writes have committed; a busy repair runs at half speed | The tests follow deliberate changes. The bound for a voter is tighter. |
| Calls keep away from a node whose link is down | **[A lone call tried only that node](simulator.md#a-call-that-only-tried-a-dead-node).** Fixed. |
| Notices, the quiet control group, later purges, gradual freeing of files, and fetches on another thread | Read, and no way to a wrong answer found. |
| A learner stops fetching once it loses ground | Safe: its goal falls back only to one that it has already reached. |

Reading the fetches on another thread suggested that a read could meet a file that was being freed, and panic the node. A test confirmed that a short read panics, and it is now an error.

### The hour after the fourth review

Each run was made once, with all faults, in a release build on six vCPUs of a busy AMD EPYC machine. Neither broke a promise,
and every answer of the benchmark beside it was right.

| | An hour | Five minutes of heavier load |
|---|---|---|
| Commit, seed | `6d16a20`, 876288459 | `e859adc`, 1067737511 |
| Options of `chaos` | `--stores 3` | `--stores 4 --memory 64MiB --rate 800` |
| `bench tidewell --scale 0.01 --doc-scale 0.05` | `--rate 500` | `--rate 3000` |
| Rounds of faults; damaged disks | 512; 77 | 46; 6 |
| Runs; effects | 811,368; 292,404 | 233,638; 84,423 |
| Clients' reads; watchers' updates | 366,008; 362,144 | 106,800; 53,681 |
| Peak of a store's memory; an executor's; a log | 421; 234; 548 MiB | 296; 185; 557 MiB |
| Levelled off | Every node's memory and log | All but one executor's memory, which rose from 169 to 181 MiB |

The hour ran beside a simulation that filled the other cores.
Three fixes landed after its commit: short reads of the log, copies that circled between teams, and a learner that is outrun. Only the five minutes cover those. The second client ran
in them too, for 255 s, and found nothing.

For the first time, `chaos` judged every node's memory and log as level. These are the highest peaks of any node in each sixth, in MiB:

| | The hour |
|---|---|
| An executor's memory | 207, 207, 223, 234, 191, 198 |
| A store's memory | 378, 380, 421, 383, 378, 379 |
| A store's log | 546, 547, 546, 546, 547, 548 |

The hour restarts nodes every few seconds, so it could hide a slow leak. Its benchmark says nothing about speed: 7% of its events missed at their first try, and all of those were answered when repeated, the slowest after 29 s.

## A review after admission and the two layouts

| Change | Verdict |
|---|---|
| The tests of runaways use a node of both roles | **Weaker**: it has two lanes, so the neighbour need not share a thread. Undone. |
| The throttle's tests were replaced | **Weaker**: nothing showed any more that chains, scatters and periodic jobs are not slowed. Both tests are back, with bounds in simulated time. |
| Admission's tests replace those of three mechanisms | **Weaker** twice. That a flood's neighbour does not wait is checked again. And the bursts after a flood were made milder. With the old ones (a wait that rises to 300 ms in each second and stays there) a space was released 3 s after the flood, and now it is not within 50 s, since its backlog fills its room. The test's waits do not answer to refusals, so the harm is unknown. **That is not fixed.** |
| A lost majority always has a separate executor | The test was wrong, but that dropped a layout. The client now asks the nodes that are left. |
| Expiry is checked in the periods' tables | It would have missed a row in the old table, which is now searched too. |
| A small fleet gets a fifth of the load | **Weaker, and left so.** Nothing tests that copies catch up on saturated machines. |
| A split stops both parts for a moment | The behaviour changed. Both must serve again within the same 200 ms. |
| Tests of memory and of answers run without the limit on CPU time | As strict about what they name. The tests of that limit keep it. |
| Seqs are forgotten at a restore; delays are judged by the clocks' errors | Right; and stricter, since two exemptions went. |

## Queries and their watches

Only the scheduler's own test judged queries, and their mechanism was about to give way to a pool on snapshots, subscriptions
and shared runs. So the check came first, and sees only what clients send and get.

One query interprets a list of reads, as the handler does a script. Its answer has a seq, so the replay can work out the one right
result. The digest of its reads decides whether it reads `ctx.user`, and whether it rejects or throws. An error carries the same
report as a result. Each space has two favourite questions, which three users call and watch.

| Option, reasoned about and not built | Why not |
|---|---|
| A tag in the arguments, as scripts have | No two calls would be equal, so nothing would ever be shared. |
| Judge only the updates that come, and the last state | The next change hides a missed one. So half of the watches send `reach`, and "unchanged" is judged like any answer. |
| All watches send `reach` | That would wake a watch that has fallen silent. |
| Fixed queries, one for each kind of read | Their read sets would not change with the state. |

The index's key gained a second part, for `startsWith`. Seeds 120 to 199 took 134 s of CPU before and 146 s after, 10% more, in
development builds that ran side by side. Seeds 0 to 59 took 83 s and 118 s, 42% more, so all 140 cost 22% more. A seed does
other things once its clients change, and these had 46,945 runs before and 47,723 after. Those 60 check
4,896 calls, 6,206 updates and 402 last states. No bug was found in the product.

Each fault was switched on alone, for queries only, and run from seed 0.

| Planted | Seeds it took | Shown as |
|---|---|---|
| A kept result goes to any user | 1 | `OtherUsersAnswer` |
| Only a kept error does | 11 | `OtherUsersAnswer` |
| A call does not wait for the feed to reach the store's seq | 8 | `RealTimeOrder` |
| An answer shows runs that have not committed | 1 | `WrongQueryAnswer` |
| An answer leaves before its seq has committed | 6 | The audit of messages, which ends the run before the checker |
| An answer that rides with a wave outlives a change to what it read | 9 | `WrongQueryAnswer` |
| A watch does not record an absent id | 6 | `WrongQueryAnswer` |
| Or an empty listing | 4 | `WrongQueryAnswer` |
| Or an empty range of an index | 1 | `WrongQueryAnswer` |
| A result stands though a derived value is out of date | 31 | `WrongQueryAnswer` |
| Or an index | 44 | `WrongQueryAnswer` |
| A deploy leaves kept results | 140 | `WrongQueryAnswer` |
| The gateway passes on a poll that a `reach` has overtaken | 40 | `WatchWentBack` |
| A watch falls silent after a poll without news | 3 | `WatchLeftBehind` |

Several also showed as `WatchWentBack`, with two updates at one seq. The deploy is probably the slowest because it must fall
between two polls of one watch.

Not checked: how soon an update comes, short of two minutes; that a `reach` is answered; the updates of a watch that outlives a
restore, but for its last; and queries that are watched over server-sent events.

## What tests each promise

The **checker** judges a record of all that clients sent and got, half of it over HTTP and half over shared WebSockets.
The second column names what it reports when a promise is broken. It judges the tests `crashes` and `disks`, `chaos`, the joins, splits and
moves in `crates/cli/tests/members.rs`, and the [simulator](../docs/simulator.md), which adds clocks and lost unsynced writes. Loads fail only in `chaos`,
the simulator and the tests of the third column, which each aim at one promise. Tests with no path are in `crates/cli/tests/promises/`.
Each names its layout: nodes of both roles, or stores and executors apart.

| Promise | Checker | Aimed tests |
|---|---|---|
| **1. An accepted event's writes commit exactly once**, or it fails visibly. | `EventLost`, `EventDoubled` | `handover::a_wave_that_arrives_…` |
| A repeat under the same key is the same event, with the same answer. | `UnstableId`, `WrongOutcome` | |
| A run that throws or rejects writes nothing. | `PhantomRun` | |
| A failure stays listed until it is retried or dismissed, and a retried one commits at most once. A rejection is listed only if no client or `replyTo` gets it. | `EventLost`, `EventDoubled` | `loads::a_permanent_load_failure_…` |
| **2. A handler never sees a value that is still loading**, directly, in a range or through a derived value. | `WrongRunRead` | `loads::a_handler_waits_…`, `loads::an_outage_parks_…` |
| It sees a state at least as new as its event's acceptance: the very state that its commit follows. | `WrongRunRead`, `EventOrder` | `loads::an_event_sees_a_write_…` |
| It runs the code and config that are installed when it commits. | `WrongRelease` | |
| An `upgrade` moves every program that has the old code in one commit, and is refused only if none has. | `WrongRelease`, `WrongUpgrade` | |
| **3. Each effect of a committed run is applied exactly once**, under one id. | `EffectLost`, `EffectDoubled`, `UnstableId` | `handover::two_leaders_drain_…` |
| An effect of a run that did not commit, or one that its own run cancelled, never arrives. | `PhantomEffect` | `loads::a_permanent_load_failure_…` |
| Effects from one space to another arrive in the order in which they committed. | `EffectOrder` | `handover::two_leaders_drain_…` |
| A delayed effect arrives once, and at most a second early while the [clocks](../docs/time.md) of most machines with a store are right, not counting silent ones that hold no copy. | `EffectLost`, `EffectEarly` | |
| It never arrives if an event that was accepted before it fell due cancels or replaces it, however late that event runs. | `CancelIgnored` | |
| An effect with no target becomes a failure in the sender's space. | `EffectLost` | |
| `replyTo` gets exactly one reply, with the final outcome. A failure that it has heard of cannot be retried. | `WrongReply` | |
| `ctx.request` is sent at least once, under one key of its own, and only for a run that committed. | `RequestLost`, `UnstableId`, `PhantomRequest` | |
| Its `replyTo` gets exactly one of the answers that the server gave, with the secrets that any of its attempts carried [hidden](../docs/requests.md#secrets-in-answers). | `WrongReply` | |
| Without a `replyTo`, a refusal is listed as a failure, and a success is not. | `RequestLost`, `NeedlessFailure` | |
| It carries its space's secret, and none that was replaced before its run committed. | `WrongSecret` | |
| `onChange` runs exactly once for each commit that changes a document, unless the commit [skips triggers](../docs/http-api.md#documents). | `WrongTrigger` | |
| [`onChange` on a derived value](../docs/programs.md#onchange-on-a-derived-value) tells of committed states only, in order, and of each stored change once. It tells of no commit that skips triggers. A change that may hold one is listed as a [gap](../docs/programs.md#gaps). | `WrongTrigger` | `followers::…`, `gaps::…`, `random::triggers_hear_…` |
| A run whose `onChange` events do not fit one commit fails and writes nothing, and no other fails for that. | `EventDoubled`, `NeedlessFailure`, in the simulator | |
| **4. A program's events are handled in acceptance order.** | `EventOrder`, `RealTimeOrder` | `loads::a_handler_waits_…` |
| An event waits through an outage for as long as it lasts, and other programs go on. | `NeedlessFailure`, for the waiting only | `loads::an_outage_parks_…` |
| A permanent load failure fails the event visibly, cannot be caught, and is not remembered. | `NeedlessFailure`, for the last part only | `loads::a_permanent_load_failure_…` |
| During a handover a request is delayed or refused as retryable, never with another error. | `UnexpectedAnswer` | |
| **A space is strictly serializable**: its runs, commits, deploys and reads have one order, which agrees with real time. | `WrongRead`, `RealTimeOrder` | `handover::a_replaced_leader_…` |
| An acknowledged commit is never lost or doubled, and `expect` is judged rightly both ways. | `CommitLost`, `CommitDoubled`, `WrongCondition` | |
| A post or commit that a full space refuses changes nothing, and its reads and watches work. | `RefusalIgnored`, `UnexpectedAnswer`, in the simulator | |
| The derived values in a read match its documents. | `WrongRead` | |
| **Each update leaves a [watcher](../docs/live.md) with the state at its seq**, derived values included. | `WrongUpdate` | |
| Its first update reflects all that was acknowledged before it began, and its seqs only rise. | `RealTimeOrder`, `UnexpectedAnswer` | |
| It gets the last state, or an error. | the run fails after two minutes | `watches::…` |
| **A [query](../docs/indexes.md#queries) answers from one committed state**, no older than its call, and for its own caller. | `WrongQueryAnswer`, `RealTimeOrder`, `OtherUsersAnswer` | |
| So does a watched query, which never goes back, and gets the last state or an error. | the same, `WatchWentBack`, `WatchLeftBehind` | |
| **Once faults end, all accepted work drains**, except effects for a [full space](../docs/limits.md#disk). | the run fails after two minutes, or later for [some simulated backlogs](../docs/simulator.md#what-is-checked) | |

On real clocks the checker allows a delayed effect 250 ms of error. The simulator tells it each clock's error and each event's true time. It then accepts a cancellation that seems late only if it was truly in time, and one that is [left to an operator](../docs/time.md) only if clocks were far enough apart to leave it open. After a deploy or
upgrade that got no answer, it accepts either release. `cli/tests/promises/power.rs`
runs it across imitated losses of power. [Further scenarios](new-invariants.md) judge what its workload leaves out. These promises have only direct tests:

| Promise | Test, under `crates/` |
|---|---|
| Nothing tells of a run that is lost with its leader: no 202, result, repeat's answer, read, watch, log line, request or effect. | `cli/tests/promises/gate.rs` |
| A cold executor keeps its loads under a cap, and its waiting events drain. | `lab/tests/scheduler/scale.rs`: `four_thousand_cold_programs_…` |
| On a hot document, neither handlers nor direct writers starve. | `lab/tests/scheduler/conflicts.rs`: `handlers_and_a_direct_writer_…` |
| A request reaches only allowed hosts, and a secret is also hidden when an answer escapes it or quotes its path. | `cli/tests/api/requests.rs`: `a_host_that_is_not_allowed_…`, `a_server_that_quotes_…`; `store/src/redaction/mod.rs` |
| No file that a store writes holds a readable secret, and a start with the wrong key loses none. | `cli/tests/api/secrets.rs`; `store/tests/shard/secrets.rs` |
| A request waits as long as `Retry-After` asks, outlasts its program, and is not delayed by another host. | `cli/tests/api/responses.rs`; `store/tests/shard/http.rs` |
| One machine's wrong clock fires no timer early, and refuses no fresh key or good token for good. | `cli/tests/api/clocks.rs`; `node/src/cores/time/tests/`; `lab/src/sim/timing.rs` |
| A key lasts for the retention, whatever the wall clock does. | `store/tests/shard/events.rs`: `keys_and_outcomes_expire_…`, `a_wall_clock_that_jumps_…` |
| Overload refuses new work, and drops nothing that was accepted. | `cli/tests/api/neighbours.rs`: `a_space_that_cannot_keep_up_…` |
| One program's backlog gets no other refused, and its long runs let others pass. | `store/tests/shard/backlogs.rs`; `lab/tests/scheduler/long_runs.rs`; `lab/src/sim/crowded.rs` |
| Work goes on with no client's help. The checker cannot show this, since it asks for each space's status. | `cli/tests/promises/restarts.rs`: `work_goes_on_…`; `store/tests/shard/leases.rs`: `a_new_leader_grants_the_lease_…` |
| Each tick of a [schedule](../docs/schedules.md) is one event, through deploys, failed runs and crashes. Those that were missed make one. | `store/tests/shard/schedules.rs`; `cli/tests/api/schedules.rs`; `tidewell-lab sim --schedules` |
| A [webhook](../docs/webhooks.md) and its repeats within seven days are one event, through crashes, splits and restores. A bad signature writes nothing. | `store/tests/shard/hooks.rs`; `tidewell-lab sim --hooks` |
| An event accepted after a delayed send fell due cannot cancel it, nor can a failure that is retried then. | `store/tests/shard/timers.rs`; `cli/tests/api/timers.rs`: `an_event_that_was_accepted_in_time_…` |
| A later run can replace or cancel a delayed send, and a removed program takes its own along, also after a crash. | `cli/tests/promises/restarts.rs`: `delayed_sends_are_kept_…` |
| After a crash, a key still refuses another request, a dismissal stands, and a retry draws the same random numbers. | `cli/tests/promises/restarts.rs`: `a_key_stays_taken_…` |
| A removed program takes its derived values along. | `cli/tests/api/programs.rs`: `programs_page_and_a_removed_one_…` |
| A full space fails its accepted events visibly, and effects for it wait. | `lab/tests/scheduler/full_space.rs`; `cli/tests/api/neighbours.rs`: `a_program_that_stores_without_end_…` |
| After a takeover from a lost majority, no seq or effect id is given out again, and later effects arrive once. | `lab/tests/scheduler/lost_commits.rs` |
| After a restore from snapshots, no id or UUID recurs, watchers drop lost values, and the rollback is reported. The checker judges all later work. | `cli/tests/promises/restores.rs`; `lab/tests/scheduler/lost_commits.rs` |
| A run sees nothing of another space, and a token opens only what it names. | `cli/tests/api/neighbours.rs`: `a_run_sees_nothing_…`; `cli/tests/api/rights.rs` |
| A [confined program](../docs/confinement.md) reads, writes and sends only what its rights allow at that moment. | `lab/src/sim/confined.rs`; `cli/tests/api/confinement.rs` |
| [Usage](../docs/usage.md#usage) counts no event twice, and loses only what a failed node had yet to report. | `lab/src/sim/usage.rs`; `store/tests/shard/usage.rs` |
| No token or write of one [tenant](../docs/spaces.md#tenants) acts on another, whatever any clock says. | `lab/src/sim/tenants.rs`; `cli/tests/api/tenants.rs` |
| A failed read destroys nothing. If no copy can read the base of a [delta](../docs/architecture.md#replication), as at a start, the row has its newest value again once a disk reads it. | `replica/tests/simulation/packing.rs`: `a_base_that_no_copy_can_read_…` |
| An unreadable document is never taken for an absent one. | `store/tests/shard/damage.rs`: `a_document_is_unreadable_only_…`; `replica/tests/disk_folder.rs`: `a_damaged_block_…` |

## Details that the manual leaves out

These held at `fccc41ce`, shortly before 0.6.0.

**The checker**

The record, logs and data stay in `chaos-SEED/`. A seed fixes the requests and the faults, but not their timing. A fault lasts up to 30 s, and one in three is joined by another. A node that panics fails the run, and so does one that stops while its disk is neither full nor corrupt.

On a local cluster, consumers also read a [change feed](../docs/change-feeds.md), and each of their pages is held against the commits.

An operator also makes [releases](../docs/releases.md) and rollbacks for further spaces, whose runs tell which programs they have seen.

Beside the main clients, three spaces make requests with [retries, limits, cancels and streamed answers](../docs/requests.md). Their server's record is checked too, except for limits while a store is paused.

With `--url`, cause the faults yourself, and end them before `--duration` is up. The spaces `chaos-SEED-N` stay in that cluster, and programs' HTTP requests are not tested.

`--faults` chooses among `kill`, `kill-all` and `pause` for processes, `partition` for links, `wipe`, `roll-back`, `corrupt` and `fill-disk` for a store's folder, `evict` for a space's lease and cache, and `slow-loads`, `flaky-loads` and `fail-loads` for the documents under one prefix.

The report calls a node's memory or log `STILL GROWING` if its peak in the last third of the run is over 5% and 4 MiB above the one before. That fails the run if the log is then over 768 MiB, or the memory over [its allowance](../docs/operations.md#sizing). Restarts hide a leak, so look for one with `--faults pause,partition,evict`.

**The checker: losses of power**

The tests in `promises::power` record what real stores have synced. Under load they kill all of them, and take the unsynced bytes, pages and file names away. That tests the stores' syncs, and no disk or file system.

**The checker: never tested**

The checker watches queries only over a WebSocket. Over server-sent events they have direct tests.
