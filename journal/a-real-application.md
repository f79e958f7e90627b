# A benchmark like a real application

The workloads of 0.3.0 change two numbers in a document, under keys of one form. An event path that is tuned on them alone could leave
indexes, triggers, timers, replies and large documents as slow as before, or make them wrong. `projects` uses all of those, and
[another entry](benchmark-rules.md#workloads) has its mix. The hard part was to check it exactly under an open loop.

## Timers

Whether a timer fires depends on when the next event for its issue was accepted, which the generator cannot foresee. Only the last option was built.

| Option | Verdict |
|---|---|
| Timers that are moved have an hour's delay, and others are never moved | A lost cancel would not show within the run. |
| One sum of all that fired | A race may end either way, so the check would have to try subsets, and a busy space has thousands of races. |
| The handler returns its event's time and whether the timer had fired. A timer that finds its issue changed leaves a document. | Each timer is judged by itself, for 8 more bytes in each record. |

Within a second of the due time both outcomes pass, since clocks may differ by that. A timer that is lost or cancelled wrongly only there goes unseen.

## The rest

- Triggers fire once for each commit, and runs share commits. The answers' `commitSeq` tells which did, so the model predicts each `before` and `after`.
- A derived value over all rows of the indexes would run at every event, which no real program wants. A query reads them once, at the end.
- The first index of labels used `keys`. It passed on the new code, and 0.3.0 refused to deploy it. It now has one key.

## A small edit of a large document

`hot --doc-bytes 50000` looked like the measure, and gave 122 KB between nodes for an event at 300 a second. But a client also replaces
the document 100 times a second, and at higher rates many edits share one commit. Its edits are at the document's very start, too, which flatters any delta.
`edits` inserts, deletes, moves and rewrites parts anywhere in 1,000 documents.

## 0.3.0

Three nodes of both roles and the generator shared four cores of a busy machine, with shared connections. Each row is one run of 10 or 15 s, so the CPU times are rough.

| For one event | CPU | Between nodes | To disks |
|---|---|---|---|
| `projects`, 500/s | 4,040 µs | 22 KB | 64 KB |
| `projects`, 1,000/s | 2,470 µs, 1,330 of them in lanes | 20 KB | 45 KB |
| `edits`, 500/s, with documents of 48 KB | 3,030 µs | 97 KB | 209 KB |
