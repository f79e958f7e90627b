# A `new` of a `new` called its class

**Found by** a tester of compiled code. `new (new Proxy(Row, {}))(1)` threw a `TypeError`, cold and hot, as in 0.6.0.

**Cause.** The compiler rightly prints it as `new new Proxy(Row, {})(1)`. The engine's inner `new` then went on to take every later list of arguments.

**Fix.** A `new` takes one list.

**Test.** `a_new_of_a_new_gives_each_its_own_arguments`.
