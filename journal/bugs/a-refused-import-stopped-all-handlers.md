# A refused import stopped all handlers of its space

**Found by** a tester of programs. A followed value waited through an outage. One commit that skips triggers waited for it and got 503, and from then on no handler ran until the outage ended. With no fault, such a commit made an unrelated handler wait 7 s for an index. No release had it.

**Cause.** While the commit was [first in line](steady-skipping-commits-starved-other-writers.md), the store refused every wave with writes. The executor then held its handlers until the followed values were current, and nothing told it that the commit had gone.

**Fix.** While its handlers wait, the executor asks once a second with a wave that has no runs. To run them again instead would spoil the evaluation that all are waiting for. And a commit that only waits holds up no wave whose writes leave the followed values alone.

**Cost.** Handlers go on up to a second after the commit is refused. A wave with writes that leaves a followed value behind walks the readers of those writes. Once one handler has had to wait, all of the space's do, and a client that keeps repeating the commit keeps them waiting.

**Tests.** `handlers_go_on_once_the_import_that_they_waited_for_is_refused`, `a_waiting_import_holds_up_no_handler_whose_writes_no_followed_value_reads`.
