# The executor's parts and steps

## The problem

[The last attempt](shape-of-a-space.md) gave each part of a space a folder. But any step that spanned two parts became a method of `Space`, in the folder of one of them.
So `Space` had 225 methods in 51 files, and 54 files imported each other. Any of those methods could change any part, and nothing showed which it did.

A script then listed, for each method, the parts that it touched, by itself and through its calls. Nearly all reached four or five, but mostly by way of six small ties.

| Tie | Cut by |
|---|---|
| Ending a job took its shield out of the committer, and its count out of the graph. | Shields and that count belong to the scheduler. |
| Waking a job asked whether clients' reads were under way. | The scheduler counts those. |
| The rules for turns asked the graph which values triggers follow. | That follows from the programs alone, so the view knows it. |
| Indexes and reads that lacked something called the code that parks a job, which can fail jobs of any kind. | They return what they lack, and the step parks the job. |
| The feed asked the committer whether a fate was overdue, and the graph asked it what the last wave had said. | Each keeps that fact itself. |
| Usage and the gate asked the committer how far the space had committed. | The view knows it. |

Without those, the parts fall into layers.

## Options

| Option | Verdict |
|---|---|
| Move `struct Space` into a file that imports nothing (*reasoned*) | The circle of imports goes, since a method call needs no import. Nothing becomes safer. So the test counts calls too. |
| A trait for each part, named in each function's bounds, as Restate's state machine has for its tables (*reasoned*) | There a table has several implementations. Here each would have one, and two parts could not be borrowed at once. |
| Each layer owns the one below (*reasoned*) | The top still reaches everything. |
| A part's methods take the lower parts as arguments | Chosen. A signature says what may change, and what may only be read. |
| A struct of references, where that would be three or more arguments on dozens of methods, like quinn-proto's `SendStream` | Chosen for three jobs: `Deriver`, `Answerer` and `Publisher`. |

## The result

| | Before | After |
|---|---|---|
| Methods of `Space` | 225 in 51 files | About 120 in 15, which see no part's private fields |
| The largest circle, of imports and calls | 54 files of imports alone | 10 |
| Circles between top-level modules | All of `space` and what it shares | None |

`crates/executor/tests/imports.rs` holds the last two rows. It also checks the order of the layers, which is that of the list in `lib.rs`.

A script moved the methods and worked out their arguments. The order of steps changed in three rare places: a caught-up index's reader gets its shield just after the index's job ends,
a read that blocks at a cut is parked after the others have boarded, and a watched query in doubt pins what it waits for. The scheduler's 371 tests and 295 seeds passed. The seeds' output was not compared byte for byte.

"Room" now means only stored bytes, apart from `Runner::has_room`. `Allowance` became `Forbearance`, `Window` `Portions`, one `Standing` `Demand`, one `Readers` `MemoryLine`, and `WatchRoom` `WatchMemory`.
Programs are served in *rotation*, so that a turn in the code is only what the store grants.

## What stays

- `Scheduler` has about 140 methods in 16 files. A job's life, its waits and its shield call each other, and that is the largest circle beside the graph's.
- A `Job`, a `Cell` and a `Node` are records with public fields, so whoever is handed their part can change them.
- `Answerer` names eight parts, of which it changes six.
