# Forged webhooks got their space's posts refused

**Found** in the admission's own harness, and listed as a known issue of 0.4.0. After 20,000 forged deliveries, which need no token, a post to that space was refused.

**Cause.** A delivery is verified only once it is admitted. Until then it stood in the space's line, and spent the space's usual rate.

**Fix.** A space's deliveries have a line and an account of their own, so its posts and writes meet a flood of them as a neighbour's would. Deliveries cannot fill the last eighth of a lane's queue, whatever names they use.

**Cost.** A post can overtake a delivery that still waits. In an overload, a space with both gets two shares.

**Left.** Real deliveries share their line with forged ones to the same space, since telling them apart is the work that is rationed. Deliveries to many names get a share each.

**Test.** `forged_webhooks_do_not_take_the_room_of_their_spaces_posts`.
