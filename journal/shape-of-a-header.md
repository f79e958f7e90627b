# The shape of a header, and where a write waits

## The problem

A space's header had grown to 44 fields in one flat struct. Each edit copied it several times, compared it and encoded it whole,
and an event takes two edits. Nothing showed a reader which fields an event touches.

## What was built

A hot part of 16 fields, and six cold parts by topic, with a row each. [The format](stored-rows.md#the-header) lists them.

- The cold parts lie behind one shared pointer, and are copied only when a rule borrows one to change it. An edit that ends with the
  pointer that it began with neither compares, writes nor tracks them.
- Otherwise each part is compared with the stored one. No rule marks anything as changed, so none can forget to.
- The hot row has a bit for each cold row. A row that is listed and missing makes the header malformed. One that is not listed is never read.
- Formats 1 to 3 are read into the same type, with no bit set, so the next write stores all parts. A backup keeps the header in one row,
  so a restore still opens a space in one step.

| | Before | After |
|---|---|---|
| Fields that an ordinary edit copies, compares and encodes | 44 | 16, and the bits |
| Bytes of each copy | 608 | 264 |
| Bytes in memory for a space | 608 | 664: 264, 384 cold, 16 of counts |
| Bytes encoded in an ordinary edit, for the golden file's five spaces | 55, 59, 73, 77, 93 | 28, 27, 46, 48, 48 |
| Their cold rows | none | 1, 1, 2, 4, 6, of 5 to 14 bytes and a key each |
| Bytes written for an event, by the example `event_cost` | 1,077 | 1,019 |
| Its µs for an event, in two runs of an optimized development build on a busy machine | 11.5, 11.0 | 12.5, 11.1 |
| Engine reads for a header that is not in memory | 1 | 1, and 1 for each cold row |
| Lines in `crates/store/src` | | 149 more for the header, 25 more for the barrier |

## What did not come true

- **No gain in CPU showed.** The gain is 5% of the bytes written.
- **The code grew.** Sharing the fields with which all old headers begin saved 81 lines. Storing by parts took 118, and their types 39.
- **Readers pay.** A read or a load takes its header from a snapshot, with every cold row, though it needs few of them. That cost
  has not been timed. If a profile shows it, a reader should fetch a part when it first needs it.

## Options that were weighed, and not built

- A flag for each part, set by whoever changes it. It can be forgotten, and it writes a part that was set to what it was.
- A pointer for each part. A change would copy less, but each copy of a header would count six references.
- The lease and epoch as a cold part. They are about half of the hot row. But each load needs them, and an event that wakes its space changes them.

## One barrier

Turns, alternation and a backup's cut each had a queue of writes, with its own count of bytes and its own way to be emptied when a leadership
ends. Now `reason_to_wait` says whether and why a write waits, and `WriteBarrier` holds it. The three modules only say when their reason begins and
ends. The simulator checks that each held write has a deadline.

Each reason keeps its own budget of bytes. With one for all, a space that is full of writes behind a turn would refuse posts during a cut, which
it took before. After a cut, writes go on space by space, in each space's order. No order holds between spaces.

Restores looked like a further queue, and are none: they refuse writes. A delivery during a cut is not kept either. Only its sender is, to be told to
send it again.
