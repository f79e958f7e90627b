# A successor's retried timer got no reply

**Found by** a tester, as a lead from reading.

**How it showed.** A program took the name of a removed one, and set a timer with `replyTo`. Its cancel was left undecided, and an operator retried it. The reply was listed as one for the removed program.

**Cause.** A successor notes the number of its first letter that asks for a reply. A retry is answered under the number of its first place, which is lower than the one that was noted.

**Fix.** A retry notes that first number.

**Cost.** None.

**Test.** `a_removed_programs_successor_gets_the_reply_to_its_own_retried_timer`.
