# A redelivered webhook was dropped after a restore

**Found by** a tester who followed up earlier leads. `restore --space` erased what a webhook had written. The provider delivered it again and got 202, but nothing ran.

**Cause.** The restore only added the backup's keys to the space's own.

**Fix.** It first forgets the keys of all webhooks whose events are no longer pending, and then adds those that the backup had handled.

**Cost.** A key that the backup has begins its seven days anew. A handler that runs again sends its requests again, as after a whole restore.

**Tests.** `a_restore_of_one_space_forgets_the_keys_of_all_but_pending_webhooks`.

**Failures were overlooked,** as a tester of the operator's tools found. A webhook that had failed lost its key, so the operator's retry and the provider's repeat both committed. One that the backup had as failed kept its key, so it never ran again once its retry was erased. A failure and a pending retry now count as not handled, on both sides: `a_webhook_that_has_failed_counts_once_after_a_restore`.
