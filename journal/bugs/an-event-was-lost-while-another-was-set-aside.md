# An event was lost while another was set aside

**Found by** a tester of the operator's tools, from reading; the test then showed it. Of three queued events, one was listed as a failure, one stayed queued, and one was gone.

**Cause.** Setting events aside walked the queue twice: for the unreadable rows, and then for the count and the oldest of the others. A row that went bad between the two was in neither, and the queue's floor passed it.

**Fix.** One walk gives all three.

**Cost.** None.

**Test.** `an_event_that_becomes_unreadable_while_another_is_set_aside_is_not_lost`.
