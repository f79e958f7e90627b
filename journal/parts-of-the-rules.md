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

`Edit<'_, part::Queue>` has the same layout as `Edit<'_, part::Outbox>`, but other methods. There are 28 parts (`store/part.rs`).

- **Any part may read everything.** A wrong read is a local bug, and reads are most of the code.
- **A family of rows names its one writer** in its type, so `self.put(&EVENTS, …)` compiles only in the queue. Deleting a space, restoring it, expiry and re-encryption may write any row, by methods of other names.
- **The header, the cache and an edit's other state are lent.** A part gets a method for each field that it may change, from one table (`store/rules/edit/parts.rs`). Most fields have one owner, and a few have two or three.
- **A call into another part shows,** as in `self.outbox().send(…)`, and compiles only if the table lists it. It gives [a handle](#the-second-readers-five-steps) with the callee's entry points. The step from part to part is a cast of a pointer, which is the crate's only `unsafe`.

The conversion was one script, since other work was under way in the same files. It changed about 850 lines and no behaviour. Thirteen calls had to have an argument computed first.

`Shard` now has 20 fields. Its folders each keep their state private: `spaces`, `leases`, `drain`, `waiting`, `chores`, `quota`, `life`, `standing` and `overview`.

## What is still wide

- The parts' calls still form circles, and the shard may start a rule of 23 parts. The table shows that, and does not forbid it.
- `Shard`'s methods can all call each other. Only its data is divided.
- A part's files lie in the folders `events`, `effects` and `direct`, and not in one of their own.

## The second reader's five steps

A second reader compared the path with quinn-proto and Restate's state machine, and **did not pass it.** A part that called another, as with `self.queue()`, got the callee's whole `Edit`, and with it all that the callee may call.
22 of the 28 parts formed one circle, and `Family::new` was public. In the executor, `Job` had over 40 public fields, and `View` showed its cache and loader.

| The reader proposed | What was done |
|---|---|
| 1. Handles that give only the callee's entry points, with tests that must fail to compile | `store/rules/entry_points.rs` lists about 235 of the parts' 475 methods, and says which of those the shard may call. A `Handle` has nothing else, and four examples on it must not compile. Only `format` can make a family. |
| 2. Actions in place of the calls that close the circle, and a test of the layers | **Not done.** See below. |
| 3. Private fields for `Job` and `View` | Other parts read a job, and change it by the named steps of `scheduler/access.rs`. They get the view's cache by `cache()` or `cache_mut()`. That shows each writer, but any holder of `&mut View` may still be one. |
| 4. A split of `Gathered`, and a waiver of the quota that ends with its scope | Its 23 fields are in six groups by subject, and four remain alone. The waiver is an entry point of the quota, so only listed parts have it. **It still lasts for its whole edit.** |
| 5. A split of `finish_handler`, and the remaining names | Six functions: the effects, the checks, the reasons to run again, the journal's entry, the cause and the writes. The names are below. |

The result has not been reviewed again.

**Why a table of signatures.** A handle must keep its edit private, so its methods cannot lie in the parts' own files. Three ways would have spared the table (*reasoned*):

| Option | |
|---|---|
| A folder for each part, and Rust's privacy | It hides methods, but not `put`, the lent state or the calls, which all parts have under the same names. |
| A handle that derefs to the edit, and shadows those names | `**handle` gets round it, and each new method is open by default. |
| A trait for each part's powers, imported only in its files | One `use` gets round it. |

A script wrote the table from the calls that existed. Its methods only forward, and are always inlined.

**Why the circle stays.** Most of its edges are writes whose order is the behaviour. Accepting an event may fail it, which lists a failure and sends a reply, and each of those takes the next seq or number.
As actions that run after the rule, they would take other seqs, and the rule could no longer read their rows. That is a new design, with a simulation of its own.

**Why the waiver is not scoped.** The check for unasked growth looks at the edit once, at its end, and any check for room also waives it. With a scope, what a rule writes outside that scope would be judged for the first time, so some edits that a full space takes today would be refused.
The old form, `self.needing_no_room().put(…)`, only looked scoped. It is now a statement of its own.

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
| `Claim` | What rows assume about the time, in replication | `BuildToken` for an index's build, and `MemoryHold` for a paused run |
| `Errand` | A space's work on another thread | `Directive` for a store's foreman, and `Brief` for a topic's upkeep |
| `Room` | Only the chat room of the lab's checker | `InboxMemory`, and `LeadCapacity`, which keeps its old name on the wire |

Outside the rules, many predicates are still called `has_room`, each about its own receiver. `Standing` and `Account` have several meanings each.

Renaming the schedule's row failed the test of pins, which holds the names of stored types too. It keeps its old name there.
