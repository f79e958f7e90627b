# The rules in parts

## The problem

Every rule was a method of one struct, `Edit`: 359 methods in 62 files, and each could change all 32 of its fields, the whole header, the whole cache and any row.
`Shard` had 48 fields, which 34 files shared. A reader could find a rule, but could not tell what was safe to touch.

A script listed who wrote what. Ownership was nearly there already: of 66 families of rows, ten had two writers and none had more. Nothing said so, and nothing kept it so.

## Options

Only the last was built.

| Option | |
|---|---|
| Restate's way: a rule is generic over its storage, and a bound such as `S: WriteStateTable` names each table that it writes | A caller needs all its callees' bounds. Its commands are leaves, but our rules call each other in circles: accepting an event can fail it, which sends a reply, which is accepted. So nearly every rule would need nearly every bound, and be compiled once for each caller. |
| A struct for each part, which borrows just its own fields | The same circles: a part must lend its callee what it does not hold itself. |
| A wrapper for each part, with `Deref` to the edit | It hides nothing, and a borrow of one field would borrow all. |
| **One struct with a type parameter that names the part** | Chosen. |

## What was built

`Edit<'_, part::Queue>` has the same layout as `Edit<'_, part::Outbox>`, but other methods. There are 26 parts (`store/part.rs`).

- **Any part may read everything.** A wrong read is a local bug, and reads are most of the code.
- **A family of rows names its one writer** in its type, so `self.put(&EVENTS, …)` compiles only in the queue. Deleting a space, restoring it, expiry and re-encryption may write any row, by methods of other names.
- **The header, the cache and an edit's other state are lent.** A part gets a method for each field that it may change, from one table (`store/rules/edit/parts.rs`). Most fields have one owner, and a few have two or three.
- **A call into another part shows,** as in `self.outbox().send(…)`, and compiles only if the table lists it. The step from part to part is a cast of a pointer, which is the crate's only `unsafe`.

The conversion was one script, since other work was under way in the same files. It changed about 850 lines and no behaviour. Thirteen calls had to have an argument computed first.

`Shard` now has 20 fields. Its folders each keep their state private: `spaces`, `leases`, `drain`, `waiting`, `chores`, `quota`, `life`, `standing` and `overview`.

## What is still wide

- The parts' calls still form circles, and the shard may start a rule of 23 parts. The table shows that, and does not forbid it.
- `Shard`'s methods can all call each other. Only its data is divided.
- A part's files lie in the folders `events`, `effects` and `direct`, and not in one of their own.

A second reader then compared the path with quinn-proto and Restate's state machine, and **did not pass it.** A part that calls another, as with `self.queue()`, gets the callee's whole `Edit`, and with it all that the callee may call.
22 of the 28 parts form one circle, and `Family::new` is public. In the executor, `Job` has 42 public fields, and `View` shows its cache and loader. The reader proposed five steps:

1. Handles that give only the callee's entry points, with tests that must fail to compile.
2. Actions in place of the calls that close the circle, and a test of the layers.
3. Private fields for `Job` and `View`.
4. A split of `Gathered`, and a waiver of the quota that ends with its scope.
5. A split of `finish_handler`, and the remaining names.

## Names

| Name | Its one meaning | The others are now |
|---|---|---|
| `Allowance` | None is left | `IndexCredit` for writes under an index that lags, `SocketCredit` for a WebSocket, and `MemoryBound` for a node |
| `Ticket` | A copy's, in replication | `RequestTag` for a request across its tries, and `Lapse` for a waiting client |
| `Window` | Replication's | `WorkLimit` in admission |
| `Turn` | A holder's lock against direct writes | `QueuePlace` in admission, `Admitted` for watches, and `BorrowedWorker` for the compiler |
| `Period` | A stretch of keys and outcomes | `TickSizer` |
| `Tick` | The pace of a node's commits | `NextTick`, a schedule's row |
| `Lane` | A thread for spaces | `HostLine`, of HTTP requests |
| "Room", in the rules | The bytes that a space may store | `backlog_bound` for a queue's length |

`Claim` and `Errand` still have three meanings each, and outside the rules "room" still has several.

Renaming the schedule's row failed the test of pins, which holds the names of stored types too. It keeps its old name there.
