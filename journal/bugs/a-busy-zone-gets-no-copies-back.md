# A busy zone gets no copies back

**Open,** and without a test. **Found by** a tester of the operator's tools, on real processes of 0.4.0, with a control that passed.

A zone that returns with busy CPUs gets no copies back, unreported.

**Cause,** from reading. Moves that mend zones must pass the check for spare CPU.

**Untried.** Treat them as repairs.
