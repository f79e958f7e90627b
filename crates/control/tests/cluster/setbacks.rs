//! Where the planner's answer to a fault does harm, or comes late.

use tidewell_control::Appetite;
use tidewell_model::cluster::CONTROL_GROUP;

use crate::placement::{copies_on, led_by, store};
use crate::repairs::{bystander, loaded};

/// Without its shards the store is idle, and its copies catch up now and then.
#[test]
#[should_panic(expected = "known issue: it has been handed")]
fn known_issue_a_store_that_has_resigned_for_its_choked_link_is_handed_shards_again() {
    let mut cluster = loaded(6, 500);
    let choked = store(bystander(&cluster)).id();
    assert!(led_by(&cluster, choked) > 0);
    for route in cluster.groups.values_mut().map(|group| &mut group.route) {
        if route.shard != CONTROL_GROUP && route.leader == Some(choked) {
            route.leader = route.replicas.iter().copied().find(|&node| node != choked);
            route.term += 1;
        }
    }
    for _ in 0..5 {
        cluster.behind.insert(choked);
        cluster.run(4_000);
        cluster.behind.clear();
        cluster.run(2_000);
    }
    let led = led_by(&cluster, choked);
    assert!(led == 0, "known issue: it has been handed {led} shards");
}

/// A copy takes 20 s.
#[test]
#[should_panic(expected = "known issue: after three minutes")]
fn known_issue_busy_stores_take_minutes_to_replace_a_lost_machines_copies() {
    let left = |appetite| {
        let mut cluster = loaded(6, 20_000);
        let lost = bystander(&cluster);
        cluster.appetites = cluster.members.keys().map(|&node| (node, appetite)).collect();
        cluster.kill(store(lost).id());
        let held = copies_on(&cluster, lost);
        cluster.run(180_000);
        (copies_on(&cluster, lost), held)
    };
    assert_eq!(left(Appetite::Willing).0, 0);
    let (left, held) = left(Appetite::Sated);
    assert!(left < held);
    assert!(left == 0, "known issue: after three minutes {left} of {held} copies are still lost");
}
