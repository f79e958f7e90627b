# A slow read saw the next tenant

**Found by** reading, while [tenants got numbers](../tenants.md).

**Cause.** The leader checks a read's token, and a reader answers later, from a newer snapshot and perhaps on another copy. It refused only while rows were being erased. A read that was held up until the next tenant had written got that tenant's documents.

**Fix.** A reader refuses if the last deletion's seq is above the one at which the leader let the read pass.

**Test.** `a_read_that_a_deletion_overtakes_sees_nothing_of_the_next_tenant`.
