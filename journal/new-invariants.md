# Invariants that the simulator lacked

It passed 6,000 seeds while testers found over a hundred bugs, since its workload left their kinds out. Each kind below got a scenario of its own, so the pinned seeds run as before.

## Putting bugs back

One build had all these faults, each behind a variable of the environment. Each test then ran with one of them, on no more seeds than the checks give it.

| Fault | Caught by |
|---|---|
| `renew_indexes` keeps a removed program's index | `--twins`, seed 6 |
| A space that opens skips `renew_indexes`, so only a cold one is wrong | `--twins`, seed 6 |
| A top level that drew a random number is reused | `a_run_ends_alike_whether_it_is_its_codes_first_…` |
| `lack` finds room for any arrival, answer, run or derived value (four faults) | `--full`, seed 0: the spaces `Letters`, `Answers`, `Triggers` and `Derived` |
| Ticks or replies do not ask for room | `--full`, seed 0: `Ticks` and `Replies` |
| A full space is never counted again | `--full`, seed 0: it does not reopen |
| `follow_up` has no limit | `no_work_starves_beside_many_programs_…` |
| Spaces do not wait in line for room | `no_work_starves_beside_other_spaces` |
| Every cancel that a doubt leaves open counts | `--timers`, seed 3. A hundred ordinary seeds had missed that. |
| A node goes by its own clock | `--timers`, seed 0 |
| Each lane gets its own age clock | The audit, in seed 2 of `--twins` |

Five of those were planted again on the code of 0.5.0, and were caught again: both of `renew_indexes`, room for any arrival and for any derived value, and `follow_up`. So were two more:

| Fault | Caught by |
|---|---|
| `check_tenant` admits every tenant | `no_write_or_token_of_one_tenant_…`, seed 0 |
| The scrub skips the log's files | `the_scrub_finds_and_mends_what_would_fail_a_start` |

The test of an only store's loss of power fails if its recorder ignores the log's syncs. `--ready` failed without any such fault, in [2 seeds of 150](bugs/a-ready-cluster-stopped-at-one-loss.md).

The test of starvation found [a new bug](bugs/a-long-handler-starved-in-its-own-space.md).

## Sizes, steps, clients and the checker

| Fault | Caught by |
|---|---|
| A reply weighs only its error's message | `--bulky`, seed 0 |
| The executor ignores `TooLarge`, or `TooManyValues` | Ordinary seeds 0 and 39 |
| Each document of a commit visits each reader | `no_step_visits_more_rows_…`: 2.4 million visits in place of 41,000 |
| An upgrade counts its indexes for one program only | `no_order_of_deploys_upgrades_and_removals_…` |
| Optimistic calls to different programs do not wait; a proxy's 404 is final; a refusal forgets an unanswered attempt | "commits follow the order of optimistic calls…" |
| A watched query ends with `not_found` | "once mishaps end, every watch is current…" |
| A failed run's reads are not checked | `WrongFailedRead`, seed 43 |
| A server-sent update lacks a document | `WrongUpdate`, seed 0 |
| `after` or `through` ignores its id | `WrongQueryAnswer`, seeds 9 and 36 |
| A secret URL is not hidden in answers | The audit, seed 0 |
| A value counts as stuck after 7 s of an outage | The scheduler's oracle |
| Stopping a confined program leaves no gap | `stopping_a_confined_program_behind_an_import_…` |

Seventy ordinary seeds missed two more: ignoring `TooMuchDerived`, and keeping an index whose `version` has changed. So do the first 120 for the former, which takes a wave of 40 MiB. `a_wave_with_more_derived_values_…` catches it.
The latter was not planted again on its own.

A failed run has no receipt, and so no known seq. Its error carries what the receipt would have, and the checker looks for a fitting state between two runs of its room.

The rule on sizes found [a new bug](bugs/a-refused-wave-came-back-as-large.md).

## Wrong first tries

- **Counting turns.** Short runs rightly get many turns for one slice of a long one. The test now demands an end within 4,500 steps, beside a backlog that outlasts them. That figure was fitted: the rota lets about 260 quick steps go before each slice.
- **Dating an event by its seq's last stamp.** One seed in six failed, and some timers seemed to ring before they were set, probably since a deposed leader had used the seq again. A post is now dated between its sending and its answer.
- **Counting leaders by terms.** A term can leap, which made the allowance of a full space boundless.
- **Asking the simulated `/readyz`.** It answers 200 until a store's first readings.

## Limits

- Each new leader grants a full space its allowances anew, and `--full` accepts that. It has no HTTP requests or indexes.
- The ordinary checker lets one wrong clock excuse a second. Two that are wrong at once still excuse whatever any clock showed, even among five stores.
- A step's visits are counted only for changes of documents, and its bound of 80,000 noted rows was set after a first one of 40,000 had failed.
