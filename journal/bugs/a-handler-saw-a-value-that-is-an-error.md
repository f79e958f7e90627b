# A handler saw a value that is too large for its triggers

**Found by** two testers of the core. A write made a derived value 1 MB under 20 triggers. The next handler read the value and committed, while every read of that state got `limit_exceeded`.

**Cause.** Only the store's refusal of a wave told the holder that a value was too large, and the holder remembered the refused length. Whatever had seen the value before that could commit on it.

**Fix.** The holder judges every evaluation, shared or private, by the value's size and its triggers, with the weight function that the store uses (`Audience`). It remembers no refusal. A deploy that adds triggers makes it judge the values that have yet to commit again, and withdraws the uncommitted runs if a value that it has passed may now be too large. The store answers a wave that has missed such a deploy with a plain conflict.

**Cost.** Such a value is an error also where it would have fired nothing: as a first, muted or unchanged value, or between a handler's writes. At first a stored value that gained triggers was not computed again, which was [another bug](a-handler-gets-an-error-that-a-value-never-held.md).

**What failed.**

- The first fix (e7706d5) kept the refusal, made it withdraw all uncommitted runs, and checked private evaluations against the remembered length. A handler that was still running, or whose value was too slow for its wave, still committed on the value. The fix also caused two bugs: [starved handlers](a-shrinking-value-starved-other-handlers.md) and [an outcome that depended on the holder's memory](an-old-refusal-failed-a-handler.md).
- A second fix was built and dropped. It kept the refusal and made runs wait for it. That took 150 lines of waiting, still left a case with indexes open, and touched neither of those two bugs.

**Tests.** Those of `scheduler/large_values.rs`, and `no_handler_commits_on_a_value_that_is_too_large_for_its_triggers`.
