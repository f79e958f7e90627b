# A rolling restart refuses calls

**Partly open. Found by** [benchmarks on a busy host](../rolling-upgrades.md#under-load), where a fifth of the calls failed at three quarters of the peak, and 6% at half.

**At three quarters, no fix is possible.** Two nodes of three must do 112% of what they can, for as long as the third is away.

**At half, it did not come back.** Three simulated machines that were 26% and 48% busy lost none of 8,726 and 44,104 posts, and none waited over 133 ms.
In the lane's model, a half-full lane that takes over half as much again, and works at 30% of its pace for 2 s, refuses nothing. The busy host may have had less than its measured peak. The real runs were not repeated.

The same simulated clients tried three other leads. The simulator charges for packets, handshakes and syncs, but not for handlers, and its disks do not fill.

| Lead | Result |
|---|---|
| After one of six machines was lost, calls waited 7 s, and copies were missing minutes later. | No post failed, the longest took 1.1 s, and all copies were back after 19 s, under load. |
| A saturated cluster may not recover. | Six slow machines serve every post 10 s after their overload. At first that took 37 s, since posts queued for the clients' own connections. |
| A thousand machines never recovered from one. | Not run at that size. [Thirty did not either](a-crowded-controller-kept-a-fleet-moving.md). |

**Tests.** `a_rolling_restart_of_a_fleet_with_room_…`, `a_half_full_lane_refuses_nothing_…`, `known_issue_a_rolling_restart_at_three_quarters_…`, `a_fleet_of_six_replaces_a_lost_machine_…`, `a_saturated_fleet_serves_again_…`.
