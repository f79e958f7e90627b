# Copies of a webhook got others refused

**Found by** review. Whoever had a copy of one real delivery could fill its space's line of real ones with it.

**Cause.** The signature alone chose the line.

**Fix.** A delivery stands with the forgeries if its time is out, its key is stored, or the leader has seen that key within the second. The last covers one that a full space or a backlog keeps refusing. The line decides no answer.

**Cost.** One more read for each new delivery. During a flood of forgeries, a provider's repeat of an accepted delivery can get 429.

**Test.** `copies_of_a_real_delivery_stand_in_the_line_of_forgeries`, with `forged_webhooks_do_not_take_the_room_of_real_ones`.

**A lead that is no bug.** A keyed post to an absent space does leave a header, which holds the kept 404. But a user's token names one space, and a webhook writes nothing before its signature is right. So only the admin can invent names, who may make spaces anyway.
