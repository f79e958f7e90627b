# A failure of 0.1.0 could run after its sender had heard of it

**Found by** a reading of the changelog of 0.2.0. A reply is an effect's final outcome, yet a retry of an old failure applied the effect after its sender had been told that it failed.

**Cause.** 0.1.0 took the `replyTo` off an effect or a request as it sent the error, and listed the rest. Its rows are the same with a reply and without, so the store cannot tell.

**Fix.** Such a row is read as one that needs force. A plain retry gets 409 `already_replied`, and `?force=true` or `--force` retries it. Refusing them for good would have lost the work of those that had no `replyTo`. Clients' events and triggers never had one, and are retried as before. Force does nothing for a failure that is known to have had its reply.

**Cost.** One more step for 0.1.0's failed effects and requests that had no `replyTo`.

**Test.** `a_failed_effect_of_format_1_is_retried_only_by_force_since_its_sender_may_have_had_a_reply`.
