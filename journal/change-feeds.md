# Change feeds

Nobody could keep a warehouse in step. A watch has no cursor, requests arrive in any order, and an outbox that a trial user wrote with triggers silently kept 30 wrong rows after a restore.
The aims were every commit in its space's order, a small cursor that outlasts splits, at most a second of lag for a tenth more CPU, and nothing paid without a feed.
Options marked *reasoned* were not built. [How a page is made](feed-pages.md) has changed since, and so has [what a loss of power resets](bugs/a-loss-of-power-reset-every-feed.md).

## Where the changes come from

| Option | Verdict |
|---|---|
| The shards' Raft logs, as for a [continuous backup](continuous-backup.md) (*reasoned*) | Free for writers, and the first plan. But an entry has only the last write of each key in its tick, and no user. So commits would be merged and torn. A log also lasts for some flushes and not for days, and a new copy has none. |
| Ids and seqs only, with values read later (*reasoned*) | Loses every value but the last, and the backup's estimate for such reads was 13 to 15% of the CPU. |
| A row for each commit, under its space (*reasoned*) | Splits need nothing. But the cursor needs a seq for each of 9,000 spaces, or else a second index by time, and the rows are inserted, read and deleted at random. |
| A log for each lane (*reasoned*) | The number of lanes changes with the leader, so a cursor needs each shard's sessions and lanes. A counter that lanes share has gaps that may or may not close. |
| **One log for each shard, numbered by the Raft thread** | Chosen. |

What is shared with backups is the walk over a shard's spaces, the compressor, and the idea that a random value proves a history.

A lane encodes each commit as a record, and puts it into the **annex** of the part of its layer that has the writes. The Raft thread is the first place where all lanes' parts have an order. It makes each annex one row, and ties that to its part, so both are in one entry.
So a busy shard gets one row for each lane and tick, and no row for each commit. Each document is compressed alone, since [a shared context leaks](bugs/compression-leaked-across-spaces.md), and the packer leaves those rows as they are.

