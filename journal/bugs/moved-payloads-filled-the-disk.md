# Moved payloads filled the disk for good

**Found by** a tester of the limits.

**How it showed.** Delayed sends that took 72% of a disk fell due together. Within seconds no byte was free on two or all of three stores, which then restarted every 5 s with `log: nospace`.
Deleting documents under an `onChange` did the same, and so did retrying all failures, and a backlog of events that passed their payloads on.

**Cause.** Those rules counted as adding nothing, but wrote each payload again. A nearly full disk also held back every effect, even a space's own, so the step that would have freed the room waited.

**Fix.** [Every byte takes room](../every-byte-takes-room.md). A space's own effects go on, and others' do while half of the reserve is free.

**Tests.** The five `…_never_fill_the_disk`.
