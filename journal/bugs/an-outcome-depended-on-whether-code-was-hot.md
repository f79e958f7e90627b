# An outcome depended on whether the code was hot

**Found by** our own measurements of compiled code. Under 2,000 calls, `JSON.parse` nested 14,417 deep cold and 15,617 hot. A run near its CPU limit fails cold, and passes hot.

**Cause.** Only calls of programs' functions were charged fixed costs. All else measured the real stack. And the CPU limit is on time.

**Fix.** Each function through which the engine recurses is charged too, and the real stack is twice as large, so that the count comes first. That rests on costs which we chose from the sizes of clang's frames. A recursion through a large frame that we have missed would still meet the real stack.

**What stays.** The CPU limit. No cure was built, since each undoes something that users want: charging compiled code threefold takes its gain away, and a limit in instructions says nothing of the time in built-ins, from which the limit protects other spaces. It is a known issue.

**Tests.** `the_engine_recurses_equally_deep_below_compiled_calls` and `calls_nest_equally_deep_whether_compiled_or_not`.
