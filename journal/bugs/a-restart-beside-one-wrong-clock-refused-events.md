# A restart beside one wrong clock refused events

**Partly open, with a proof.** **Found by** a reader of 0.6.0, which did it on purpose. With one of three clocks over 400 ms off, every event got 503 for as long as another machine was down. Any rolling restart could meet that.

**Cause.** Two clocks that differ prove no time, and the nodes had forgotten which of them had just been outvoted.

**Fix.** [Each node remembers an outvoted clock's offset](../a-proved-time-stays.md#one-wrong-clock-beside-a-dead-machine).

**What stays.** A clock that goes wrong while the third machine is already down still stops events. That entry says why.

**Test.** `a_clock_that_was_outvoted_and_has_not_moved_since_…`.
