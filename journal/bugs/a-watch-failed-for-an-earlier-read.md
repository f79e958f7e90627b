# A watch failed for an earlier read

**Found by** the simulator. A watch that was sent just after a fault of loads had been cleared ended with `load_failed`.

**Cause.** Equal watches share a topic. A newcomer takes a state only from a read that began after it, but took any read's failure.

**Fix.** If a watcher has come during a read that fails so, the topic reads once more. It takes no further watchers, who could otherwise put the failure off for ever.

**Cost.** One more read, and such a topic is not shared any further.

**Test.** `a_watch_fails_only_by_a_read_that_began_after_it_…`.