Rows lie in tables like those of [keys' periods](keys-by-age.md), one for each segment, so dropping one unlinks files and reads nothing. Copies, scrubs and wipes needed no change.
All feeds share the log, and the reader filters by prefix. A log for each feed would let their times differ, but two feeds would then cost twice, and one commit could grow to 64 times its size.

## A cursor

It has a **track** for each log: a range of hashes, a row's number, and the leadership that wrote that row.

| Danger | Rule |
|---|---|
| A shard splits. | Rows lie at the shard's first hash, so the lower half goes on with the log. Each row says where its shard ended. A track that reaches further hands the rest to the start of the log that begins there, which does the same in turn. Nothing is written for a split. |
| The state is too large for one page, and no snapshot may be kept for days. | A call reads the log to its end, and then some state from the same snapshot. Changes are passed on only for what has been given. So the consumer's copy is always exactly the state at its position, of the ids that it has. Vitess copies tables in this way. |
| A restore writes gigabytes. | Its commits are not logged. Its end is, and makes the reader put that space back among those to be given. A track has at most eight such stretches, and joins the nearest beyond that. |
| The rows have been dropped. | The whole range is given again, each space with a reset. Headers outlast deletions, so deleted spaces get theirs too. |
| The shard has lost commits, and numbers others alike. | Each row names the author of the one before. A log gets an empty first row at once, so an idle shard has an author too. Where no row is left to ask, the era must be the same. |
| Then the consumer may have spaces of which the cluster knows nothing. | A reset without a space. An error would be safer for a careless consumer, but needs a person. So each space that exists gets its own reset as well. |
| A lane has yet to hear of the feed. | Before a first cursor is made, every lane must have committed the [settings](settings.md). |
| A copy that lags takes a cursor for one of another history. | Only the leader says so, after it has confirmed that it leads. That also makes `more: false` a promise. |
| The log fills the disk, and writers are refused. | A quarter of the disk is its bound. A store also warns its leaders well before it is nearly full, and they drop [all but a second](bugs/a-feed-got-writers-refused.md). |
| The planner splits a shard for its size, and the log stays in the lower half. | The size that it is told leaves the log out. |

A waiting consumer polls the shards, 5 ms apart for each and at most 300. To park its calls at the leaders (*reasoned*) would leave one at each shard that did not answer first.

## How fast one consumer reads

[On nine machines](nine-machines.md), a consumer that had been away for 33 s had not caught up after 116 s. We blamed its machine. But an event makes 1.6 KB of JSON, so 25,000 a second are 40 MB/s and the aim is 120.
And one consumer could read little more than 40 anywhere, since it did everything in turn: two rounds of asking shards, each of which waited for a commit, then the rendering, the transfer and its own parsing. It was busy for 16% of the time.
Earlier runs had hidden that by stating a multiple of a lower rate, so the benchmark now gives bytes too.

Three nodes of two cores each took 8,000 events a second, and committed in 25 to 45 ms. Relays gave all links a round trip of 2.4 ms, and the consumer's 2.5 Gbit/s. It was away for 10 s. Each figure is one run, and other work shared the machine.

| | MB/s while catching up | ms for a page of 6.5 MB |
|---|---|---|
| Before | 46, 66 | 145, 98 |
| All of a page's strides are asked for together, and a page begins with its cursor, so the next is asked for while it arrives | 84, 98, 107, 125 | 75, 66, 64, 54 |
| The same with two pages ahead, and with three | 78, and 138 | 87, and 48 |
| **One ahead, and a consumer that is behind gets rows without a leader's confirmation** | 118, 148 | 58, 44 |

More pages ahead showed no gain beyond the noise. At rest, on the last build, `tidewell changes` read 170 to 175 MB/s with asking ahead and 70 to 95 without, so that step alone doubles it.
The npm package, which asks ahead too, read 64 to 78. So a consumer in Node.js needs two parts or more for the aim, and so will one in Python, which does not ask ahead.

| Choice | Reason |
|---|---|
| The cursor is at the start of the body | In a header (*reasoned*), one of 72 shards would be half of what nginx allows by default. A node that reads ahead by itself (*reasoned*) would keep pages for consumers that may never ask. |
| A client checks that the page which it asked for early follows the one that it got | A second attempt at a broken page can end at another cursor. |
| Room in a page is kept for each ask | Before, up to 19 strides were read for a page that took 16, and a page of "4 MiB" had up to 8. It is now called 8. |
| A **hasty** ask gets only rows of the log | Those are committed in any copy, and each names the author of the one before. A reset, state, and `more: false` still need a confirmed leader, so a copy that is behind can only be `Unsure`. |
| No compression (*reasoned*) | The link was not the bound, and gzip at 120 MB/s takes most of a server's core. |

In nine such runs, the p99 of the lag was 250 to 350 ms but once 902, and the feed took 4 to 12% more CPU, 7% at the median.

## What checks it

The checker's replay knows what each commit wrote. Consumers with pages from one byte to 4 MiB record what they are told, and each commit must be exactly the next, for the ids that they have had.
The first 36 seeds found one bug: while the control group waited for a store, a first page got a final 409 in place of a 503.

Later seeds found that state was given with a seq from a leap that had left no row. When that leap was rolled back, the cursor still fitted, and later seqs were lower. A leap is now logged.
The state also passed over a space that was being restored, since the restore's end brings the reader back. But a consumer was then told that it had all, for ever if the restore was interrupted. The reading now waits there, which holds up the rest of that shard's state and no changes of other shards.

In 40 seeds without scripted restores, five had a reset of everything though no store was restored. In each, an era had begun between a split and the consumer's reading of it. That is needless and safe.

## What is left

- **A tenth more CPU is not shown.** [The benchmark](../docs/benchmarks.md) gave 9% against a baseline that drifted by 8%, and a profile suggests 11 to 12%. No part takes more than a quarter of that. Compacting a log of a day's length was not measured.
- An entry carries each document twice, as its row and in the log, which doubles the bytes between nodes. To send it once, an entry's parts would have to refer to each other.

## Details that the manual leaves out

These held at `fccc41ce`, shortly before 0.6.0.

**Architecture: change feeds**

A lane adds a record of each commit to its writes (`store/shard/spaces/change_records.rs`). The Raft thread numbers those as rows of the shard's **change log**, in the same entry (`store/change_log/`). A cursor holds a position in each log. State is read from a snapshot in which the log ends at that position, so the cluster keeps nothing for a consumer. [The journal](change-feeds.md) has the reasons. The code always calls these `change_feed`, since its plain `feed` is the leader's push of step 3.

**Benchmarks: a change feed**

`--fault feed` runs four stages: without a feed, with [one over all spaces](../docs/change-feeds.md) and a consumer that keeps up, with that consumer away and then catching up, and without a feed again. The consumer's copy of an eighth of the spaces is checked.

These figures are of one run with stages of 20 s: three nodes of two cores each on a busy machine, `--scale 0.1` and 10,000 events a second.

| | |
|---|---|
| Lag | 115 ms at the median, and 269 ms at most |
| CPU for each event | 322 µs, against 284 before and 307 afterwards: 5 to 13% more |
| Bytes between nodes for each event | 5.5 KB, against 2.8 |
| Catching up after 25 s away | 6.3 s, at five times the rate of changes |
| Reading the state | 227,000 documents a second |
| A cursor for 24 shards | 664 characters |

**Change feeds**

Without a cursor, the present state comes first, with no reset, so begin with an empty copy. `--after now` leaves that out, and `--follow` waits for more. The command prints a line `{"next": CURSOR}` after each page. `tidewell feeds remove NAME` ends a feed.

**Change feeds: what a consumer gets**

| Change | What to do |
|---|---|
| `{ space, tenant, seq, id, value, deleted: false, user }` | Store the document. With `state: true` it was not written at `seq`, but held that value then. |

- `user` wrote the document, or posted the event that led to that. It is `null` if there was no user, or several, or if the event was sent from another space.
- A large state takes several pages, in order of id. Commits come between them, with only the documents that have been given by then.

**Nothing is skipped silently.** A space is reset when it is deleted or restored, and when the changes that a consumer lacks are no longer kept. When many are restored at once, some others may be reset too. Everything is reset when the cluster may have lost spaces that it cannot name: after a whole restore, a [rollback](../docs/snapshots.md) or a shard that was given up. That can also follow a loss of all power, for a consumer that has yet to hear of a split or is too far behind, and it follows when a feed is removed and added again.

**Change feeds: in a program**

Reading a feed needs the admin token, or one from `tidewell token --can feed:warehouse`. That token has no space and no other right, and reads all documents of the feed's spaces. `signToken` makes one too.

With `follow: true`, the loop goes on through any outage until its `signal` aborts. `Admin` also has `feeds()`, `addFeed(name, { prefix, keepMs })` and `removeFeed(name)`. In [a test](../docs/testing.md), give it the cluster's `url` and `token`.

| Over HTTP | |
|---|---|
| `GET /v1/feeds/NAME/changes` | `{ changes, next, more }`. It takes `after`, `part`, `wait` in seconds, and `bytes` for smaller pages. A page may be empty though more follow. |
| `PUT /v1/feeds/NAME` with `{ prefix, keepMs }` | Adds the feed, or changes how long it keeps changes. |
| `GET /v1/feeds`, `DELETE /v1/feeds/NAME` | List and remove feeds. |

**Change feeds: dividing a feed**

A cursor takes about 30 characters for each shard of its part, whatever the number of spaces. A node takes URLs of up to 32 KiB and many proxies only 8, so use a part for every 200 shards.

**Change feeds: what it costs**

- While a feed covers a space, each written document is stored once more, compressed, on all three copies. That does not count towards the space's size. Other spaces pay nothing, and no writer waits for a consumer. [The benchmarks](../docs/benchmarks.md) have figures.
- Changes are dropped sooner once they take a quarter of a store's disk. If a store is within 5% of [being full](../docs/limits.md#disk), or 4 GiB on a large disk, its shards keep only their last 10 s or 1 MiB. Writers that fill more than that margin within 10 s can still get a retryable 429 for a few seconds. `sum(tidewell_change_log_bytes)` is the size of one copy of them.
- A cluster has at most 64 feeds. A page has up to 8 MiB, and may exceed that by its last commits.
- The reading of a shard's state waits at a space that is being restored. Once nothing else is left to give, a page fails with an error that names the space.
- A stored document that is [malformed](../docs/recovery.md#malformed-rows) stops the reading of its shard's state with `load_failed`, until it is written again.
