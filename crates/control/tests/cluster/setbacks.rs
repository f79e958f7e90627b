//! The planner's answer to a fault must do no harm, and come in time.

use tidewell_control::Appetite;
use tidewell_model::cluster::CONTROL_GROUP;

use crate::placement::{copies_on, led_by, store};
use crate::repairs::{bystander, loaded};

/// Without its shards the store is idle, and its copies catch up now and then.
#[test]
fn a_store_whose_copies_keep_falling_behind_is_handed_no_shard_until_that_ends() {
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
    assert_eq!(led_by(&cluster, choked), 0);
    cluster.run(90_000);
    assert_eq!(led_by(&cluster, choked), 8);
}

/// A copy takes 20 s.
#[test]
fn a_lost_machines_copies_are_back_within_two_minutes_at_any_load_and_its_return_is_over_within_five() {
    for appetite in [Appetite::Willing, Appetite::Sated] {
        let mut cluster = loaded(6, 20_000);
        let lost = bystander(&cluster);
        let others = cluster.members.keys().filter(|&&node| node != store(lost).id());
        cluster.appetites = others.map(|&node| (node, appetite)).collect();
        cluster.kill(store(lost).id());
        let held = copies_on(&cluster, lost);
        cluster.run(120_000);
        assert_eq!(copies_on(&cluster, lost), 0, "of {held}, {appetite:?}");
        assert!(cluster.groups.values().all(|it| it.learners.is_empty()));
        cluster.start(&store(lost));
        let took = cluster.settle();
        assert!(took < 300_000, "{took} ms, {appetite:?}");
        assert_eq!(copies_on(&cluster, lost), held);
    }
}

#[test]
fn a_store_that_the_controller_hears_before_its_leaders_do_is_not_shunned() {
    let mut cluster = loaded(6, 2_000);
    let lost = bystander(&cluster);
    let held = copies_on(&cluster, lost);
    cluster.kill(store(lost).id());
    cluster.run(13_000);
    cluster.unheard.insert(store(lost).id());
    cluster.start(&store(lost));
    cluster.run(4_000);
    cluster.unheard.clear();
    cluster.settle();
    assert_eq!(copies_on(&cluster, lost), held);
}
