# A value that was refused for its triggers kept its error

**Suspected** by a tester from the code, and then shown by the test. After a handover, removing the triggers left the value's `limit_exceeded` in place.

**Cause.** Only the holder that had the refusal knew to try again after a deploy.

**Fix.** The refused value gets one more input, the prefix `@/triggers`, which each deploy disturbs. It is stored with the others. An error that 0.2.0 stored lacks it, and stays until an input or its program changes.

**Test.** `a_value_that_was_too_large_for_its_triggers_comes_back_under_another_holder`.
