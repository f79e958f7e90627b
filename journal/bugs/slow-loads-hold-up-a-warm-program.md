# Slow loads hold up a program that needs none

**Open.** No fix was tried.

**Found by** a tester of the executor, in 0.6.0. At the default `--memory`, 4,000 programs of one space each read 100 KB, and then five documents whose loads took 3 s. Another program's event, which needed no load, waited 116 s, against at most 1 s with quick loads. With loads of 500 ms it waited 5.6 s, and in an outage 7.2 s.

**Cause.** The waiting runs make the lane short of memory. `has_short_handler` then starts no event while 16 are under way, and the warm one was behind 1,300 that had not begun. Runs that are set aside load their documents again and refill the cache: 147,000 loads finished 33 events in 15 s. The place that each program has for its own loads is also withheld while memory is short.

**Test.** `known_issue_slow_loads_that_fill_the_memory_…` has 600 such programs and a budget of 4 MiB. With 256 MiB the event takes under 100 ms. A first version had 200 programs, which was too few. These are the simulated waits:

| Programs | Budget, MiB | Wait, s |
|---|---|---|
| 200 | 4 | 0.5 |
| 600 | 1 | 38 |
| 600 | 4 | 86 |
| 600 | 16 | 0.5 |
| 1,500 | 4 | 183 |
| 1,500 | 32 | 1.6 |
