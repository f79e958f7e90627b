# A retried timer is reported as done

**Open.** **Found by** a tester who checked a record against the promises. After the retry of a forbidden delayed send, its id showed `done`, although the target's handler threw.

**Cause.** The retry records a success once it has sent the letter, which gets an id of its own. The handler's failure is listed under that one. Timers whose cancel was in doubt share this code.

No fix was tried. `known_issue_a_retried_timer_is_done_…` shows it.
