# Deep recursion could not always be caught

**Found by** a tester of programs, in an async function, `JSON.parse` and `flat`. The run failed with `limit_exceeded` though it had a `catch`.

**Cause.** There were three. The hook that notes a rejection ran on the full stack, and its failure ends the run. The engine measures the stack that lies in the guest's memory, and a WebAssembly function takes none of that unless it needs some, so the native stack ran out first. And a chain of iterator helpers had no check at all, which the new test found.

**Fix.** The hook gets the stack's reserve, each function that checks takes 64 bytes, and the direct call from one iterator to the next is checked.

**Cost.** The built-ins that recurse stop sooner, though no sooner than calls do.

**Test.** `deep_recursion_can_be_caught_wherever_it_happens`.
