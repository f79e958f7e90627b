# A new secret of the cluster changed what idempotency keys meant

**Found by** testers of events, of the clients and of the operator's tools.

**How it showed.** After the documented change of the secret, a repeated `DELETE S` erased the next tenant, and a repeated deploy, secret, retry or removal got 409.

**Cause.** The gateway hashed those requests under a key derived from the cluster's secret, so that a disk would not let anyone test guesses at a program's secret.

**Fix.** The store hashes the request, and uses a key only for a secret's value. Matching under `--old-secret-file` too would not have been enough, since that option goes after minutes. So a space keeps the keys of its keyed hashes in a row that is encrypted and reencrypted with its secrets. At the first start after the upgrade, each space with keys of format 2 gets that row.

**Cost.** A leader hashes a keyed deploy's source. After the upgrade `tidewell_store_spaces_to_reencrypt` counts those spaces until they have the row.

**Tests.** `a_guarded_write_keeps_its_key_through_changes_of_the_secret`, `the_hash_of_a_secrets_value_depends_on_the_clusters_secret`, and `the_keys_of_format_2_hold_through_a_later_deletion_and_a_change_of_the_secret` on rows that 0.2.0 wrote.
