# Checking 0.6.0

A model that had written none of 0.6.0 listed its promises, recorded real nodes under faults, read the riskiest changes, and reread the tests that had changed since a35585d0.

## The method

The recorder is written apart from the project's code, and is not in this repository. It starts separate `tidewell node` processes, loads and harms them, records all that clients send and get, and replays that in a model.
After each fault, waiting requests, watches and queues must move again within 45 s. A seed fixes only the order of faults. The host's load average was between 40 and 160 on 32 cores, and a run had three or four of them, often shared with a second run.

## The promises, and what judges each

"Main" is the recorder's usual run, with the part of it in brackets. "Graphs", "moves", "files" and "cut" are recorders of their own. "Project" means that only the project's own tests and simulator judge it.

| Promise | Judged by |
|---|---|
| An accepted event's writes commit exactly once, or it fails visibly. A repeat under its key has the same answer. | Main (events, repeats), with attempts that a proxy delivers late |
| A failed run writes nothing. A listed failure stays, and its retry commits at most once. | Main (events, runs) |
| A handler sees no loading value, and sees the state that its commit follows, with the installed code. | Main (events), under slow and failing loads |
| A program handles its events in the order of their acceptance. | Main (events) |
| An unreadable document fails the event, and is never taken for an absent one. | Main (events), under failing loads |
| Nothing tells of a run that did not commit. | Main (events, watches, effects) |
| Each effect is applied once, in order, or is listed. `replyTo` gets one reply. | Main (effects), cut |
| A delayed send comes once, at most a second early, and never after a timely cancel. `Date.now()` is at most a second off. | Main (time), under one wrong clock. Project for more clocks, and for suspends. |
| An HTTP request is sent at least once under one key, waits between attempts, and carries no replaced secret. | Main (requests, tenants). Project for `withheld`. |
| `onChange` runs once for each commit, and says `merged` if it passes over a state. | Main (events, crowd), graphs. Project for whom a merged change names. |
| Each tick and each webhook is one event. | Main (time, hooks) |
| A space is strictly serializable, and no acknowledged commit is lost or doubled. | Main (commits, edits), moves, files |
| Each read, query and update shows one committed state, with matching derived values. | Main (reads, viewers), graphs |
| Tokens and confined programs keep to their rights, and no tenant acts on another. | Main (answers, customers, tenants). Project for accounts, and for errors that quote no document. |
| No file holds a readable secret. | Project |
| A backup restores one moment. | Main (backups, undo) |
| Usage is never too high. | Main (usage) |
| Once faults end, all accepted work gets done. Meanwhile requests are only delayed, or refused as retryable. | Every recorder |
| Messages go round a cut link, and `status` names it. | Cut, and main with a firewall |
| The release runs beside a finalized 0.5.0. | Main, with a roll and `finalize` under load |

## What is weaker than at a35585d0

| Subject | Then | Now |
|---|---|---|
| One of three machines is down, and another's clock is over 400 ms off | Posts and writes went on, and a handler that read the time waited. | Events get 503, and effects, timers and ticks wait. So they do while over half of the machines are down and the rest have rebooted. [That is on purpose](never-store-a-doubt.md). |
| A space's first timer with a key, among five machines or more, if two clocks fall behind | An operator was asked. | A cancel can be misjudged. It is a known issue. |
| A timer that was set within an hour after most clocks went back | No such exception was listed. | A late cancel counts until it fires. It is a known issue. |
| Most clocks are wrong | Two known issues | They are outside the fault model, [with a proof](what-clocks-cannot-tell.md). |
| A request with a secret that waits through a loss of power or a restore | Its reply had the body. | It has only the status. |
| A send to a name that was used before | The plain name reached the present tenant. | It needs the tenant, and fails visibly without. |
| A query's error, for a token with narrow rights | Its message | Only its code |
| A confined program that is cut off | It kept its replies and its own space's sends. | It still does, but can ask for no more replies. All accounts can take two and a half times the space's size, where it was twice. |
| Relief for a team of slow machines | Within 20 s | After two minutes |

The four promises of the original brief are unchanged. Lost counts of usage, and a refusal that tells nothing of an earlier attempt, were known issues and are now stated rules, with the same behaviour.

