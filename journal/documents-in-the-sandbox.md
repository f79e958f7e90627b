# Documents in the sandbox

A hot 50 KB document has to take 2,000 handlers a second that change a few fields, and 800 that read all of
it, on one thread. In throw-away trials made before the first line, one run on such a document took
2.4–4.9 ms in WebAssembly.

## Parse whole, but natively

Commit 5fcfdfb. Rust reads the JSON and writes a tape, from which the guest builds values; on the way back
the guest walks values onto a tape and Rust writes the text. Containers follow their members, so each is
allocated once at its final size. A list of keys is sent once, and becomes an engine shape that all objects
with those keys share. This alone was about ten times faster than the trials, and left room for both targets.

## Lazy views

Commit f80970d, and what we kept. A property whose value has 200 bytes or more is left as a slice of the
host's text. A SIMD scan finds its end. If the program never reads it, the slice is copied into the output.

The hard part is that programs must not be able to tell.

| Means | |
|---|---|
| Proxies or getters | Not built. Descriptors show getters, and a proxy slows every later access. |
| An exotic class that turns ordinary on first touch | Not built. Every fast path in the engine that tests an object's class would need checking. |
| The engine's own lazily initialised properties | Built. It uses them for built-ins, so freezing, spreading, deleting and descriptors already work. |

A view is opened after all if a `toJSON` has been put on a built-in prototype, and its size and nesting count
toward the limits unopened. A test runs 20 kinds of use on lazy and on fully built documents and compares them.

## Figures

`cargo bench -p tidewell-sandbox` at the two commits, side by side, in µs of wall time for a run, on a 32-core
EPYC VM that other work kept at a load of about 90. Each cell is the best round, then the range of the
medians of three executions. The large document has 479 objects in one array.

| | Whole | Views |
|---|---|---|
| Small run, three documents of 500 B | 22; 23–42 | 17; 18–26 |
| 50 KB, two top-level fields changed | 234; 250–489 | 16; 16–26 |
| 50 KB, one element of the array changed | 223; 224–378 | 249; 395–480 |
| 50 KB, all of it read | 321; 326–432 | 322; 330–432 |

Views win fifteenfold where they apply, and cost one more scan where they do not. They once also kept the spelling of a number
such as `1.50`; [spelt-numbers.md](spelt-numbers.md) says what does now.

Under `tidewell`, with one executor of a cluster parsing whole behind a throw-away switch, handlers took 200 against 159 µs for a committed event at
8,000 a second, and 132 against 110 at 14,000. Both times that executor had fewer events, which by itself costs about a tenth. So views save about a tenth there.

## What they do not do

Elements of an array are not lazy, so reading one builds them all. The engine's fast arrays have no lazy
slots, and its slow ones would make a scan of the whole array pay a host call for each element. We did not
build that. Large objects in arrays [became lazy later](cost-of-a-run.md), by another means.

The cache still holds plain text. An index stored with each document would save the scan, but the scan and
the copy together now add only about 10 µs to a run.

## What is built when

A large object, array or string in a property is built only when the run first reads that property. An object of 128 bytes or more in a long array is built only when the run uses its properties, or those of its neighbours. So it is cheap to change one field of a large document, or to insert, remove or move such objects. An array's other elements are all built with it.
