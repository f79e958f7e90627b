# A trigger's sends stop its space's other sends

**Found by** a tester of rights. A trigger sent its own program 2,000,000 slow events, and another program's send within the space then waited behind the rest.

**Cause.** A run that stems directly from a client may multiply a full backlog, and a space has one line of sends to itself.

**Fix.** The store no longer holds a space's own sends for a backlog. Any run fails that multiplies a backlog of a million, and at two million so does one that sends that program a single event from another.

**Cost.** Such runs of clients' posts used to commit, and their sends waited. They are now listed as failures, and can be retried. What is in the outbox by then still arrives, so a backlog can pass either limit by a million.

**Test.** `the_runs_of_clients_own_events_cannot_raise_a_backlog_without_bound`.
