# An event that was set aside was unknown to its poster

**Found by** a tester of the operator's tools, with one flipped bit on every copy. The admin saw the event as failed, but its poster got a final 404. After the operator's retry it ran, so a poster who had posted anew got it twice.

**Cause.** Only the unreadable row names the poster, so the [stand-in's](an-unreadable-event-held-up-those-behind-it.md) outcome was nobody's. A malformed event's was too. And a retry that was set aside has another seq than its id, so it showed as accepted for good.

**Fix.** Whoever may ask after events is shown a stand-in's outcome, which has one of two fixed errors and no data. A pending retry is also looked up under its seq. A dismissal that can read the row gives the event's own id an outcome.

**Cost.** Any poster can learn that the event at a seq could not be read. Asking after a pending retry takes another look-up.

**Later.** A retry whose row was never read again [showed as accepted](an-unreadable-retry-showed-as-accepted.md) once its stand-in's outcome had expired.

**Tests.** `the_poster_of_an_event_that_is_set_aside_…` and `the_poster_of_a_malformed_event_…`.
