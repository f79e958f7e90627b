# Forged webhooks got their space's posts refused

**Found** in the admission's own harness, and listed as a known issue of 0.4.0. After 20,000 forged deliveries, which need no token, a post to that space was refused.

**Cause.** A delivery is verified only once it is admitted. Until then it stood in the space's line, and spent the space's usual rate.

**Fix.** A space's deliveries have a line and an account of their own, so its posts and writes meet a flood of them as a neighbour's would. Deliveries cannot fill the last eighth of a lane's queue, whatever names they use.

**Cost.** A post can overtake a delivery that still waits. In an overload, a space with both gets two shares.

**Real deliveries** still shared that line with forged ones. So a leader now tries each signature on arrival, by secrets that it reads once a second. That only chooses the line, and the answer still rests on the check after admission. Forgeries have a third line, which is short, since each that waits holds memory at its gateway. It costs a second keyed hash for each delivery.

[Copies of a real delivery](copies-of-a-webhook-got-others-refused.md) stand in that third line too.

**Tests.** `forged_webhooks_do_not_take_the_room_of_…`, `forgeries_are_told_from_real_deliveries_as_they_arrive`.
