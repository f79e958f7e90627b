# Limited requests lost their order

**Found by** a tester of what leaves a space.

**How it showed.** Under `atOnce: 1`, after eight seconds of unknown time, first attempts came as 33, 432, 433, 34.

**Cause.** A request whose start failed was forgotten, and its limit let the next through. In a full space, each was moved ten seconds on, with the same effect.

**Fix.** A first attempt that cannot start goes back to its limit, with all that have passed it since, and the limit closes for a second.

**Test.** `whichever_edits_fail_each_answer_is_stored_and_each_limit_keeps_its_order`.
