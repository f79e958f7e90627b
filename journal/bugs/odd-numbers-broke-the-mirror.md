# Odd numbers stopped the PostgreSQL example, or were rounded

**Found by** a tester of change feeds. One user's `1e999` crashed it at every start, and `1234.123456789012345678` lost digits.

**Cause.** The npm package made a `number` of all but integers.

**Fix.** [Such a number keeps its text](../exact-numbers.md).

**Test.** `generated JSON comes back unchanged`, and the test of the example.
