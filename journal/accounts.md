# An account for each confined program

**Problem.** At a35585d0 confined programs' events were one sum, excused up to twice the space's size, and every other decision went by the space's whole size.
That left four known issues. After an outage their runs failed for room, which cut them off. Shared changes waited for the owner's data, and counted as failures. Failing sends, and indexes' notes, got the owner refused.

Keeping every event, never refusing the owner and a finite disk cannot all hold. What is left to choose is who waits, and who loses.

## The proposal, and what a review changed

The proposal was to charge each row as it is written, call an account full at a quarter of a pool's free part, and cut a program off if it has not halved after 10 s of waves. It had not been modelled. Walking an outage, a failing program, a slow one and a hostile one through it gave these changes:

| Proposal | Counterexample | Built |
|---|---|---|
| Cut off unless halved in 10 s | No sound program halves a backlog of gigabytes in 10 s, so an outage cuts it off. | Clients that fire a full account get 429, which bounds it. It is cut off only if it still grows, which takes running handlers. |
| Full at a quarter of the pool's free part | A neighbour that uses up the pool leaves all others full at their first event. And one program would refuse writers at 0.4 of the size, where a35585d0 took 3. | An allowance of an eighth, or an equal part. Writers are refused no sooner than then. |
| Sends to a program that is cut off lose their payloads | A committed send is data that cannot be replaced. | They bounce, and are failures of their senders. Within a space that takes the owner's room, so the account is used up first. |
| Charge rows as they are written | It needs a hook in each rule that writes or deletes an event or failure, a migration, and a repair after restores and unreadable rows, where a row's program is unknown. | The count that already reads every row attributes it. Nothing drifts, stored spaces are right at their next count, and no event pays. **The price is that an account lags by one count.** |
| Accounts lie outside the size, so runs go by the rest | A program that sends to itself could then fill its account at will. | A heavy program's runs may not leave it more events than they take. |
| A full account may double before its cut-off (my first draft) | The default size is a fifth of the disk, and seven fifths do not fit. | It may grow by its allowance. |

Three more things followed from the walk:

- Deferred events are made while confined programs' pending events are under an eighth of the size, whatever the owner stores. They go in one order, so a slow program delays its neighbours'. Only one with at least the average of pending bytes can therefore be cut off for growth.
- A program that is cut off misses the changes that it is still owed. Otherwise they would become failures without bound, or block the neighbours' for good.
- The verdict `OverShare` failed all confined programs' runs for a second. It now fails only those of the refused wave's programs, and a wave with a heavy program's run is split first.

## The second round

The first version had bought its bound with two losses, and a space could still take five times its size, which by default is the whole disk.

| It did | Why that was wrong | Now |
|---|---|---|
| Replaced the replies of a full program that was cut off with errors | The send had been handled, and its answer was gone for good. | Replies arrive. What bounds them is that such a program's runs may ask for no more. |
| Bounced its own space's sends | The bounce took the same bytes, and one with `replyTo` could not be retried. | They arrive. |
| Filled accounts at 3.5 times the size, and excused 4 | Twice the disk of a35585d0. | They fill at 3, and 2.5 are excused. |
| Went by the last count alone | A count of a large space takes long, and writes go on. | What has been written since counts too, beyond half the size. A quarter refused writers too soon, since overwritten rows are in it. |
| Deferred shared changes from seven eighths on | That threshold was from before events had accounts. | It goes by the size itself. |

**Twice is impossible.** a35585d0 took writes until a space held three times its size, and then all runs failed. To refuse no sooner, and yet to let the backlog run, the space must be full later than its accounts are. Half the size is that slack.
The excess over it takes the owner's room, but not confined programs' share, or one program's backlog would fail its neighbours' runs.

Four questions about a program became one, `standing`, whose answers are in order: light, heavy, full and cut off. Its three rows are cached, where each question had decoded them again for each program.

**Accounts are still found by counts.** An account that is exact at each write was thought through again, and not built:

- The owner's size is a count less the accounts. Both must be of the same rows at the same moments, so the count must attribute rows anyway.
- It would add a row to each confined event and wave, and hooks to the rules for events, failures, deferred changes and notes. That is more code, where less was wanted.
- No answer depends on it. The lag only moves the moment of a retryable refusal, and the bound on the disk now goes by each write.

## What remains

- Documents record no writer, so the share of three quarters stays for them, with its overshoot of an eighth.
- With over eight programs that have accounts, the allowance depends on their number. A fixed one would let a space grow with each program that it deploys.
- A program that is slower than clients' writes slows the writes that fire it. Nothing tells it from one that is catching up after an outage.
- An owner that keeps sending to its own failing program fills its own room in the end, at 3.5 times the size. Keeping each payload on a finite disk allows nothing else.
- Before `finalize` the list of heavy accounts is not stored. Each account then counts as heavy, and none is cut off for growth.
- **The code was meant to shrink, and has not.** By `wc -l`, `rules/room/` and `confined_triggers.rs` had 938 lines at a35585d0. They grew to 1,026, and have 971 after the pass below. Four more, `is_confined`, have since moved elsewhere, and only about three are needed just before `finalize`.

## Saying each step once

| It was | Now |
|---|---|
| A count asked of each row ten times which family it is of, and settled the accounts after each table | It classifies a row in one place, and settles where it pauses. |
| Three callers each stored a size, cleared the books or judged them | `store_count` |
| A wave's confined runs were measured together, and again for each heavy program | Once for each program |
| Two functions waived the quota, and two served a listing's recount | One each |
| Three places looked for a pending event in their own way | `pending_event`, in the queue |

