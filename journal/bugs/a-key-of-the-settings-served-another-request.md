# A key of the settings served another request

**Found by** a tester of recorded histories. Another release under a used key went in force. A rollback's repeat got 404 once its release was forgotten.

**Cause.** Key and request were hashed together, so a reuse could not be seen. The rollback fetched its release before it looked at the key, and adding a provider fetched its keys first.

**Fix.** From version 7 the two are kept apart. Each request looks at its key first.

**Test.** `a_key_of_a_change_of_the_settings_serves_no_other_and_its_repeat_needs_no_release`.
