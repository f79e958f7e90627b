# How a feed's page is made

A page of a [change feed](change-feeds.md) once mixed two questions: where each log ends, and what lies before that. It stopped at 16 asks, 4 states, 8 turns, one second or 8 MiB, and these limits knew nothing of each other.
So [`now` skipped commits](bugs/a-cursor-from-now-skipped-commits.md), [wide clusters never got up to date](bugs/a-feed-never-got-up-to-date.md), and [slow consumers stopped others](bugs/slow-consumers-stopped-other-feeds.md). Options marked *reasoned* were not built.

## The rule

1. All shards are asked at once where their logs end. The answers are tiny, and each leader confirms that it leads. They place `now`, and define `more`.
2. Strides are fetched only for tracks that fall short of their end. The budget is bytes, charged to the feed's account before each fetch.
3. A page may be finished at any moment. A track whose fetch is under way stays as it was.

| Choice | Reason |
|---|---|
| The question is the old ask, for a track with no position | Stores of 0.6.0 answer it, so one `Reading` serves before and after `finalize`. A new message would have left two. |
| Hasty asks stay | The end is confirmed already, so a fetch need not wait for another commit. |
| A consumer whose last page was full **guesses**: it fetches 16 tracks in turn, beside the questions | Otherwise each page pays for a confirmation and then a fetch, which had cost a fifth of the rate. A guess at a silent shard is given up after half a second. |
| While some shards are silent, the others are asked again every half second | The page ends when the silent ones fail, after 5 s, with all that the others have by then. To end it early (*reasoned*) would starve distant shards beside busy near ones. To remember dead shards (*reasoned*) needs state in the node. |
| A store sends no stride beyond its weight, and says what the shortest weighs | Before, strides were fetched and dropped, and pages still reached 22 MiB. The heavy one goes first, and if the page has no room, the cursor carries its weight to the next. Before version 7, up to 16 strides can each pass their weight. |
| Four states at a time stay | That bounds the cursor, and not the page. A shard that has failed does not count. |
| Fetching stops 1.5 s after the last end has come | Rows of other feeds take no room in a page, so bytes alone would not end it. |

## What it cost

A consumer that keeps up pays one more round trip for a page with news. One that is behind asks every shard for each page.

`tidewell changes` read a backlog of 270 MB from three idle stores, which shared three cores with it and with their relays. The machine was busy. Each figure is one run of a release build, in MB a second.

| Round trip between nodes | 0.6.0 | Now |
|---|---|---|
| None | 384, 403, 416 | 256, 326, 355 |
| 30 ms | 125, 138, 140 | 143, 149, 153 |

So the questions cost no round trip there, but may cost some CPU time. This does not lift the 41 MB a second that one consumer got from nine slow machines, which was not measured again.

## What checks it

`store/tests/shard/change_pages.rs` reads pages from real logs, for 150 seeds. Answers come in any order, between commits, splits, failures and losses of power, and a page stops after any of them. It fails if `now` hands out a track without a position, if a stride passes its weight, or if a split's first row is not believed.
Three nodes went from 0.6.0 to this code one by one and were finalized, while nine cursors of both were read at each node in turn. Each got every commit once, and no reset.
