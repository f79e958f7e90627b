# A forbidden delayed send could not be retried

**Found by** the tester who recorded clients. A send without `replyTo` fell due while its right was withdrawn. Its failure said `replied: true`, and its retry got 409 after the right was back.

**Cause.** `fail_timer` always stored the failure as final.

**Fix.** Without `replyTo`, the failure keeps its timer, in the row that undecided cancels already use. A retry gets 403 while the right is missing.

**Twin.** Retrying such a row after its program's removal answered with a success, and sent nothing. That gets 403 too.

**Cost.** The failure holds its payload twice. Those that 0.4.0 listed stay final.

**Test.** `a_delayed_send_that_was_forbidden_can_be_retried_while_its_program_has_the_right`.
