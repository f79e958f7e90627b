# A closed space holds up a change of secret

**Open,** and without a test. **Found by** a tester of the operator's tools, on real processes of 0.4.0, with a control that passed.

An interrupted `restore --space` holds up a change of the secret, and nothing names the space.

**Cause,** from reading. Re-encrypting uses an ordinary edit, and repeats its refusal for ever.

**Untried.** Re-encrypt closed spaces too.
