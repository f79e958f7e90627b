//! Replacing the copies that a group cannot keep: lost or stuck ones, and those on stores that retire or lack disk.

use std::cmp::Reverse;

use tidewell_model::cluster_history::Reason;
use tidewell_model::{Millis, NodeId};
use xxhash_rust::xxh3::xxh3_64_with_seed;

use super::fleet::{Fleet, Scale, Store};
use super::subject::{Subject, Wish};
use crate::COPIES;

/// A store that is back reaches the controller before its leaders have said so. It must not be shunned for that.
const HEARD_BY_ALL: Millis = 5_000;
const LARGE_CONTROL_GROUP: usize = 5;
/// The control group grows at this many machines, and shrinks again below half of it.
const LARGE_CLUSTER_MACHINES: usize = 20;

/// Brings the number of members right, without the lost and the leaving.
pub(super) fn repair(subject: &Subject, fleet: &Fleet, waits_for_lost: bool) -> Option<Wish> {
    let (report, members) = (subject.report, fleet.stores(&subject.route.replicas));
    let wanted = wanted_copies(subject, fleet);
    let is_lost = |it: &Store| report.lost.contains(&it.id);
    let is_caught_up = |it: &Store| report.caught_up.contains(&it.id);
    let is_new = |it: &Store| !subject.route.replicas.contains(&it.id);
    let reason_to_leave = |it: &Store| match it {
        _ if is_lost(it) && !waits_for_lost => {
            Some(if it.is_up && it.condition.up_for >= HEARD_BY_ALL { Reason::Stuck } else { Reason::Loss })
        }
        _ if it.is_draining => Some(Reason::Retirement),
        _ => (it.is_dedicated && !subject.is_control()).then_some(Reason::Control),
    };
    let mut ranked = members.clone();
    ranked.retain(|it| reason_to_leave(it).is_none());
    ranked
        .sort_by_key(|it| (!is_caught_up(it), Some(it.id) != subject.route.leader, it.weight(Scale::Copies)));
    let mut kept = Vec::new();
    for store in ranked {
        if kept.len() < wanted && !store.shares_machine(&kept) {
            kept.push(store);
        }
    }
    let fits = |it: &Store| is_new(it) && subject.fits_as_repair(it);
    while kept.len() < wanted
        && let Some(taker) = taker(subject, fleet.open().filter(|it| fits(it)), &kept)
    {
        kept.push(taker);
    }
    let can_finish = kept.iter().all(|it| it.is_staying);
    // Members stay, whatever their state, until others can take their places. The lost are replaced first.
    for &store in members.iter().filter(|it| is_caught_up(it)) {
        if kept.len() < COPIES && store.is_up && !store.shares_machine(&kept) {
            kept.push(store);
        }
    }
    // A drain that has no other store to go to would otherwise leave the group with two copies for good.
    if kept.len() + 1 == COPIES && members.iter().any(|it| is_lost(it)) {
        let draining = fleet.all().filter(|it| it.is_up && it.is_draining && fits(it));
        kept.extend(taker(subject, draining, &kept));
    }
    let gains = kept.iter().any(|it| is_new(it));
    if kept.len() < COPIES.min(members.len()) || !gains && kept.len() == members.len() || !can_finish {
        return None;
    }
    let leavers = members.iter().filter(|it| kept.iter().all(|other| other.id != it.id));
    let reason = leavers.filter_map(|it| reason_to_leave(it)).min().unwrap_or(match gains {
        false => Reason::Surplus,
        true if members.len() < COPIES => Reason::Loss,
        true if members.len() < wanted => Reason::Control,
        true => Reason::Zone,
    });
    Some((subject.place(fleet, &kept)?, reason))
}

/// Moves the subject's copy off a store, to make room there.
pub(super) fn shed(subject: &Subject, fleet: &Fleet, from: NodeId) -> Option<Wish> {
    let mut kept = fleet.stores(&subject.route.replicas);
    kept.retain(|it| it.id != from);
    let others =
        fleet.open().filter(|it| !subject.route.replicas.contains(&it.id) && subject.fits_as_move(it));
    kept.push(taker(subject, others, &kept)?);
    Some((subject.place(fleet, &kept)?, Reason::Disk))
}

fn wanted_copies(subject: &Subject, fleet: &Fleet) -> usize {
    let is_large = subject.route.replicas.len() >= LARGE_CONTROL_GROUP;
    let needed = if is_large { LARGE_CLUSTER_MACHINES / 2 } else { LARGE_CLUSTER_MACHINES };
    if subject.is_control() && fleet.machines() >= needed { LARGE_CONTROL_GROUP } else { COPIES }
}

/// The best new member beside `kept`: on another machine, in the emptiest zone, and in their team. Among equals it is the
/// lightest whose turn it is, and else one at random, so that repairs go to varied stores.
pub(super) fn taker<'a>(
    subject: &Subject,
    stores: impl Iterator<Item = &'a Store>,
    kept: &[&Store],
) -> Option<&'a Store> {
    let cost = subject.cost(Scale::Copies);
    stores.filter(|it| !it.shares_machine(kept)).min_by_key(|it| {
        let mates = kept.iter().filter(|other| other.team == it.team && !subject.is_control()).count();
        let luck = xxh3_64_with_seed(&it.id.0.to_le_bytes(), subject.route.shard);
        (
            it.crowding(kept),
            it.stalls,
            Reverse(mates),
            !it.has_turn(Scale::Copies, cost),
            it.weight(Scale::Copies),
            luck,
        )
    })
}
