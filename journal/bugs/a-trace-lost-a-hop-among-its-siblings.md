# A trace lost a hop among its siblings

Found by a tester of `tidewell trace`. After a fan-out of 3,000, one send's trace lacked its times and its failed child.

**Cause.** A search of a large chain was narrowed only by time, and gave the first 4,000 notes. Siblings share their time.

**Fix.** If that is still too much, nodes are asked for the steps of the hop's known descendants and of their children, until no new one comes or 2 s have passed. That needs version 7.

**Test.** `cli/tests/api/traces.rs`: `one_of_thousands_of_siblings_…`.
