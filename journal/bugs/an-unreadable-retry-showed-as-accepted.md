# An unreadable retry showed as accepted

**Found** by reading, when [set-aside events](a-set-aside-event-was-unknown-to-its-poster.md) were shown to their posters. A retried event whose row could not be read showed as failed, and as accepted for good once its stand-in's outcome had expired.

**Cause.** A retry has a receipt that says it is pending, and only its row names that receipt.

**Fix.** A stand-in looks for the receipt with its seq, and gives it the error. A reader could not do that alone: a retried HTTP request has the same kind of receipt, and no row in the queue either.

**Cost.** One scan of the pending retries for each unreadable row. The receipt stays for good unless the row is read again.

**Left.** Retries that 0.6.0 has set aside keep the old answer, as do those whose receipt cannot be read at that moment.

**Test.** `a_retry_whose_row_is_never_read_again_…`.
