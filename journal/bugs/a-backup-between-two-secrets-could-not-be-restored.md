# A backup from during a change of the secret could not be restored

**Found by** a tester of the operator's tools. With 600 KB of prefixes' secrets, every restore stopped after its rows, and the live cluster refused to remove a feed.

**Cause.** Between the two rounds each secret is stored twice, and both copies counted against the 1 MiB of the settings.

**Fix.** Only what the operator has set counts: no second copy, and no keys. The settings can so take a little over 2 MiB.

**Test.** `settings_fit_their_limit_during_a_change_of_the_secret_if_and_only_if_they_did_before`.