## The rule "attempts wait"

It had failed 2 of 12 earlier runs, each time after the mock server had left an attempt hanging. It counted the timeout of 1.5 s from when that server noticed the attempt. The theory was that the node's timeout begins earlier.

An idle thread in front of the mock server noted the true arrivals, beside one node with no faults, for 45 s each:

| Mock server | `timeoutMs` | Hangs | Least true gap | Least noticed gap | Old rule fails | New rule fails |
|---|---|---|---|---|---|---|
| Idle | 1,500 | 90 | 1,737 ms | 1,724 ms | 0 | 0 |
| Blocked for 70 ms in each turn | 1,500 | 92 | 1,724 ms | 843 ms | 3 | 0 |
| Idle | 1,200, as a planted error | 166 | 1,443 ms | 1,444 ms | 34 | 58 |

So the theory holds: the busy server noticed attempts up to 910 ms late. The likely cause is that Node accepts one connection in each turn of its loop.

Counting from the post alone would be sound, but looser: a first attempt began up to 1.8 s after its post, and a repeat that came too soon would then pass. So the recorder also sends its own server a mark every 40 ms,
which queues behind all that has arrived. An attempt that is noticed after a mark has arrived after that was sent, as held for all 348 hangs. The rule now takes the later of the two bounds, allows the node 100 ms to write its request,
and adds the timeout and the least back-off of 250 ms. The old rule had left the back-off out. A new planted error, a repeat after 1,470 ms of an attempt that had long been queued, is caught.

## Other changes to the recorder

- As the manual announces: sends name their tenant, the graphs' recorder demands `merged`, and no cancel may be left to an operator unless the run began on 0.5.0.
- Its proxies accept a connection and swallow the bytes, which no node goes round. So a new fault cuts a link with a firewall, and then at times kills or pauses the third node, or gives one end an old disk.
- A new fault adds two stores, and kills or pauses nodes as splits are ordered.
- The recorder "files" is new. It copies shards to empty, old and new disks, with kills and losses of power in the midst, and then compares the documents and repeats old commits under their keys.

## The runs

"Early" is a build from before accounts, `merged` and the new rule for time. "Late" is 7f82eac0 with enums lowered by swc. Main runs count known issues as failures. "Apart" has separate executors.
"All" draws from all faults, with cuts and wrong clocks, for about two minutes. That fits only 5 to 10 of some 60 kinds into a run.

| Seed | Build | Run | Result |
|---|---|---|---|
| 60101 | Early | All | **Failed**: a listing of usage stalled |
| 60102 | Early | All, apart | Passed |
| 60103 | Early | Firewall, and 24 splits with 8 harms | Passed. 46 halves kept their leadership. |
| 60104 | Early | Disks that lose what was not synced | Passed |
| 60105 | Early | Planted errors | All 136 were caught. |
| 60106 | Early | Roll from a35585d0, `finalize`, faults | Passed |
| 60107 | Early | Graphs | Void: it demanded `merged` of a build without it, 523 times. |
| | Early | Moves, 16 faults; files, 14 rounds | Passed. That build may have lacked copies as files. |
| | Early | Cut: 3 nodes, and 6 with a one-way cut | No effect waited, no post failed, and `status` named the link. |
| 60108, 60112 | Late | All | Passed |
| 60110, 60113 | Late | All, apart | Passed |
| 60109, 60116 | Late | Graphs; the second apart, with failing loads | Passed, with 1,655 merged changes |
| 60111 | Late | Wrong clocks beside dead machines, and an overload | **Failed**: a backup's point was dated ahead |
| 60114, 60118 | Late | Disks; the second fills them | Passed |
| 60115 | Late | Firewall, and 24 splits with 5 harms, apart | Passed |
| 60117 | Late | Snapshots put back, corrupt files, lost packets, growth while a store is down | Passed |
| | Late | Moves, 20 faults; files, 10 rounds with 36 imports seen | Passed |

No run lost an acknowledged write, or doubled one.

**The stall.** `GET /v1/usage` gave no answer within 7 s for 55 s, while the recorder's own experiment starved the cores and a single read took 200 to 350 ms. It asked the shards one after another, in two round trips each,
and three nodes now have 24 shards where they had 6. Since 0927028f it asks them side by side. In seed 60112 it then took 2.4 s at most, on less starved cores.

