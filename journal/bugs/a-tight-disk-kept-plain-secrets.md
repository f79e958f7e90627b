# A tight disk kept plain secrets

**Found by** a review of the guarantees. After an upgrade from 0.1.0 or 0.2.0, a store without room to [write its files anew](plain-secrets-stayed-in-old-files.md) served on with them.

**Cause.** The upgrade began without a look at the disk. And the rewrite left the whole reserve alone, so a nearly full store never began it.

**Fix.** The first start refuses, and changes nothing, unless the rewrite fits. That may use half of the reserve, as a fetch may. New data cannot take the state's room afterwards, since it is what compactions claim.

**Left.** A folder that 0.3.0 or 0.4.0 has already upgraded cannot go back, so it serves on while it waits for room. So does one whose disk something else fills meanwhile.

No start can mend that. A plain secret shares its checksummed block with live rows, so the file can go only after those have been written elsewhere, which takes the room that is lacking.
Refusing to start would leave the same bytes on the disk, and also prevent the deletions that make room. Deleting the files unasked would cost a copy, or an only one.

**Test.** `a_folder_that_may_hold_plain_secrets_is_upgraded_only_with_room_to_wipe_it`.