That took 55 lines, and changed no answer. Three new helpers lie outside the count: `pending_event`, `Problem::overloaded` and `Family::place`, 18 lines together. Other files use the first two. The other 33 would each cost a promise or a speed (*reasoned*):

| Could go | Lines, about | Price |
|---|---|---|
| The state between light and cut off | 25 | An outage's backlog fails its program's runs again. |
| The cache of the books | 6 | Three reads for each question about a program. |
| What confined programs may risk during a count | 6 | Near the ceiling, one that only overwrites would wait for each count. |
| Deferring the heaviest programs first | 8 | A light program waits behind a slow neighbour. |

An account's bytes are exact for the rows that the last count saw, except that a deferred change is charged whole to each program that is owed it. Nothing simpler than [the hooks above](#the-second-round) makes them exact between counts.

## Evidence

The four known issues' tests assert the right values. The simulator's `--accounts` fills the accounts of a slow and a failing program under faults, and requires each change, send and reply. 162 seeds passed, with 424 writes that waited for a full account.

## Details that the manual leaves out

These held at `fccc41ce`, shortly before 0.6.0.

**Customers' programs: documents**

Posts and webhooks for them then get 413. Their runs fail if they add to the space or have a result of over 128 bytes. Their schedules, requests with `replyTo`, derived values and indexes wait. What they have begun can overshoot by about an eighth of the size. Each further event leaves at most a small outcome.

An index that waits through a write is built again once there is room. A listing shows a derived value that waits so with the error `limit_exceeded`.

**Customers' programs: accounts**

Each confined program has an **account**: its pending events, its failures, and the changes that it has yet to be told of. Accounts take none of the space's room, and nor do the notes that its indexes keep of writes. They are measured whenever the space's size is counted, so each step below can come a little late.

| When | What happens |
|---|---|
| The account is over its allowance, and all that the space holds is over three quarters of its size | The program takes on no new work: posts and webhooks get 413, and its schedules and requests with `replyTo` wait. Its runs go on, unless they would leave it more events than they take. |
| Its failures alone are over the allowance, and the space holds more than its size. Or handlers add another allowance to its full account. | The program is **cut off**. For failures, only programs that have some divide the allowance. |

So an outage cuts nobody off, and loses no event. A program that is too slow for clients' writes makes those wait, until you pause it.

| For a program that is cut off | |
|---|---|
| Changes that it has yet to get an event for | **Its `onChange` misses them.** One `limit_exceeded` failure has their seqs as its payload: `{ "after": 17, "through": 90 }`. Each further miss gives it a new id, so dismissing it by an outdated one gets 404. |
| Sends from other spaces | They fail there as `undeliverable`, with their payloads. Retry them later, or send again after a `replyTo` has had the error. |
| Sends from its own space, and replies | They arrive. |

Dismiss its failures, or let it catch up. It is told of changes again after the space's next count. If all accounts together pass two and a half times the space's size, the excess takes the owner's room. That happens if your own programs keep sending to one that fails.

**Limits: disk**

A space may store `--space-size`, by default a fifth of the smallest store's disk, at that disk's present size. All that it holds but its last 1,000 log lines counts, uncompressed, including derived values, indexes, queues, failures and unexpired keys. It can overshoot by an eighth, by what it writes while it is being counted, and by the answers to HTTP requests that are under way. [Confined programs](../docs/confinement.md#room) stop at three quarters. Their failed and waiting events have accounts of their own, which can take up to two and a half times the limit besides.

| In a full space | |
|---|---|
| Posts, upgrades, secrets, commits that set a document, and deploys of a new program, source or config | Get a `retryable` 413. Repeat them under their keys once there is room. |
| Derived values and indexes | May add another eighth of the limit, or 1 MiB. Then those that would grow wait for room, and reading them fails with `limit_exceeded`. An index still drops deleted documents. |
| Sends and replies for it, its requests with `replyTo`, and [deferred events](../docs/confinement.md#what-programs-still-share) | Wait. If it is full only with its own undelivered effects and deferred events, they go on, and it can hold twice its limit. |
| Schedules | Wait, and then tick once. |
| Requests under a key that free nothing, such as a commit whose `expect` fails | Get 413 once their kept answers take a 128th of the limit, or 64 KiB. |
| Reads, deletions, dismissing and retrying failures; pausing, confining, rolling back and removing programs | Work, so you can make room. Beyond twice the limit, a deletion that fires several `onChange` of unconfined programs gets 413 while the space has failures. |

A store keeps `--disk-reserve` free, by default a tenth of its disk and at most 4 GiB, and room for compacting its files. That is mostly an eighth of the free disk or less. If compactions lag, [writes slow down](../docs/data-folder.md#when-something-is-wrong), and are not refused for it. So data can fill about four fifths of a small disk, and three quarters under heavy writes.

With less free, a store is **nearly full**. All spaces with a copy on it then act as full ones, except that they refuse with 429. Accepted events may still add a 64th of `--space-size`, between 1 and 32 MiB, and then wait. Derived values and indexes may add as much, and then events that read them wait. Its shards move to stores with four times their size free, if there are any. To replace a lost copy, a store needs twice its size free. Add a store, enlarge the disk or [delete spaces](../docs/spaces.md#deleting).
