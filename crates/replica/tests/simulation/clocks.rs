//! Writes whose time another clock must agree with.

use tidewell_model::Millis;
use tidewell_replica::Claim;

use crate::cluster::{Cluster, STEP_MS};
use crate::recovery::pass;
use crate::serving::usual;

/// Whether a write is released whose leader is so far `behind`.
fn is_released_after(behind: i64, trouble: impl FnOnce(&mut Cluster)) -> bool {
    let mut cluster = Cluster::new(1, 3, 1, usual);
    cluster.claim = Some(Claim { latest: 0, needs_referees: false });
    // The followers have missed nothing.
    (1..3).for_each(|node| cluster.nodes[node].clock_error_ms = behind);
    let before = cluster.history.released;
    assert!(cluster.begin(0, 0, true));
    trouble(&mut cluster);
    cluster.run(5_000);
    cluster.history.released > before
}

/// The leader stands still for `pause` once it has sent the write.
fn is_released(behind: i64, pause: Millis) -> bool {
    is_released_after(behind, |cluster| {
        cluster.run(STEP_MS);
        cluster.nodes[0].paused_until = cluster.now + pause;
    })
}

#[test]
fn a_missed_suspend_passes_only_if_it_leaves_part_of_a_second_to_a_fast_clock() {
    assert!(is_released(550, 0) && !is_released(700, 0));
}

#[test]
fn a_pause_of_the_leader_hides_no_missed_suspend() {
    assert!(is_released(0, 700) && !is_released(1_200, 700));
}

/// The leader sees the same if its time is right, and its append is held back.
#[test]
#[should_panic(expected = "known issue: the suspend has passed")]
fn known_issue_an_echo_that_is_held_back_hides_a_missed_suspend() {
    let is_released = is_released_after(1_200, |cluster| {
        cluster.parked = Some(Vec::new());
        cluster.run(STEP_MS);
        pass(cluster, &[(0, 1), (0, 2)]);
        cluster.run(650);
        pass(cluster, &[(1, 0), (2, 0)]);
        cluster.parked = None;
    });
    assert!(!is_released, "known issue: the suspend has passed");
}
