# A closed space held up a change of secret

**Found by** a tester of the operator's tools. After an interrupted `restore --space`, a change of the secret never ended, and nothing named the space.

**Cause.** Re-encrypting used an ordinary edit, and repeated its refusal for ever.

**Fix.** It takes closed spaces too.

**Tests.** `a_space_that_is_being_put_back_holds_up_no_change_of_secret`.
