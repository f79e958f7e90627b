# One old disk from a recovery rolls all back

**Open,** and without a test. **Found by** a tester of the operator's tools, on real processes of 0.4.0, with a control that passed.

If one store returns from a snapshot taken just after `cluster recover`, and does not hear the others for some seconds, they drop their copies and all later writes are lost. Do not use such a snapshot once the cluster has grown again.

**Cause,** from reading. The snapshot has one voter, and the roll call gives up on absent stores after 2 s. Its new era outranks the true history.

**Untried.** Let such a voter wait for the operator, and let a current voter stop rather than drop its rows.
