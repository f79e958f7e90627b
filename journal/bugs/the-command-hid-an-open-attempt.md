# The command called a refusal final while an attempt was open

**Found by** a tester of the clients.

**How it showed.** `tidewell post` passed a stalled node, and printed the next node's 404 with no key. The user deployed and posted again, the stalled node woke, and the handler ran twice.

**Cause.** [The npm package's fix](refusal-hid-an-open-attempt.md) had not been carried over to the command.

**Fix.** After an attempt without a final answer, a refusal that the key does not keep is reported as an unknown outcome, with the refusal as its cause. So is a proxy's 408 or 5xx. `post` then shows its key.

**What failed.** At first the 404 of every `DELETE` counted as kept. A tester of the fix showed that a dismissal's is not.

**Cost.** A plain mistake that follows a 503 has a longer message.

**Test.** `a_refusal_after_an_unanswered_attempt_is_not_called_final`.
