# A trigger got a derived value that no state had

**Found by** a tester of reads. A handler raised `reserved` while a client raised `stock`. In about 270 of 600 rounds the trigger saw the new `reserved` with the old `stock`, though the client had come first.

**Cause.** The store checked what a wave's runs had read, but not what its derived values had. A direct write could come before the wave and change another of their inputs.

**Fix.** If a wave has writes, the inputs of its values are part of its reads. That holds for values that nobody follows too, since any may become the `before` of a later trigger. A wave without writes needs no check: its values are those of the state that it had seen.

**Cost.** More refused waves, but no lost runs. With a direct write and an event every millisecond on two inputs of one value, on the scheduler tests' clock, an event's median time rose from 2 to 6 ms, and its p99 from 3 to 11 ms. Values with over 1,024 inputs in all conflict with any direct write.

**Test.** `a_value_does_not_commit_with_a_run_if_a_write_to_another_input_came_first`.
