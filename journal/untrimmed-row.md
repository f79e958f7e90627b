# An effect that stayed pending after it had arrived

In one of about a thousand seeds with many restores, a space kept one pending effect for good. The first guess was the chain of
rows after a rollback. A trace of every message showed that the restore had only supplied a new holder and untrimmed rows:

1. The feed brought row 7. The target took it, and the drainer noted 7 for its next trim.
2. A slow scan from the opening then listed rows 3 to 6. The target had those too, and the drainer noted 6 in place of 7.
3. Nothing was left to deliver, so nothing trimmed row 7 until the next effect for that target, or the next holder.

No effect was lost or doubled. The place to trim to now only rises, which is sound since one lease sees one history of the outbox.
