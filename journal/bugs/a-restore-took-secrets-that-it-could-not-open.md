# A restore took secrets that it could not open

**Found by** a tester of the operator's tools in the code, and shown by another.

**Cause.** The check went by a space's header, which names no key while its secrets are being reencrypted or lack theirs. Such a backup went into a cluster without the key, where its requests would wait.

**Fix.** The command sends the secrets themselves to be opened. A backup of a cluster that had lost a key would then never restore, so `--accept-lost-secrets` leaves the check out.

**Tests.** `a_secret_that_cannot_be_opened_is_found_whatever_its_header_says`, `a_request_goes_on_with_its_key_and_secret_but_only_in_a_cluster_that_can_open_the_secret`.
