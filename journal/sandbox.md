# The sandbox

Programs come from tenants who do not trust each other, and share the executor's process. A run has to be
stoppable at any instruction, has to wait for a load without noticing, and must leave nothing behind. The
throughput target leaves it about 40 µs. Two parts have their own entries: [clean state](clean-state.md)
and [documents](documents-in-the-sandbox.md).

## The engine

The choice rests on throw-away trials made before the first line, of a 2 KB program with three reads, a
write and an effect.

| Engine | One run | |
|---|---|---|
| Native QuickJS-ng, instance reused | 27–44 µs | Eight one-line programs ignored its interrupt for over 8 s, and promises caught its abort. |
| Boa | 280–491 µs | |
| QuickJS-ng in wasmtime, fresh instance | 107–184 µs | All eight stopped, and no `catch` ran. |

We took the third and set out to make it as fast as the first. It now takes 17–30 µs on a program of the
same shape. The price that stays is interpretation: a loop that makes two calls a turn costs about 150 ns a
turn. Its machine code shows why: the program counter lives on the stack, and each bytecode checks the epoch.

The guest has one import. Its C only builds and walks values; every check and limit is in Rust, which
treats what the guest sends as hostile.

## Pausing

A run is a future that owns its instance and a fiber. The executor's view of the space is borrowed for one
step only, so the run cannot keep it. Storing a raw pointer for each step would work; instead the run leaves
its question in a mailbox and suspends, and the runner answers and resumes it. That costs two fiber switches
a read, which did not show in the profile, and the runtime's only `unsafe` is loading the precompiled code
and the constructor described below. [The pointer won later](cost-of-a-run.md).

Time is the thread's CPU clock, summed over the run's slices. One slice is charged at most 100 ms, in case
the clock ran on while a virtual machine was stopped. The thread that advances the epoch parks when no
runner is in the guest.

Our first bound on memory was wrong. It stopped admitting runs once the paused ones held too much. But runs
are admitted while they are small, so hundreds could then grow to 64 MiB each, and a single large one could
keep every small one from starting. We found this by reading, not in a test. Now a run that wants over 2 MiB
more waits inside `memory.grow` until it is the only large one on its thread, and that one does not count
against admission.

## Stripping types safely

oxc recurses as deep as the source nests, and the node aborts on any panic.

| Option | |
|---|---|
| Count brackets first | Not built. `!!!!…`, `a=>a=>…` and `a?a:a?a:…` nest without any, and telling a regular expression from a division takes a parser. |
| A thread with a huge stack | Not built. 2,000 brackets had overflowed an ordinary stack, so a million could commit gigabytes. It does nothing about backtracking or panics. |
| A child process | Built. It has 64 MiB of stack, and gives up after 3 s of CPU time or 384 MiB. |

The child is the running executable, diverted by a constructor before `main`. A hook in `main` would be
plainer, but test binaries have none, and forgetting it would start a second node. Children are reused, so a
2 KB source takes 1–2 ms to compile and evaluate. A test feeds it 31 ways to nest, each filling 1 MiB.

The limit of 256 counts brackets. Counting the depth of the syntax tree would refuse an honest `else if`
chain, so that has its own limit of 2,048.

## Building

`rquickjs-sys` does not publish the path of its C sources. Running `cargo metadata` on the workspace would
need every member's dependencies, so the build script asks offline about a package that depends on nothing
else. It then runs the engine's set-up, stores the resulting memory in the module, and compiles that for
x86-64-v2. `Sandbox::new` takes 6 ms.

## Smaller findings

- The engine's `JS_NewAtomLen` can take a UTF-8 key for the Latin-1 key with the same bytes, so that `é` finds `Ã©`. Keys go by way of strings instead.
- JavaScript prints 2^60 as plain digits, which would be read back as a `BigInt`. Such numbers are written with an exponent.
- `JSON.stringify` turns a `Map` into `{}`, and a rejection in a promise that nobody awaits goes unseen. Both would commit a wrong state in silence, so both fail the run.
- We expected a plain `switch` to beat the emulated computed goto, which goes through two tables. The loop took 1,517 µs before and 1,539 µs after, so the change was taken out.

## Details that the manual leaves out

These held at `fccc41ce`, shortly before 0.6.0.

**Programs: runs**

- Work at the module's top level is done once and reused, unless it logs, reads the time or draws a random number. Only then does it count against each run's CPU limit. A deploy gives it 1 s.

**Programs: `ctx`**

| In handlers only | |
|---|---|
| `event` | `{ id, key, stream, seq, acceptedAt, attempt, source, cause }`. `source.kind` is `user` (with `user`, and the token's `claims` if it has any), `effect` (with `space`, `program`, and another space's [`tenant`](../docs/spaces.md#tenants) unless that is 0), `reply`, `schedule`, `hook` or `change`. In `onChange`, `stream` is the prefix. |
| `send(address, payload, options)` | Posts an event to `program/stream` or `space/program/stream` after the commit. A program in another space must list the sender in its `acceptFrom`, as `"space"`, `"space/program"` or `"*"`. A name that was used before needs [its tenant](../docs/spaces.md#tenants), in the address and in `acceptFrom`. |
