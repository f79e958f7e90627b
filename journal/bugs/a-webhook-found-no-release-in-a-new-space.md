# A webhook found no release in a new space

**Found by** a reading of the manual. A genuine webhook for an unused name got 401, which providers do not retry.

**Cause.** No webhook began a space, so that strangers could not make any.

**Fix.** It is verified against the release's hook and the prefix's secret first, and then begins the space. A name that has been deleted still needs another first use.

**Test.** `a_genuine_webhook_begins_a_space_with_its_release_and_a_forged_one_does_not`.
