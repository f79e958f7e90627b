# The deliveries that a backup held went into one log entry

**Found by** a review of the code. It was not shown on real processes.

**Cause.** A hold kept each delivery with its rows, and its end carried all of them out in one step, past admission and with no seal between them. Over 64 MiB of them would make an entry that cannot be sent.

**Fix.** A hold keeps only whom to answer. At its end it tells them to send again, which they do at once or within their usual pause, through admission.

**Cost.** A held delivery is sent twice.

**Test.** `a_hold_delays_deliveries_and_one_that_has_lapsed_is_never_taken_for_unbroken`.
