# A refused rollback committed later

**Found by** testers of the record and of events. A customer's rollback got 403, and its delayed first attempt later undid a fix. And a post ran after its 404, once another request had used its key.

**Cause.** Only a post's and a deletion's 404 were kept under their keys, and another request could overwrite the former.

**Fix.** Deploys, upgrades, retries, dismissals and cancels keep the store's 400, 403 and 404. Every kept answer binds its key. To need no new kind of row, such a refusal is stored as a mismatch with a label. A leader of 0.4.0 answers its repeat with 412.

**Cost.** A corrected request needs a new key, as the manual has always said.

**Still open.** [A full space's 413 and an absent space's 404](../a-posts-404-is-final.md#what-is-left), the 413 for a space's declarations, and a retry's 409.

**Tests.** `a_deploy_or_upgrade_that_was_refused_for_the_spaces_state_never_commits_under_its_key`, `a_post_that_was_not_found_never_runs_under_its_key`.
