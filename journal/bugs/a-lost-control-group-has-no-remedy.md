# A lost control group has no remedy

**Open,** and without a test. **Found by** a tester of the operator's tools, on real processes of 0.4.0, with a control that passed.

If all the control group's stores are lost, `recover` and `give-up` each advise the other, and the surviving spaces cannot be listed or backed up.

**Cause,** from reading. Giving up needs a controller, and nothing can begin that group again.

**Untried.** Rebuild it from the survivors' newest map.
