//! Takes work off the machines that are much busier than the others. One in a hundred sets a fleet's p99.
//!
//! A machine gives up one shard at a time, in the cheapest way that leaves nobody as busy: to another copy, or else to
//! other stores. If each of its shards is too much for any taker, the busiest is split. That goes on until a hot space is alone.
//! In a full fleet only leaders change. A saturated machine also loses the copies that it cannot keep up to date.

use std::collections::BTreeMap;

use tidewell_model::{Millis, NodeId, ShardId, mark};

use super::decide::Subject;
use super::fleet::Fleet;
use super::policy::Policy;
use super::teams::Teams;
use crate::protocol::Order;

/// So many of the least busy stores are tried as a shard's new home.
const TAKERS_TRIED: usize = 16;
/// A move costs cold caches, so a shard must take this share of its machine.
const LEAST_TO_MOVE: f64 = 0.03;
/// Shards never merge, so one is split only from this share on.
const LEAST_TO_SPLIT: f64 = 0.15;
/// Only leaders change on a machine's first readings. They follow a start, a failure or an overload, so it is busy catching up.
const MEASURED_BEFORE_A_MOVE: Millis = 10_000;

/// `subjects` are the shards that may start a move.
pub(super) fn relieve(
    subjects: Vec<&Subject>,
    fleet: &mut Fleet,
    teams: &mut Teams,
    policy: &Policy,
) -> Vec<(ShardId, Order)> {
    let mut stores = Vec::from_iter(fleet.open_nodes());
    stores.sort_by_cached_key(|&node| (1e3 * fleet.cpus.busy(node, 0.0)) as u64);
    let (mut orders, mut led) = (Vec::new(), BTreeMap::<NodeId, Vec<&Subject>>::new());
    for subject in subjects {
        if fleet.has_turn()
            && let Some(order) = replace_straggler(subject, &stores, fleet, policy)
        {
            mark!("a copy leaves a saturated machine");
            fleet.filling.relieved.extend(subject.leavers(&order));
            subject.book(fleet, teams, &order);
            orders.push((subject.id(), order));
        } else if let Some(leader) = subject.leader().filter(|&it| fleet.cpus.stands_out(it)) {
            led.entry(leader).or_default().push(subject);
        }
    }
    for &giver in stores.iter().rev() {
        let Some(mut shards) = led.remove(&giver) else { continue };
        shards.retain(|it| fleet.cpus.share(giver, it.recent_load) >= LEAST_TO_MOVE);
        shards.sort_by(|a, b| b.recent_load.total_cmp(&a.recent_load));
        let takers = &stores[..stores.len().min(TAKERS_TRIED + orders.len())];
        if fleet.has_turn()
            && fleet.cpus.stands_out(giver)
            && let Some((subject, order)) = choose(giver, &shards, takers, fleet, teams)
        {
            mark!("a busy machine is relieved");
            fleet.filling.relieved.extend(subject.leavers(&order));
            subject.book(fleet, teams, &order);
            orders.push((subject.id(), order));
        }
    }
    orders
}

/// `stores` come least busy first.
fn replace_straggler(subject: &Subject, stores: &[NodeId], fleet: &Fleet, policy: &Policy) -> Option<Order> {
    let from = subject.straggler(fleet, policy)?;
    let takers = stores.iter().filter(|&&to| fleet.cpus.could_follow(to, subject.recent_load));
    takers.take(TAKERS_TRIED).find_map(|&to| subject.replacement(fleet, from, to))
}

/// `shards` come busiest first.
fn choose<'a>(
    giver: NodeId,
    shards: &[&'a Subject<'a>],
    takers: &[NodeId],
    fleet: &Fleet,
    teams: &Teams,
) -> Option<(&'a Subject<'a>, Order)> {
    let best = |orders: &dyn Fn(&Subject) -> Vec<Order>| {
        let all = shards.iter().flat_map(|&it| orders(it).into_iter().map(move |order| (it, order)));
        let rated = all.filter_map(|(subject, order)| {
            let (taker, load) = (subject.worst_taker(fleet, &order), subject.recent_load);
            let worst = taker.max(fleet.cpus.busy(giver, -load));
            fleet.cpus.is_worth(taker, giver, load).then_some((worst, subject, order))
        });
        rated.min_by(|a, b| a.0.total_cmp(&b.0)).map(|(_, subject, order)| (subject, order))
    };
    let split = || {
        let mut large = shards.iter().filter(|it| fleet.cpus.share(giver, it.recent_load) >= LEAST_TO_SPLIT);
        large.find_map(|&it| Some((it, it.split_by_load(fleet)?)))
    };
    let handover = best(&|it| it.handovers(fleet).collect());
    if fleet.cpus.is_full() || fleet.cpus.measured_for(giver) < MEASURED_BEFORE_A_MOVE {
        return handover;
    }
    handover
        .or_else(|| best(&|it| takers.iter().filter_map(|&to| it.move_to(fleet, teams, to)).collect()))
        .or_else(split)
}
