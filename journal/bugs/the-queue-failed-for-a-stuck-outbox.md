# The queue failed for a stuck outbox

**How it showed.** With a bad block in an only copy's outbox, `GET S/queue` answered 500, just when the manual sends the operator there.

**Cause.** One failed read failed the whole listing.

**Fix.** The last copy that is asked names what it cannot read, and lists the rest. It finds the targets as deliveries do, by their counters.

**Test.** `the_backlog_names_the_effects_that_no_copy_can_read_and_lists_the_rest`.
