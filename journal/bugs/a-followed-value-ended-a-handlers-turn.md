# A followed value ended a starving handler's turn

**Found by** a tester of the core.

**How it showed.** A handler listed 300 followed values of 15 ms each, while a client wrote their input. It was still pending after 120 s.

**Cause.** A followed value that had missed waves stopped all handlers once it was computed, and sent a wave. That used up the turn without the handler, and the next turn was a short one again.

**Fix.** Such a value does not stop handlers while the turn waits for one. It goes in that handler's wave.

**Cost.** Its trigger is told when the handler has ended or the turn has lapsed.

**Test.** `a_handler_that_reads_seconds_of_followed_values_ends_while_their_input_keeps_changing`.
