# `for await` did not wait for an iterator's cleanup

**Found by** a tester of programs. When the loop's body threw, an async generator's `finally` wrote after the `catch` had, and its write won.

**Cause.** The engine closed the iterator while it unwound the stack, where it cannot await. It also closed one whose own `next` had failed, which the language forbids. That hid a second fault, which test262 showed in `yield*`: a plain iterator was not closed when a promise from it was rejected.

**Fix.** `guest/corrections.h` compiles the loop with a handler, which awaits `return()` if a turn was under way and throws again. The wrapper of a plain iterator closes it on a rejection.

**Cost.** Four instructions in a turn.

**Tests.** `random_statements_give_what_node_gives` and `a_plain_iterator_is_closed_once_when_a_promise_from_it_is_rejected`.
