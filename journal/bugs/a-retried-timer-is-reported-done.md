# A retried timer was reported as done

**Found by** a tester who checked a record against the promises.

**How it showed.** A delayed send failed as `forbidden`, and was retried once its program had the right again. Its handler threw, and yet `GET S/events/{id}` said `done`.

**Cause.** The failure had a local id, which no target can give to an event. So the retry recorded a success under it, and sent a new letter with an id of its own. Timers whose cancel was in doubt shared this code.

**Fix.** A timer that can be retried is listed under an effect's id, for which an empty row takes a place in the outbox. It is then retried as a bounced letter is: with that id, as attempt 2, and with its outcome in the target's space.

**Cost.** One small row for each such failure. One that was listed before `finalize` gets a new id at its retry, which the answer names.

**Test.** `a_retried_delayed_send_keeps_its_id_and_has_its_handlers_outcome`.
