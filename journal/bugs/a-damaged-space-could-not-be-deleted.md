# A damaged space could not be deleted

**Found by** the developer who [set unreadable rows aside](an-unreadable-event-held-up-those-behind-it.md). A space whose header was malformed refused even its deletion, and effects for it waited for good. An unreadable effect kept its sender's deletion from ending.

**Cause.** Every rule begins by decoding the header. A deleted space sent no fillers, since an unreadable row might be a farewell.

**Fix,** from version 5.

- A deletion with `force` replaces a malformed header by that of a space which is being erased. Its seq and tenant go two takeovers beyond all that the era, the readable parts and earlier deletions show, plus a random part. The usual erasure then returns queued sends, delivers the outbox and bounces new effects.
- After 30 s, a deleted space sends fillers too. Their target lists the loss, and the farewell is sent again. The erasure passes a bad block within the outbox, whose rows can be named unread.

Going on without the header was ruled out: a guessed tenant could open the space to a former one's tokens.

**Cost.** `force` cannot check the tenant. The name's seqs leap by about 2^45. Effects that stay unreadable for 30 s of a deletion are lost, even if the disk would have read them later.

**Left.** A bad block among any other rows still holds the deletion up. Those rows cannot be named, and the next tenant would find them if the disk read again. New sends bounce meanwhile (`known_issue_a_bad_block_among_its_documents_…`).

**Tests.** `a_space_whose_header_is_malformed_can_be_deleted_…` and `a_deletion_gives_up_an_effect_…`.
