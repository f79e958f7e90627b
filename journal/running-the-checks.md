# Running the checks

**Problem.** `make test` took 20 to 27 minutes on 32 cores, and every change waited for it. The aim was ten, with no test dropped.

**Where the time went.** A cold build takes about 105 minutes of CPU, and all Rust tests together only 35, which is one minute of the machine.
The rest was waiting: `cargo test` runs its 41 binaries one after another, each as long as its slowest test. Then came the examples, and then npm's
files, one at a time. One test slept for 130 s, five for over 30, and the simulator's batches used four threads.

## What was done

| Step | Effect |
|---|---|
| `cargo nextest`, which schedules the tests of all binaries together | All Rust tests in 373 s, beside other builds |
| The longest tests start first, the simulator runs apart, and timeouts are settable (`timeoutMs`, `--snapshot-idle`, `--renew-every`) | The others in 157 and 176 s. These three were not timed apart. |
| npm's files, six at a time | 187 and 192 s. Four at a time took 251 s. |
| One build, whose list of binaries nextest is given | Clippy holds cargo's lock while the tests run |

A clean clone now passes in **607 s**: 374 for the build and 232 for the rest. That is one run, beside two loaded clusters, and after the build also
beside a batch of the simulator at idle priority. It has not been timed on an idle machine.

## What failed, and what it costs

- With a load average near 200, two tests ran out of their 90 s. The one with 30,000 timers takes 10 s alone, so it looked like a hang. It was not:
  sixteen copies on three cores all went on steadily and took 83 to 100 s. So whatever needs no real time runs at a low priority, and the limits stay.
- A third test got 429 on a starved machine, where admission rightly slowed writers whose triggers fell behind. It now repeats those writes, so it
  no longer shows that they are never slowed, which was a claim about speed.
- The low priority made the simulated fleets, which are one thread each, end last, after 300 and 350 s. They run with the ordinary tests.
- Each test is a process, so the API's tests no longer share a cluster, and no longer meet as neighbours by chance. `cargo test` still runs them that way.

## Not tried

The build is now the larger part. RocksDB's C++ is its longest step, and Cranelift, which only the sandbox's build script uses, the next. Both are
compiled at level 3, and a lower level would trade their time against slower tests.

## A full disk, and a starved machine

One run on a fresh clone never ended. The examples and the Rust tests failed, `npm test` waited for over an hour, and nothing was printed, since failures were shown only at the end.
Its logs are lost. The disk had 14 GB free, and a later fresh build took 12 GB before any test had written data, so a full disk is the likely cause. `npm test` now has limits, and names the cause.

At load averages of 200 and more, `a_join_and_a_rolling_restart_…` and `a_cluster_grows_to_twelve_stores_…` failed in two runs of two. Six copies of the first on three cores failed at least four times,
each after nodes had said that they lag: such a node declines shards for [a minute or more](health.md#the-rules-in-040), and the test waits until every node leads one. The second's cause was not seen.
At a load average of 500, five more tests of whole clusters failed, and their output was lost when that run was stopped.
No test's own limits were changed, nor was that rule. The runner's limit for the three simulated slow fleets rose from 20 to 50 minutes. The second [still fails now and then](bugs/a-pause-between-moves-passed-for-their-end.md).
