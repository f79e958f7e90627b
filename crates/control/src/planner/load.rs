//! Taking work off a store whose queues wait. A busy share alone moves nothing: it only tells whether a taker has room.

use tidewell_model::cluster_history::Reason;

use super::condition::{Condition, ROOMY};
use super::fleet::{Fleet, Store};
use super::subject::{FOLLOWERS_PART, Subject, Wish};
use crate::protocol::{Appetite, Order};

/// A taker may become this busy, or busier if its queues show slack.
const FULL: f64 = 0.85;
/// While it opens a shard's spaces, a new leader has this many times the shard's usual work.
const TAKEOVER: f64 = 1.3;
/// Some work does not go with any shard. It is taken to be this part of the mean.
const FIXED_PART: f64 = 0.5;
/// A hot shard may fit beside no store's share. A roomy store that takes one is then relieved of this part of its own work.
const FREED_FOR_A_HOT_SHARD: f64 = 0.5;
/// So many of the least busy stores are tried as a shard's new home.
const TAKERS_TRIED: usize = 16;
/// Shards never merge, so load splits no more once a store has this many on average.
const MOST_SHARDS_PER_STORE: u64 = 32;

/// Whether the store could do so much more of the giver's work, in requests a second. Machines differ in speed, and so
/// do shards in cost. So a request is priced both by the taker's busy time and by the giver's, and the dearer counts.
/// `freed` is the part of its present work that the taker would hand on.
fn can_bear(fleet: &Fleet, taker: &Store, giver: &Store, work: f64, freed: f64) -> bool {
    let price = |store: &Store, busy: f64| {
        let (own, mean) = fleet.work(store);
        busy / (own + FIXED_PART * mean).max(1.0)
    };
    let Condition { busy, own_busy, slack, .. } = taker.condition;
    let room = if taker.is_spared { slack / 2.0 } else { slack.max(FULL - busy) };
    let room = room + if busy <= ROOMY { freed * own_busy } else { 0.0 };
    work * price(taker, busy).max(price(giver, giver.condition.own_busy)) < room
}

/// Whether the store has the CPU time to lead the subject, and to take it over.
pub(super) fn has_room(subject: &Subject, fleet: &Fleet, taker: &Store) -> bool {
    has_room_for(subject, fleet, taker, 1.0, 0.0)
}

fn has_room_for(subject: &Subject, fleet: &Fleet, taker: &Store, part: f64, freed: f64) -> bool {
    let follows = if subject.route.replicas.contains(&taker.id) { FOLLOWERS_PART } else { 0.0 };
    let work = (TAKEOVER - follows) * part * subject.load() as f64;
    subject.route.leader.is_some_and(|giver| can_bear(fleet, taker, fleet.store(giver), work, freed))
}

/// While a store's writes wait for its disk, its queues are empty, although it has all the work that it can do.
fn is_willing(store: &Store) -> bool {
    store.is_open && !store.stalls && store.condition.recovers_for == 0 && store.appetite == Appetite::Willing
}

/// To each copy that could lead the shard, the least busy first.
pub(super) fn handovers(subject: &Subject, fleet: &Fleet) -> Vec<Wish> {
    let mut takers = fleet.stores(&subject.report.caught_up);
    takers.retain(|it| is_willing(it) && has_room(subject, fleet, it));
    takers.sort_by(|a, b| a.condition.busy.total_cmp(&b.condition.busy));
    takers.into_iter().map(|it| (Order::Lead(it.id), Reason::Waiting)).collect()
}

/// For a store that handovers cannot help. One of its shards, which come busiest first, goes to other stores. If each is
/// too much for any of them, a hot one is split where its load divides. That goes on until a hot space is alone.
pub(super) fn relocation<'a>(led: &[Subject<'a>], fleet: &Fleet, shards: u64) -> Option<(Subject<'a>, Wish)> {
    let mut takers = Vec::from_iter(fleet.open().filter(|it| is_willing(it)));
    // Then the whole cluster is too small, and its few calm stores are so by chance. Copies and more shards would add to the work.
    if 2 * (takers.len() as u64) < fleet.open_stores() {
        return None;
    }
    takers.sort_by(|a, b| a.condition.busy.total_cmp(&b.condition.busy));
    takers.truncate(TAKERS_TRIED);
    let sound = || led.iter().filter(|it| it.is_sound(fleet));
    let is_hot = |it: &Subject| 3 * it.load() >= led.iter().map(Subject::load).sum();
    let fits = |it: &Subject, to: &Store, part| {
        has_room_for(it, fleet, to, part, if is_hot(it) { FREED_FOR_A_HOT_SHARD } else { 0.0 })
    };
    let new_home =
        |it: &Subject| takers.iter().filter(|to| fits(it, to, 1.0)).find_map(|to| move_to(it, fleet, to));
    let moved = sound().find_map(|it| Some((*it, new_home(it)?)));
    let split = || {
        let busiest = sound().next().filter(|_| shards < MOST_SHARDS_PER_STORE * fleet.open_stores())?;
        let has_room = |part| takers.iter().any(|to| fits(busiest, to, part));
        let at = busiest.report.split_at.filter(|_| is_hot(busiest) && has_room(0.5) && !has_room(1.0))?;
        Some((*busiest, busiest.split(vec![at])?))
    };
    moved.or_else(split).map(|(subject, order)| (subject, (order, Reason::Overload)))
}

/// To be led by a store that has no copy, beside others of its team.
fn move_to(subject: &Subject, fleet: &Fleet, to: &Store) -> Option<Order> {
    let (old, giver) = (&subject.route.replicas, fleet.store(subject.route.leader?));
    if old.contains(&to.id) || !subject.fits_as_move(to) {
        return None;
    }
    let is_whole = fleet.is_whole(to.team);
    let mut first = fleet.stores(old);
    first.retain(|it| it.team == to.team || !is_whole);
    // Keeping its copy lets the leader hand over directly.
    first.sort_by_key(|it| it.id != giver.id);
    first.insert(0, to);
    let work = FOLLOWERS_PART * subject.load() as f64;
    let can_follow =
        |it: &&Store| subject.fits_as_move(it) && is_willing(it) && can_bear(fleet, it, giver, work, 0.0);
    let members =
        Vec::from_iter(fleet.trio(&first, fleet.team(to.team).filter(can_follow))?.iter().map(|it| it.id));
    members.contains(&to.id).then_some(Order::Place { members, leader: to.id })
}
