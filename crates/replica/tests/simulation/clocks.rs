//! Writes whose time another clock must agree with.

use tidewell_model::Millis;
use tidewell_replica::Claim;

use crate::cluster::{Cluster, STEP_MS};
use crate::serving::usual;

/// Whether a write is released whose leader is so far `behind`, and stands still for `pause` once it has sent it.
fn is_released(behind: i64, pause: Millis) -> bool {
    let mut cluster = Cluster::new(1, 3, 1, usual);
    cluster.claim = Some(Claim { latest: 0, needs_referees: false });
    // The followers have missed nothing.
    (1..3).for_each(|node| cluster.nodes[node].clock_error_ms = behind);
    let before = cluster.history.released;
    assert!(cluster.begin(0, 0, true));
    cluster.run(STEP_MS);
    cluster.nodes[0].paused_until = cluster.now + pause;
    cluster.run(5_000);
    cluster.history.released > before
}

#[test]
fn a_missed_suspend_passes_only_if_it_leaves_part_of_a_second_to_a_fast_clock() {
    assert!(is_released(550, 0) && !is_released(700, 0));
}

#[test]
fn a_pause_of_the_leader_hides_no_missed_suspend() {
    assert!(is_released(0, 700) && !is_released(1_200, 700));
}
