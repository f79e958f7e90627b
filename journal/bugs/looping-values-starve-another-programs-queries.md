# Looping values starve another program's queries

**Found by** a tester of rights. Beside 2,000 derived values that loop, and a handler that lists them, a trivial query got 503 for 25 s.

**Not fixed,** and the cause is not traced. All programs' values and queries share one line.

**Tests.** None. With the same scenario in the scheduler's tests, the query was answered.
