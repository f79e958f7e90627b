# Numbers pass through a client as their text

**Problem.** A node stores any number as it is written, and any user who may write can put one before every consumer of a feed. [Python stood still](bugs/python-took-an-unreadable-update-for-a-heartbeat.md), and [the PostgreSQL example crashed or rounded](bugs/odd-numbers-broke-the-mirror.md). To refuse such a page would stop the feed just the same.

**Rule.** A number is the language's own if that writes the same value back. Otherwise it is an `ExactNumber`: the nearest float, with its text. So `1.50` comes back as `1.5`, and `0.10000000000000001` as it is.

| Option | Verdict, from reading alone |
|---|---|
| An option that gives values as text | The default would still round a document that is read, changed and written. |
| Keep plain numbers, and remember their texts by the object that holds them | A copy with `{ ...doc }` loses them, and a document that is one number has no holder. |
| Python's `Decimal` | It raises beside a `float` and in `json.dumps`, and has no `1e99999999999999999999`. One user could again stop a consumer. |
| Python's `int` for any length | Printing it raises, and reading a million digits is slow. |
| **A subclass of `Number` and of `float`** | Chosen. Arithmetic goes on as before. In JavaScript, `typeof` and `===` tell it from a `number`. |

**The npm parser.** It once [left a regular expression and a reviver](sdk.md) for `lossless-json`, which was twice as fast on a small page with a large integer. That missed [its memory](bugs/sixteen-digits-filled-a-consumers-memory.md), and that 16 digits anywhere chose it. Now a scan skips strings, and the reviver runs only if a number really needs it. 87 MB of pages with timestamps in microseconds took 233 MiB and 1.0 s of CPU, and before 2,427 MiB and 17 s. Node.js 18 gives a reviver no source text.

**Cost.** Python calls a function for each number that it reads, and walks each value that it writes. That was not measured.
