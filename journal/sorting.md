# Sorting as V8 does

## The problem

dinero.js split €10.00 three ways and gave the odd cent to another person in a handler than in a page. Its comparator
never returns 0, as `a < b ? -1 : 1` does not. The language leaves the order open for a comparator that contradicts
itself, so the engine was within its rights, and the differential test had only consistent ones.

QuickJS sorts by quicksort, and makes that stable by comparing the items' first places after a 0. With no 0, ties land anywhere.

## Options

| Option | |
|---|---|
| Any stable merge sort that asks "is the later one less?" | Not built. It mends `a < b ? -1 : 1`, but `a > b ? 1 : -1`, booleans and shuffles by `random() - 0.5` depend on which pairs are asked. |
| Ask both ways, and treat a contradiction as a tie | Not built. It doubles the calls, and V8 does not keep ties in order for `a > b ? 1 : -1`. |
| Make the same comparisons in the same order | Built, in `guest/sort.h`. |

For arrays V8 uses Tim Peters's merge sort. Ours is written from that algorithm, with one merge and one gallop for both
directions where V8 has two of each. Typed arrays with a comparator get a plain top-down merge sort, which passes the earlier item first.
Both work on a copy, and write every item back. The engine had skipped those that kept their place, which shows when
a comparator overwrites the array, or when the array is frozen and already in order: that now throws, as in Node.

`tests/differential/sorting.ts` compares a digest of every call and of the result with Node 20's, for 2,000 seeded sorts. A later V8
that merges its runs in another order would differ only above 63 items, and that test would show it.

## What it costs

CPU time for a run, the best of 49 rounds of `benches/runs.rs` on a shared machine. The comparator is `a - b`.

| Sort | Before | After |
|---|---|---|
| 8 numbers, with the run itself | 15 µs | 16 µs |
| 100 | 73 µs | 65 µs |
| 10,000 | 13.0 ms | 10.7 ms |
| 10,000, 99% in order | 10.1 ms | 1.5 ms |
| 10,000 of four values | 11.7 ms | 2.8 ms |
| 10,000 strings, no comparator | 6.4 ms | 3.1 ms |
| An `Int32Array` of 10,000 | 14.2 ms | 6.3 ms |

The machine's speed varied up to twofold between rounds. By medians the last three rows gain 2.5, 2.2 and 1.5 times.

## What the old sort had stored

At first the upgrade kept derived values and index rows. That gave wrong answers: an index whose key is a sorted list held 0.3.0's order, and a query
that sorted the same list to look it up found nothing.

| Option | |
|---|---|
| Tell users to deploy changed code | They cannot know whether a package of theirs has such a comparator. |
| Only for programs that call `sort` | Not built. A header is converted without its space's code, and nearly every bundle has the word. |
| Read a header of format 3 as all stale, as those of formats 1 and 2 are | Built. Each space computes its values and scans its indexes once, and their readers wait for that. |

A corrected value fires its triggers, also if the space's last commit skipped them. Only where followed values were still behind that commit does the
correction count as a part of it. The test is `what_format_3_sorted_otherwise_is_computed_again_and_fires_triggers`.
