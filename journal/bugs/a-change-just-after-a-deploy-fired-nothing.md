# A change just after a deploy fired nothing

**Found by** a tester of events. In 4 to 48 of 120 spaces, a value went from false to true right after its deploy, and its program's `onChange` never ran.

**Cause.** A derived value's first stored state never fired its own program. But writes do not wait for that state, so it could already hold a change.

**Fix.** The holder notes what is written and deployed while such a value is new, and says in the wave whether the value read any of it. The store spares the program only if it did not. A holder that opens the space learns the same from the change rows. So that those suffice, a wave with writes is refused if it has not seen a deploy, in spaces with triggers on derived values.

Always firing the first value would be simpler, but would run the triggers of programs that have come to rely on a quiet deploy.

**Cost.** In doubt the first value fires, without `before`: after a handover between the value's first wave and its first value.

**Test.** `a_first_value_fires_its_own_program_only_if_it_holds_a_change`.
