# Numbers that carry their spelling

A handler that only incremented `n` turned `{"n":0,"eth":1.000000000000000001,"usd":99999999999999.99,"a":[1.50]}`
into `{"n":1,"eth":1,"usd":99999999999999.98,"a":[1.5]}`.

A [view](documents-in-the-sandbox.md) was meant to prevent that, and had five holes. It guessed from a number's length
whether a double would give it back, and took 20 bytes for safe where 16 are. Elements of arrays cannot be views. A whole
document or payload that is one number cannot either. Views stop after 16 MiB of documents. And `{ ...doc, n }`, the
commonest way to change one field, opens them all. An untouched `1e400` in an array even failed the run.

Strings were never at risk: their escapes are made canonical when they enter the system.

## Options

Only the last was built. The others fail on paper.

| Means | |
|---|---|
| An exact test, and a view of each array that holds such a number | Spreading, `push` and `filter` still round every number that they pass. |
| A table for each run, from double to text | Every `1` that the run writes becomes `1.000000000000000001`. |
| A note on each container, used if the member still has the same double | `d.eth = 1` would keep the old digits, which is a wrong value of a new kind. Each built-in that moves members must move notes. |
| `JSON.rawJSON` objects in place of such numbers | `doc.price * 2` stops working for `1.50`. |
| A spare NaN that points to the double and its text | Built. |

The engine's values are NaN-boxed, it makes all its own NaNs the same, and it gets the double out of a value through one
function, in 45 places. We replace that function. To all other code a spelt number is a float, which is copied as 64 bits
through variables, spreads, maps and sorts. Any arithmetic makes a plain number. So the spelling follows the value itself,
and no built-in had to change.

Floats have no reference count, so a spelling cannot be freed. Each is kept once in a hash table, inside the run's own
memory limit, and the reset drops it. A run that reads one document again and again does not grow.

The host marks a number only if writing its double would give other text. Up to 15 digits with no exponent, it need only
look for a last zero. Otherwise it writes the double and compares.

`JSON.stringify` does not see spellings. The language fixes what it gives, and programs hash and compare its output.

## Cost

Instructions for a run of each case in `crates/sandbox/benches`, counted by Cachegrind as the difference between two
numbers of runs. The guest is as in a release; of the host, only the sandbox crate was fully optimised.

| Case | Before | After |
|---|---|---|
| `small` | 160,179 | 158,728 |
| `total` | 57,606 | 57,578 |
| `touch` | 261,556 | 260,995 |
| `edit` | 3,602,223 | 3,566,547 |
| `compute` | 24,638,386 | 24,642,897 |

We expected `compute`, whose digest is often a float, to pay a percent or two for the extra test. It pays 0.02%. The others gain,
presumably because a property's number is no longer scanned twice. None of these documents has a spelt number.

Cachegrind cannot run the benchmark as it is. The compiler's worker is started as `/proc/self/exe`, which is then
Valgrind, and rustix asks the kernel for a vDSO that Valgrind has unmapped. The counts come from a copy with a ready `Code`, a
fixed number of runs, and rustix's `PR_GET_AUXV` request spoilt so that it reads `/proc`.
