# The layout of the code

## The problem

The crates showed the design, but their insides did not. Following one event meant finding its steps among 21 files
of a space and 22 of the store's rules, in alphabetical order. Four sets of files imported each other in a circle.
Commit 4ee73bd has that layout.

## Options

| Option | Result |
|---|---|
| Flat folders, with the order in a comment | What we had. The order was invisible in a listing. |
| A folder for each step of an event | Chosen. `executor/space` has six and `store/rules` three. What crosses them is `pub(in …)`, so nothing became visible outside. |
| A trait between the switchboard and a node's threads | Not tried: each method would have had one or two implementations, and no other use. |
| Each thread's inbox in a file of its own | Chosen. The switchboard knows the inboxes, and the threads know both. |

The simulator became a `world`, its `machine`s and their `faults`, which import in one direction. Six fields of a Raft
group became `Retention`, which decides how much log is kept.

After each step, 40 or 60 seeds from 7000 on gave the same `tidewell-lab sim --json` as before, byte for byte.

## What stays

| Where | Why |
|---|---|
| The circle of peer, dial and connection in `net` | It is the design: a waiting queue dials, a dial makes a connection, and a connection that ends may leave a queue waiting. |
| The circle of `recover`, `install` and `fetch` in `replica` | They are steps of one state machine. Moving their types to a fourth file would hide the circle, and part each type from its logic. |
| `Want` in the executor, beside `Load` on the wire | Most variants are alike, but a want names a cache's cell or a program's line, of which the store knows nothing. |
| The command's client, beside the lab's | One blocks and retries for a person. The other is asynchronous, and can make exactly one attempt, as a recorded history needs. |
