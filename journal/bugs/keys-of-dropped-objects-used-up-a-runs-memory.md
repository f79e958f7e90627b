# The keys of dropped objects used up a run's memory

**Found by** a tester of compiled programs. `seen[text] = true` on a short-lived object, for 400 documents of 200 KB in turn, exceeded 64 MiB.

**Cause.** A run keeps up to 2,048 shapes until its end, and a shape holds its keys, however long.

**Fix.** A shape is kept only if no key has over 64 characters. Nor may one be a symbol of the program's, which could hold any amount through a `WeakMap`.

**Test.** `the_keys_of_dropped_objects_are_freed`.
