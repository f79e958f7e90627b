# Optimistic edits and live pages

An issue tracker was built on 0.3.0 as a new user would. All of 20 toggles flickered, because a watch trails its call
and neither showed its seq. With two watched pages, an insert hid a row.

Options marked "not built" were only reasoned about.

## When an edit ends

Convex's client applies each pending update again over every server result, and drops it by its mutation's id. Here a
call and a watch may use different connections and nodes, and each watch has a seq of its own. So each watch drops an
edit by itself, at the first state at or past the event's `commitSeq`.

A result that the event did not change gets no update, so a wrong guess would stay for ever.

| Option | Outcome |
|---|---|
| Tell every watcher of every seq | Not built: watchers times commits. |
| Send the seq when a query's 3 s poll ends | Not built: a wrong guess stays for 3 s, and document watches have no polls. |
| The client asks: `{ id, reach }` | Chosen. It asks only where an edit shows. Today that costs one run or one read; subscriptions could answer it from their position. |

The asked run goes beside the held poll, since the executor keeps an abandoned poll for its 3 s. It also skips the 50 ms
for which changes gather: an edit settles in 10 ms, against 55 ms over HTTP, where nothing can be asked.

## An update before the answer

Such a state may or may not have the event's writes.

| Option | Outcome |
|---|---|
| Require edits that can be applied twice | Not built: a vote or a new row is not one. |
| Updates name the keys that they include | Not built: neither pushes nor query results know of keys. It would remove the wait below. |
| The state waits for the answer | Chosen. |

Waiting until no call is open would starve a user who keeps clicking. So states queue, and each edit knows a seq through
which it is absent: the newest that the client had seen when it asked, and was told that the event was unfinished. A slow event
thus delays others' writes, but does not stop them. A call with no answer at all at first stopped the watches that it edits. Now the client [asks by its key](bugs/a-watch-stood-still-and-said-live.md).

After an unknown outcome the edit stays, so the client goes on under the same key. Otherwise it would show for ever
what may never happen.

## The order of calls

The first version let "on" and "off" race. Sending all optimistic calls in turn costs a round trip each: 20 s for 200
rows at 100 ms. Comparing which fields they touch would do the same, since all touch one count. The client instead applies the new edit both last
and first. Only if the results differ does its call wait until the earlier ones are accepted.

## Pages

| Option | Outcome |
|---|---|
| One query with a growing limit | Always one moment, but each change sends all rows, and a result has at most 1 MiB. See the last row below. |
| A watch for each page, shown only when all have one seq | Not built: each change runs all pages, and under steady writes they may never agree. |
| A watch for each page, and only a row that leaves one makes the others catch up | Built first, with three rounds. A row can always be in a page that has just answered: with ten rows that moved in each of 600 commits, one went missing. |
| One watch that runs the query for all pages on one state | Not built: each change would run and send all pages. |
| A watch for each page, and one run with `ids` says whether a row that left is still in the list | Chosen. One run is one moment, so a row goes only if it was truly out. It walks the loaded entries, but reads no other document. |

That alone kept every row through kills and pauses of the leader, but a row's value went back 4 to 8 times in about 600 states: a page that was
behind still had it from an earlier stay. So a row has arrived only in a page that is at least as new as its leaving.

A split page hands its rows and edits to its successors, so there is no time in which two sets of watches compete.
One guess was wrong: that an edit can end once its page has reached the commit. The page may have been cut off by its
limit just before the new row, which then vanished for a round trip. A test that appends rows quickly found it.

Pages that have become empty are not merged.

## Times

`npx tsx sdk/test/bench-page.ts`, on Node.js 20 with a dev build of the cluster, on 8 cores of a heavily loaded VM.
Medians of 60 edits in ms, from single runs. "Settled" is until the committed value shows.

| Watched | Edit shown, at first | Edit shown | Settled | Settled over HTTP |
|---|---|---|---|---|
| 1 document | 0.5 | 0.6 | 8 | 11 |
| 10,000 documents | 4.8 | 2.4 | 14 | 17 |
| 1 query | 0.4 | 0.5 | 10 | 55 |
| 1,000 queries | 8.3 | 5.5 | 23 | 61 |
| 1,000 rows in pages of 50 | 7.3 | 2.1 | 13 | 75 |
| 10,000 rows in pages of 100 | 82 | 16 | 43 | 186 |
| 5,000 rows in one page | 27 | 10 | 85 | 123 |

At first each new edit applied all earlier ones again, and a page that they did not change kept up to 16. Now it is
applied over their result. Comparing values before rebuilding them came in the same step, and was not timed alone.

Plain calls at first cost about 68 µs of the client's CPU against 57 in 0.3.0 (`sdk/test/bench.ts`, means of four or five noisy
runs). Without a copy of each request by spreading, they cost 58. The bundled client has grown from 13 to 21 kB, gzipped.

## The rules in full

A function gets a copy of the committed value, with earlier calls' edits applied. It runs again for each update, so make ids and read clocks outside it. One that throws is left out, and its error is an unhandled rejection. Versions and `seq` are always those of the committed state, and reads show no edits.

Each watch drops an edit in the very update that has the event's writes, so it shows neither the old value again nor the change twice. An update that comes before the call's answer might have them or not, so it waits for that answer. While an event is slow, others' writes show with a delay of 0.3 to 2 s. The same holds while the call gets no answer at all.

Where the order of edits changes what is shown, as for on and then off, or two new rows, their events run in the order of the calls: the later one is sent once the earlier ones are accepted. Other calls go at once.

| The call | Its edit |
|---|---|
| Succeeds | Gives way to the committed state, also where it guessed wrong. |
| Fails or is refused | Is taken back. |
| Ends in an `UnavailableError` or a `PendingError` | Stays. While it has any watch, the client goes on under the same key until it knows the outcome. A repeat of yours under `error.key` adds no second edit; one under a new key is a second event. |
| Is aborted before the event is known to be accepted | Is taken back, and nothing more is sent. |

## How live pages fit together

- Each page is a watch that ends where the next begins, so a new row pushes none out of the list. A page that has doubled is split. A list that has been loaded to its end keeps showing the end, however it grows.
- No row shows twice, is missing while it moves, or goes back to an older value. One that leaves its page stays as it was until another page has it, or until the query has not found it in the whole list. That costs one more run, with `page.ids`. Edits that are made meanwhile show in that row once it has arrived.

## Details that the manual leaves out

These held at `fccc41ce`, shortly before 0.6.0.

**The npm package: optimistic updates**

| Part | Each function |
|---|---|
| `documents: { [id]: (value) => value }` | Edits a document. `undefined` is absence. |

A watch drops an edit in the very update that has the event's writes, so it shows neither the old value again nor the change twice. For that, its other updates wait for the call's answer, or up to 2 s for a slow event. After 3 s, `onStatus` says that the watch is not current.

A client's optimistic calls run in the order in which they were made. Each is sent once the earlier ones to its program are accepted, and those to other programs have finished. So each takes a round trip, and the wait counts towards `timeoutMs`: make one call for many rows. Other calls and writes do not wait.

The edit is taken back if the call fails, or is aborted before it is accepted. After an `UnavailableError` or `PendingError` it stays, and the client goes on trying while it has any watch. A repeat under `error.key` adds no edit.

A call that may have been sent is settled before a later optimistic call goes, even without a watch. If it timed out, the client sends it again. If it was aborted or refused, also by a proxy that lets other requests through, the client uses up its key, so it either has run already or gets `key_reused`.
