# A run that fitted its memory failed once it was hot

**Found by** a tester of compiled programs. `chart(load(days))` began with `series = series.map(…)`. It succeeded at first, and after 300 small events always exceeded 64 MiB.

**Cause.** The interpreter uses its caller's stack for parameters, so assigning to one frees the argument. Compiled code counted a copy, and had the interpreter copy too, so the argument lasted until the return.

**Fix.** A call says which of its arguments the caller has no more use for. A function that can assign to such a parameter takes the argument over.

**Elsewhere.** What a getter had made stayed alive until the next call of a built-in, so through any loop without one. It now also goes at each turn of a loop, at a return, and before the interpreter does an instruction.

**Tests.** `assigning_to_a_parameter_frees_its_argument` and `what_a_getter_has_made_is_freed_before_a_loop_goes_on`. In the checked engine, `tests/programs/frames.rs` compares live objects and peaks.
