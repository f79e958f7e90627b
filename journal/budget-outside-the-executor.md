# The budget outside the executor

[The node's budget](one-budget.md) was built for work that can let go and wait in line. Most other holders of memory cannot. Options below were reasoned about, unless they have a number. The measurements are in each bug's file, and were made with three cores of a crowded machine.

**Work that others wait for goes ahead.** Finished runs hold their bytes until a leader takes their wave. If the leader then needed room in the whole budget, neither would move. So writes, arriving answers and requests' bodies heed only their own kind's limit, which is half of the budget (`Account::has_room_in_kind`). They still count in the whole, so the kinds that can wait give way. The budget can be passed by that much until those have drained.

## Reads

[The bug](bugs/reads-of-many-spaces-fill-the-memory.md). A read's size is known only once it has been made.

| Option | Outcome |
|---|---|
| Take a page's 2 MiB before each read | Small reads would wait in line with large ones. Kept only for snapshots' pages, which change their pins. |
| Look at the size afterwards | A node has two readers for each core, and each could hold 32 MiB meanwhile. Enough for pages. |
| **Take as the answer grows, or drop it and claim what it seems to need** | A read of named ids guesses from the part that it has. Each further guess is larger, so it ends. |
| Keep the grant until a link has sent the answer | Two choked links would stop large reads for all other nodes. Links keep their own bounds, and a space its 8 MiB of each. |
| Keep it until the client has the reply | The same with slow clients. The gateway's 128 MiB for bodies covers that part. |

## Writes

[The bug](bugs/writes-to-many-shards-filled-the-memory.md). Nothing is taken in advance, since a deletion of 100 bytes can write 32 MiB of events. Each lane counts what each shard has pending, in steps of about 64 KiB, and work waits in the fair queue while the kind is full. A shard's part that has had about 1 MiB within half a second waits from half of that on, so the others mostly pass.

The 8 MiB of each shard stay. They are its share, and keep its log's delay short.

## What clients keep

[The bug](bugs/a-gateways-bounds-added-up-to-too-much.md). Watches, waiting requests and untaken replies last as long as a client likes, and cannot get in line. As two kinds in the budget they could take all of it, and leave accepted events only their overdrafts. The budget is also too small for the watches that a default node holds. So they have bounds of their own.

## Runs that grow

[The bug](bugs/runs-that-grew-on-every-thread-filled-the-memory.md). A run cannot give back a part of its memory, and does not say how much it will want.

| Option | Outcome |
|---|---|
| Take bytes as it grows, with one overdraft | Many runs would each stop halfway, and from then on only the overdraft's holder would move. |
| One number of seats, each for 64 MiB | A default node would run only six handlers of 3 MiB at a time. |
| **Seats for 8 MiB, and then for 64** | 128 MiB and a quarter of `--memory`, half for each, and at least two of each. |

## What the bounds add up to

Each of these loads stays within the manual's rule. All bounds at their peaks together would not: with `--memory 128MiB`, the budget has 200 MiB, bodies 128, what clients keep up to 240, growing runs 208, and [links and inboxes](memory.md#every-budget-and-bound) come on top.
