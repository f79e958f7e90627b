# A trigger's sends stop its space's other sends

**Found by** a tester of rights. A trigger sent its own program 2,000,000 slow events, and another program's send within the space then waited behind the rest.

**Cause.** A run that stems directly from a client may multiply a full backlog, and a space has one line of sends to itself.

**Not fixed,** and it has no test.
