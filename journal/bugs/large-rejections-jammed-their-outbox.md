# Large rejections jammed their outbox

**Found by** a tester of events. After a stall, under 70 of 1,000 rejections with 200 KB of data each arrived in 50 s.

**Cause.** A row's weight had an error's message, but not its data, reason or stack. So deliveries were larger than their target could commit.

**Fix.** All of the error is weighed. Admission still weighs a wave's effects, results and logs by their number alone.

**Tests.** `a_rejection_weighs_as_much_in_a_delivery_…`.
