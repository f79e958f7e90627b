# Slow loads hold up a program that needs none

**Found by** a tester of the executor, in 0.6.0. At the default `--memory`, 4,000 programs of one space each read 100 KB, and then five documents whose loads took 3 s. Another program's event, which needed no load, waited 116 s, against at most 1 s with quick loads. With loads of 500 ms it waited 5.6 s, and in an outage 7.2 s.

**Cause.** The waiting runs make the lane short of memory. `has_short_handler` then starts no event while 16 are under way, and the warm one was behind 1,300 that had not begun. Runs that are set aside load their documents again and refill the cache: 147,000 loads finished 33 events in 15 s. The place that each program has for its own loads is also withheld while memory is short.

**Fix.** An event that finds no place runs on trial. If it would have to wait, it goes back to its line before it has asked for anything, so the bound on memory holds. Four short places, each for 100 ms, let such an event wait after all, with up to eight loads that pass the caps. Lines that wait for a place get one from both ends, and that wait is no sign of an overload.

These are the longest simulated waits, with 600 programs, 4 MiB and loads of 3 s:

| | An event without loads | One with a quick load |
|---|---|---|
| Before | 86 s | Not run |
| Trials alone | 2 ms | 55 s |
| With short places | 2 ms | 4 ms |

The last row also held with 6,000 programs, with loads of 500 ms, and in an outage. With 1 MiB the warm program's post was then refused, until the wait for a place counted as one for loads. In the tester's case the event had not run after 20 s, and now runs at once.

**Cost.** While memory is short and 16 of a space's handlers wait, an event that needs a load may run up to that load once more.

**What is left.** An event that needs a load, and comes while four others have just taken the short places, waits among the slow ones. The slow ones themselves still lose their reads and load them again.

**Tests.** `slow_loads_that_fill_the_memory_hold_up_no_other_program`, `known_issue_an_event_that_comes_amid_slow_ones_…`.
