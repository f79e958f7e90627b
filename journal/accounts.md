# An account for each confined program

**Problem.** At a35585d0 confined programs' events were one sum, excused up to twice the space's size, and every other decision went by the space's whole size.
That left four known issues. After an outage their runs failed for room, which cut them off. Shared changes waited for the owner's data, and counted as failures. Failing sends, and indexes' notes, got the owner refused.

Keeping every event, never refusing the owner and a finite disk cannot all hold. What is left to choose is who waits, and who loses.

## The proposal, and what a review changed

The proposal was to charge each row as it is written, call an account full at a quarter of a pool's free part, and cut a program off if it has not halved after 10 s of waves. It had not been modelled. Walking an outage, a failing program, a slow one and a hostile one through it gave these changes:

| Proposal | Counterexample | Built |
|---|---|---|
| Cut off unless halved in 10 s | No sound program halves a backlog of gigabytes in 10 s, so an outage cuts it off. | Clients that fire a full account get 429, which bounds it. It is cut off only if it still grows, which takes running handlers. |
| Full at a quarter of the pool's free part | A neighbour that uses up the pool leaves all others full at their first event. And one program would refuse writers at 0.4 of the size, where a35585d0 took 3. | An allowance of an eighth, or an equal part. Writers are refused only beyond 3.5 times the size. |
| Sends to a program that is cut off lose their payloads | A committed send is data that cannot be replaced. | They bounce, and are failures of their senders. Within a space that takes the owner's room, so the account is used up first. |
| Charge rows as they are written | It needs a hook in each rule that writes or deletes an event or failure, a migration, and a repair after restores and unreadable rows, where a row's program is unknown. | The count that already reads every row attributes it. Nothing drifts, stored spaces are right at their next count, and no event pays. **The price is that an account lags by one count.** |
| Accounts lie outside the size, so runs go by the rest | A program that sends to itself could then fill its account at will. | A heavy program's runs may not leave it more events than they take. |
| A full account may double before its cut-off (my first draft) | The default size is a fifth of the disk, and seven fifths do not fit. | It may grow by twice its allowance. |

Three more things followed from the walk:

- Deferred events are made while confined programs' pending events are under an eighth of the size, whatever the owner stores. They go in one order, so a slow program delays its neighbours'. Only one with at least the average of pending bytes can therefore be cut off for growth.
- A program that is cut off misses the changes that it is still owed. Otherwise they would become failures without bound, or block the neighbours' for good.
- The verdict `OverShare` failed all confined programs' runs for a second. It now fails only those of the refused wave's programs, and a wave with a heavy program's run is split first.

## What remains

- Documents record no writer, so the shares of three quarters and seven eighths stay for them.
- With over eight programs that have accounts, the allowance depends on their number. A fixed one would let a space grow with each program that it deploys.
- A program that is slower than clients' writes slows the writes that fire it. Nothing tells it from one that is catching up after an outage.
- An owner that keeps sending to its own failing program fills its own room with the bounces in the end, at over four times the size.
- Before `finalize` the list of heavy accounts is not stored. Each account then counts as heavy, and none is cut off for growth.
- The code grew, where it was meant to shrink: `rules/room/` and `confined_triggers.rs` had 938 lines, and have 1,005. The rules for documents' shares stayed, and the check on a heavy program's runs is new.

## Evidence

The four known issues' tests now assert the right values. The simulator passed 200 new seeds of `--confined` and 350 of `--full`, but neither kind fills an account. Only the store's tests do that, without faults.
