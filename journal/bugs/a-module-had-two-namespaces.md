# A small module had two namespace objects

**Found by** a tester of the sandbox's speed changes, half an hour after the change that made it. No release had it.

**How it showed.** A top level that imported its own module, through `eval`, held another object than a run then got from the same import. 0.6.0 gives one object.

**Cause.** [A smaller snapshot](../fewer-steps-in-a-run.md) drops the module's namespace, and the engine makes a new one when asked. It did so even if the program held the old one.

**Fix.** The namespace stays if anything else refers to it.

**Test.** `a_module_has_one_namespace_while_it_loads_and_in_its_runs`.