**The point.** It was dated 1.08 s after its command had printed it, and the rule allows 1.005. That command had just started, while one of three machines was down and another's clock was 3 s ahead.
The manual lets a new command then take the latest possible time, as it did at a35585d0, and the rule lacks that exception. The date is at least 0.3 s short of that latest time, which is not explained. The rule was left as it is.

**Readiness flaps.** While shards are handed back to a store that has returned, healthy nodes answer `/readyz` with 503 for a moment, since "1 of this node's copies know no leader". That was seen in most loaded runs, over 10 s after a fault had ended, and not under a light load.

## Reading

Four changes were read for a way to lose a write or give a wrong answer, and none was found.

| Change | What was tried |
|---|---|
| A split keeps its leadership | A record that outlives another leader, a lane that has not opened, caches left by a grandparent, and a second split before the upper half serves |
| Early votes | A blank voter beside a loss of power. It is the same state as an emptied disk, which must recover before it votes. |
| Copies as files | An import that is called off while its files are added, a crash between the files and the record, and former rows that show through |
| Detours | A detour beside a direct connection, and a third node that stalls or dies |

## The tests that changed

| Tests | Verdict |
|---|---|
| Placement, `uneven.rs` | Looser. A machine of half the speed has 8 s, for 6. Hot spaces have 240 s, for 40, on an easier load. New stores may lack two copies, for one. The store that is too slow has a speed of 0.25, for 0.18. `shards_in_use_take_turns_…` allows twice the rate, and no longer demands relief. |
| Placement, `balance.rs` and `placement.rs` | `a_cluster_that_grows_…` allows two more copies. The tests of losses and of large shards are stricter. |
| `the_log_stays_bounded_…`, `writers_are_slowed_…` | Looser, [as recorded](eased-tests.md#copies-in-060). The second changed its workload after it had failed. |
| `new_partners_cost_no_read_…` | Looser: 70 partners may cost reads, for 5. Its two neighbours are as strict. |
| The simulator's judge of withheld answers | New, and looser than the manual: any later leap of the space's seq excuses one, even a leap after the answer. Its server is stricter. |
| `a_wave_whose_fate_is_lost_…` | It allows one or two runs, as the reworded promise does. |
| A held timer after a step back | 500 ms later is allowed. |
| Time | The judges are stricter. `sim/timing.rs` is stricter on outcomes, but demands a refusal where it demanded a post. Two known issues' tests now demand the old behaviour. No test on real nodes has a disputed time beside a separate executor any more. |
| Admission | As strict. The test of a lane that lacks a core is handed the signal that it once derived. The flood's neighbour has its 10 ms only beside its own executor. |
| Room and triggers | As strict or stricter, but for the space's bound, and a count between the runs of `…cannot_turn_it_into_documents`. `told.rs` allows a needless `merged`, as the manual does. |
| Versions, addresses, restores and refusals | As strict. Tests of version 4 went with it. |
| Listings, the full log, the count of groups, joins of two stores, missed splits | As strict |
| Enums and namespaces | Stricter, as refusals became results. The pins no longer hold the compiler's edition, so two releases can lower one program differently during a roll. |

## After the engine's own compaction

A second check, again by a model that had written none of it, followed the work on speed: stacks, loads that never wait, gathered effects, watches through splits, shared failovers, rules in place and staged visits.
All runs shared three cores, mostly with a second run, on a host with a load average near 90. **No run gave a wrong answer.** Three of "files" failed for lack of progress.

"Files" now has 40 spaces with one writer each, on ext4 disks that lose what was not synced, with `--memory 64MiB`. They overwrite and delete about 11 MB a second among 130 MB of documents, and the page cache is emptied every few seconds.
Listings, handlers' reads, watches and repeats of old keys are held against a model. Copies leave stores and return, and each store is restarted in turn, so that others lead. On a disk of 1 GiB, the log leaves about 230 MB free.

| Build | Run | Result |
|---|---|---|
| 7de7c521, with a faster packer | Main, all faults, seed 70101 | Passed |
| | Files, 1 GiB | **Failed**: a retirement took over 150 s |
| | Files, 1 GiB, rolled between a35585d0 and this five times, and finalized | **Failed**: two spaces got only 429 for 90 s. Each release opened the other's stores. |
| 5371aa9b | Main, all faults: 70106, and apart 70102 and 70108 | Passed |
| | Main with disks: 70104, and apart 70107 | Passed |
| | Main, rolled from a35585d0 forward, back and forward with kills, and finalized: 70103 | Passed |
| | Main, with growth beside a dead store, lost files and cold spaces: 70105 | Passed |
| | Moves, 22 faults; `chaos`, seed 70201 | Passed |
| | Files, 1 GiB | Passed, but with the same refusals, and a store stalled for two minutes |
| | Files, 2.5 GiB, apart | Passed, with no refusal |
| | Files with small documents and a watch on each space, three times: 154 splits, 20 kills or pauses just after one was ordered, and 9 failovers in which a survivor was harmed within 20 ms | Passed. Beyond their first updates, the watches had next to no resets. |
| | The benchmark with 1,500 watchers: `move`, `rolling`, and `silent` twice | Every answer was right. Only `move` met all its limits on time. One repair was unfinished after 40 s, and a longer run's took 24 s. |
| | Simulator: 407 usual seeds, 60 `--splitting`, and 30 each of `--strained`, `--restoring` and `--crowded` | Passed |
| d96a6ce3 | Files, 1 GiB, alone on its cores | Passed, with no 429 |
| | The same beside two other clusters | **Failed**: a retirement took over 150 s |
| | Files, rolled five times and finalized, beside the same | Passed, with refusals under both releases |
| 5f191a09 | Main, all faults: 70109, and apart 70110 | Passed |

**Stalls on a tight disk.** At 5371aa9b a batch shrank to one file of 9 MB, the state fell into up to 1,000 files, and each batch made a job for each stack. A store then stayed crowded with no fault: other leaders' writes kept it so, while its own spaces were refused.
a35585d0 carried that load without a refusal. Since d96a6ce3 the same store has about 100 files, and carries it too.

**The slow retirement** remains, if compaction cannot keep up. The first guess was an import that waited up to 120 s for each file, and that wait is now short. But in the later failure each copy took seconds, and a move began only once its shard had a new leader.
A leader that is to leave first hands over, and not to a store whose engine has lately been full. Both other voters often were, which fits but was not proved. The last shard was handed over about 10 s after the writes had ended.

**Reading** found no way to lose or revive a row in these:

| Change | What was tried |
|---|---|
| Unlinking a dropped copy | An import of the same range that sinks below the tombstone, an import between the write and the reading of its sequence, and unlinked deletions that uncover older rows |
| Loads that never wait | A miss that is taken for an absent row, or for a bad file |
| Watches through a split | Pushes that were numbered and never released, and a new channel's push that overtakes the notice |
| Packed rows of partners | Two names with one hash, and a row that changes its length |

## After releases, feeds and requests in bulk

A third check, again by a model that had written none of it, followed those features, requests' options, identity providers and the new window for clocks.
They got a recorder and a judge of their own, "features", which uses the faults of the main one. It catches all 12 errors that were planted in its record.

| Promise | How it is judged |
|---|---|
| A feed gives each commit once, whole and in order, and `more: false` has brought all | Each of ten spaces has one writer, which also deletes and restores it, so its answers are the truth at every seq. Nine consumers have small pages, parts, long pauses, lost pages or old cursors. Each item is held against that truth, and each copy at every `more: false`. |
| No run sees half a release, and no space goes back | Handlers, queries, derived values, indexes and listings report the release of three programs, through releases, trials and rollbacks, in old, new and deleted spaces. All nodes are killed just after the last release, and it must have ended 12 s after the cluster is whole again, with no request about it. |
| A batch is all or none, in order and once | Batches are abandoned after milliseconds, sent three times at once, divided anew under their events' keys, or given one bad event. |
| Attempts and limits hold, with one reply | A server on a thread of its own notes each arrival, and fails or breaks off many. Limits are not judged while a node is frozen, as the manual allows, or while that thread was late. |
| `retry --all` retries each failure once | Events that always throw are swept twice, and their attempts are counted. |
| Only a provider's right tokens count | Forged, expired and misdirected tokens go with right ones, while the provider is mostly down and an audience comes and goes. |

A "storm" is five to eight kills, pauses or cuts of leaders, with no wait for the cluster to recover. One kind begins as the shards split.

| Build | Run | Result |
|---|---|---|
| d2689059 | Main, all faults: 80101, and apart 80103 | Passed |
| | Main, rolled from a35585d0 forward, back and forward with kills, and finalized: 80102, and apart 80104 | Each had one violation, which was the recorder's own: it took its probe of an issuer for a program's request. Before `finalize`, each new feature gave an error that names it, but for a request's options on a35585d0's executor, which calls them unknown. |
| | Features: 4 faults, and 12 apart with splits | Passed |
| | Features: storms; changes kept for 2 s; all faults with wrong clocks, 80206 and apart 80205 | **Failed**, ten times in all and for one cause: a feed passed over a space that was being restored |
| With keys for settings | Features without feeds and providers, storms, apart | Passed |
| 9c08c985, with the feed's fix | Main: apart 80107, and 80105 after the same roll, without that probe | Passed |
| | Features: all faults with wrong clocks, 80208; storms and splits, apart | Passed |
| | Features, on disks that fill up and lose what was not synced | Passed |
| | Feeds, with all stores put back to snapshots three times | Passed. The writers' truth is then void, so only rising seqs and the last copies were judged. |
| ebe86a06 | Main: 80110, and apart 80109 after the same roll | Passed |
| | Features, all faults with wrong clocks: 80212, and apart 80213 | Passed |
| | Main, four kinds of wrong clocks, cold spaces and an overload: 80111 | **Failed** the rules on a point's date, as 60111 had. A `backup --follow` that began beside a dead machine and a clock an hour ahead dated its first point by that clock, as the manual allows. A later restore by that printed date then got a newer point. The rules were left as they are. |

No run lost, doubled or reordered a change or an event, showed half a release, or passed a limit. Three bugs were found.

**A feed called itself current without a space that was being restored.** The reader of state skipped such a space, since the restore's end is logged and brings it back. So a consumer was told `more: false` with half of the space or none.
After an interrupted restore, `tidewell changes` ended without an error, and with none of that space's 27,000 documents. The runs met it when a consumer was still reading a space's state as its restore began.

**A late copy of a change of the settings undid later ones.** No run met it, as few such requests go to a frozen node. It showed on asking which of the new writes have no key, and [all have one now](settings.md).

**A step of `retry --all` could commit in part**, as its author had feared. That needs an entry to fill up within the step, so no run met it either. A test that ends the log at each possible place did, and [a step is now one entry](in-bulk.md#failures-go-in-steps).

These runs did not judge traces, feeds through a whole restore, overlapping prefixes, a rotation of a provider's keys, or links that are slow.

## The final check

A fourth check, again by a model that had written none of it, ran on f48ee1a1, built without LTO. **No run on it gave a wrong answer, lost a write or stalled.**
Each run had four cores, on a host whose load average was 40 to 90 on 32. No seed was run twice.

The adapted recorder of the earlier checks was gone, so its changes were made again: sends name their tenant and must reach only that one, no cancel is left to an operator unless the run began on 0.5.0, and "attempts wait" goes by marks.
"Files", "cut", the firewall, the graphs' demand for `merged`, and the judges of batches and `retry --all` were not rebuilt. So **those have not been run on the final code,** and nor have slow links. Python's batches of four are judged.

### The new subjects

They run beside the usual load, under its faults. The judge catches all 58 errors that are planted in their records, and all 141 in the usual one.

| Promise | How it is judged |
|---|---|
| A feed skips, reorders and invents nothing, and crosses no tenants | Each space has one writer, and some are deleted again and again. Consumers use HTTP, the npm package, the command and both Python clients. Each item, and each copy at `more: false`, is held against the writer's answers. |
| A feed misleads nobody through a whole restore | Old cursors go on in three restored clusters. Each must be reset before its first change, and end with the restored documents. |
| No run sees half a release | Handlers, queries, derived values, indexes, watches and listings report it, through trials, rollbacks and releases that do not compile, under two overlapping prefixes. After `moving` is 0, no space may show an earlier one. Restored clusters must have whole releases. |
| Only a provider's right tokens count | One provider rotates keys of all three algorithms every few seconds, and is often down in one of four ways. A withdrawn key or a removed audience must never work again. Another rotates once and is then down for good, and its tokens must work through every fault, and in restored clusters. |
| `retry`, `key` and `limit` hold, with one true reply | A server on its own thread notes arrivals. It allows them 250 ms of jitter, and limits are not judged while a node is frozen. |
| Parts come in order, and the reply's attempt has the whole text | The server splits characters between writes, and breaks answers off. |
| Only what has committed is exported or traced, once | A collector that refuses a tenth of the batches decodes the protocol by hand. Spans, lines and hops are held against documents that the runs wrote. Away from faults 98% must arrive. No batch may hold a word that is in every payload, user and path. |
| Python's calls take effect once, and its watches show whole states | Timeouts go down to 10 ms, and calls are repeated as the manual says. |
| A large read is whole, and a key finds only its own user's event | Reads of up to 2.6 MB go through any node, and are compared byte for byte. |

### The runs

"All" is 130 s of faults drawn from 59 kinds, with cuts and wrong clocks, and with known issues counted as failures. Together the runs met every kind.

| Seeds | Run | Faults | Result |
|---|---|---|---|
| 91001 to 91005 | All | 54 | Passed |
| 91006 to 91010 | All, apart | 55 | Passed |
| 91011 to 91014 | All, with the new subjects, two of them apart | 37 | Passed |
| 91021, and apart 91022 | Real binaries of a35585d0, rolled forward, back and forward, and finalized. Nodes were killed, paused and emptied while both releases ran. | 30, with the rolls | Passed |
| 91031 to 91033 | Disks that fill up and lose what was not synced; the second apart, the third with the new subjects | 53 | Passed |
| | Moves | 31 | Passed |
| 91041, 91042 | The four kinds that no seed had drawn, corrupt files, and growth beside a dead store | 11 | Passed |
| 91043 | All stores put back to snapshots, apart | 6 | Passed |
| 91044 | Graphs | 10 | Passed |

Before that, the same kinds of run were made on fccc41ce and on b342e561, at a load average of up to 180. They and one experiment showed two things.

**Seeds 60111 and 80111 were a real fault.** A restore to a true time was never wrong, since a point's date was always an upper bound. But the command printed that bound as the date, and moved it later.
With one clock an hour ahead and one machine dead, it said "as of 11:29:59" at 10:30:00, and a restore to that printed time brought back a write from after the point. Since 2cf640dc such points are printed once their dates are known.
The same experiment now gives true dates, and the right state. The rule on dates has no exception, but expects those lines late.

**An attempt can leave after `forMs`.** In seed 90211, with 1,000 ms allowed, the third arrived 1,557 ms after the first. It is judged when it is counted, and leaves once that has committed, which two kills had delayed.
The code was not changed. The manual now says so, and **the rule was eased** to allow 5 s where a node was harmed, and still 500 ms elsewhere.

The first runs of the new subjects also failed for four mistakes of the recorder's own. It gave two providers the same users, which is refused. It took a former tenant's late 401 for a wrong answer.
It expected a `traceparent` on the requests of a post that had none. And it left snapshots unread, and then waited for a further one. The manual's rewrite had dropped that limit under heavy writes, and has it again.

### The tests that changed last

| Test | Verdict |
|---|---|
| `harm_that_lasts_…` | Stricter on time, with 20 s for 30. Slightly looser otherwise: a handover for balance away from the store in its spell would pass. |
| The console's search box, the marks of the releases' simulation, and the dry run of a release | As strict |
| A release before `finalize` | As strict, but over HTTP, so the command's message is no longer tested there. |
| The replica's `clocks.rs` | As strict at version 6, with the wider window. At version 5 it tests only the plain margin, and no pause or slow link. |
| A watch that stands still, and a restored shard that loses its source | As strict |
| Reads of 30 MB | Its successor tests the transport alone, and passed without a node ever using parts. `a_long_answer_crosses_a_link_in_many_writes` was added for that. |
