# The checker judged feeds in quadratic time

**Found by** the last check of 0.6.0, whose hour of faults had to be judged in 20 parts.

**Cause.** A new consumer begins every few seconds. For each piece of its state, the check went over all earlier writes of that space.

**Fix.** A state is looked up in each id's list of values, and a consumer that has had nothing passes over no writes. These are the seconds for the record of six minutes:

| | Before, a release build | Now, a debug build |
|---|---|---|
| Without the consumers' pages | 3.3 | 5.9 |
| As recorded | 13.3 | 6.5 |
| With each consumer ten times | 106 | 29 |

An hour has about the pages of the last line, and ten times the writes, which multiplied only the old figure. No real hour was judged.

**Test.** `each_way_to_mislead_a_consumer_is_found` holds the findings. None asserts the speed.
