//! Watching that every space with work has a holder that gets on with it.
//!
//! Beats show that a process lives, and nudges that a space in it does. Nudges are counted, not timed,
//! so a pause of the store itself costs no executor its lease. A space that moves again and again
//! without committing waits longer each time, so that it cannot take down one executor after another.

mod moving;

use std::cmp::Reverse;
use std::collections::{BTreeMap, BTreeSet, VecDeque};

use tidewell_model::succession::WorkingSet;
use tidewell_model::wave::{Verdict, WaveFate};
use tidewell_model::{Epoch, Leadership, Millis, Name, Seq};

use crate::by_space::{BySpace, Hint};
use crate::executors::{Crowding, Executors, Lessee};
use crate::format::Header;

const CHECK_HOLDERS_EVERY: Millis = 20;
const NUDGE_EVERY: Millis = 250;
/// A holder puts off changes that dirty nothing for up to a second. So with no event pending it may
/// be quiet for this long.
const NUDGE_WITHOUT_EVENTS: Millis = 1_250;
const UNANSWERED_NUDGES: u32 = 8;
/// For so long, nudges do not count that wait behind a holder's loads or waves. The next holder would need the same again.
const LONGEST_CLOG: Millis = 60_000;
const MOVE_BACKOFF: Millis = 250;
const MAX_DOUBLINGS: u32 = 5;
const STUCK_AFTER: Millis = 30_000;
/// A crowded holder loses a few of this shard's leases at a time, and only those that it has had for long.
const SHED_ONE_IN: usize = 50;
const SHED_EVERY: Millis = 1_000;
const SHED_AFTER: Millis = 30_000;
/// Leases that a failure has heaped on it go faster, and at any age.
const SHED_DISPLACED_ONE_IN: usize = 8;
/// Leases on another machine come home once this leader has lasted a while.
const RECALL_ONE_IN: usize = 4;
const MOST_RECALLED: usize = 16;
const RECALL_AFTER: Millis = 10_000;
const HALF_LIFE_OF_LOAD: Millis = 4_000;

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Overdue {
    Nudge,
    Move,
}

/// A count in which older additions weigh less.
#[derive(Debug, Default)]
struct Fading {
    count: u64,
    period: Millis,
}

impl Fading {
    fn at(&self, now: Millis) -> u64 {
        self.count >> (now / HALF_LIFE_OF_LOAD - self.period).min(63)
    }

    fn add(&mut self, more: u64, now: Millis) {
        *self = Self { count: self.at(now) + more, period: now / HALF_LIFE_OF_LOAD };
    }
}

/// A space that has a lease, or work.
#[derive(Debug, Default)]
struct Progress {
    epoch: Epoch,
    holder: Option<Lessee>,
    granted_at: Millis,
    /// It has a holder, which has something to do.
    busy: bool,
    check_at: Option<Millis>,
    /// When the holder is next asked for a sign of life.
    nudge_at: Millis,
    unanswered: u32,
    /// When its work began, or last shrank.
    advanced_at: Millis,
    /// Since its last committed wave.
    moves: u32,
    /// How often it was moved to spread load.
    sheds: u32,
    /// It went to its holder because the one before had failed.
    is_displaced: bool,
    recent_seqs: Fading,
    /// In thousandths.
    recent_events: Fading,
    pending_events: u64,
}

impl Progress {
    fn heard(&mut self, now: Millis) {
        let patience = if self.pending_events > 0 { NUDGE_EVERY } else { NUDGE_WITHOUT_EVENTS };
        (self.nudge_at, self.unanswered) = (now + patience, 0);
    }

    /// How much work it makes, compared with the shard's other spaces.
    fn load(&self, now: Millis) -> u64 {
        self.recent_seqs.at(now) + self.pending_events
    }

    fn has_stayed(&self, least: Millis, now: Millis) -> bool {
        now >= self.granted_at + (least << self.sheds.min(MAX_DOUBLINGS))
    }

    fn doublings(&self) -> u32 {
        self.moves.min(MAX_DOUBLINGS)
    }

    fn may_move(&self, now: Millis) -> bool {
        self.moves == 0 || now >= self.granted_at + (MOVE_BACKOFF << self.doublings())
    }
}

/// What a space's header showed before some edits, and what they have done besides.
#[derive(Debug, Default)]
pub struct Since {
    lease: Option<Lessee>,
    is_homeless: bool,
    seq: Seq,
    last_wave: Option<WaveFate>,
    has_leapt: bool,
    handled: u64,
}

fn is_homeless(header: &Header) -> bool {
    header.lease.is_none() && header.has_work()
}

impl Since {
    pub fn header(old: &Header) -> Self {
        let (lease, seq, last_wave) = (old.lease, old.seq, old.last_wave);
        Self { lease, is_homeless: is_homeless(old), seq, last_wave, ..Self::default() }
    }

    /// For each of those edits. It has finished so many events.
    pub fn add(&mut self, old: &Header, new: &Header, handled: u64) {
        let leaps = |it: &Header| (it.cold.life.leapt, it.cold.life.rollback, it.cold.life.era);
        self.has_leapt |= !new.shares_cold_with(old) && leaps(old) != leaps(new);
        self.handled += handled;
    }
}

#[derive(Debug, Default)]
pub struct Leases {
    watches: BySpace<Progress>,
    by_holder: BTreeMap<Lessee, BTreeSet<Name>>,
    /// Spaces with work that no executor could take.
    homeless: BTreeSet<Name>,
    stalled: BTreeSet<Name>,
    /// In order of time, since all are set the same interval ahead.
    checks: VecDeque<(Millis, Name)>,
    next_holder_check: Millis,
    next_shed: Millis,
    next_recall: Millis,
}

impl Leases {
    pub fn track(&mut self, space: &Name, old: &Since, new: &Header, now: Millis) {
        if old.lease != new.lease {
            self.change_holder(space, old.lease, new.lease);
        }
        match (old.is_homeless, is_homeless(new)) {
            (false, true) => drop(self.homeless.insert(space.clone())),
            (true, false) => drop(self.homeless.remove(space)),
            _ => {}
        }
        if new.lease.is_some() {
            self.track_progress(space, old, new, now);
        } else if old.lease.is_some() {
            self.watches.remove(space);
            self.stalled.remove(space);
        }
    }

    /// The next calls will be about this space.
    pub fn turn_to(&mut self, space: &Name, watch: &mut Hint) {
        self.watches.turn_to(space, watch);
    }

    /// For that space.
    pub fn leave_trail(&self) {
        self.watches.leave_trail();
    }

    fn change_holder(&mut self, space: &Name, old: Option<Lessee>, new: Option<Lessee>) {
        if let Some(old) = old
            && let Some(spaces) = self.by_holder.get_mut(&old)
            && spaces.remove(space)
            && spaces.is_empty()
        {
            self.by_holder.remove(&old);
        }
        if let Some(new) = new {
            self.by_holder.entry(new).or_default().insert(space.clone());
        }
    }

    fn track_progress(&mut self, space: &Name, old: &Since, new: &Header, now: Millis) {
        let (watch, handled) = (self.watches.get_or_add(space, Progress::default), old.handled);
        let (was_granted, has_begun) = (watch.epoch != new.epoch, !watch.busy && new.is_busy());
        let new_wave = new.last_wave.filter(|_| new.last_wave != old.last_wave);
        let has_committed = handled > 0 || new_wave.is_some_and(|fate| fate.verdict == Verdict::Committed);
        // Neither a space's whole past, which a new leader sees as one step, nor a leap is load.
        let has_leapt = was_granted || old.has_leapt;
        watch.recent_seqs.add(if has_leapt { 0 } else { new.seq.saturating_sub(old.seq) }, now);
        watch.recent_events.add(handled * 1_000, now);
        watch.pending_events = new.pending_events;
        if was_granted {
            (watch.epoch, watch.holder, watch.granted_at) = (new.epoch, new.lease, now);
            (watch.nudge_at, watch.unanswered) = (now + NUDGE_EVERY, 0);
        } else if has_begun || new_wave.is_some() {
            watch.heard(now);
        } else if new.pending_events > 0 {
            watch.nudge_at = watch.nudge_at.min(now + NUDGE_EVERY);
        }
        if has_committed {
            watch.moves = 0;
        }
        if has_begun || has_committed {
            watch.advanced_at = now;
            self.stalled.remove(space);
        }
        watch.busy = new.is_busy();
        if watch.busy && watch.check_at.is_none() {
            watch.check_at = Some(now + NUDGE_EVERY);
            self.checks.push_back((now + NUDGE_EVERY, space.clone()));
        }
    }

    pub fn on_alive(&mut self, space: &Name, epoch: Epoch, now: Millis) {
        if let Some(watch) = self.watches.get_mut(space).filter(|watch| watch.epoch == epoch) {
            watch.heard(now);
        }
    }

    /// The next space whose holder has been quiet although it has work.
    pub fn next_due(&mut self, now: Millis, executors: &Executors) -> Option<(Name, Overdue)> {
        loop {
            let (at, space) = self.checks.pop_front_if(|(at, _)| *at <= now)?;
            let Some(watch) = self.watches.get_mut(&space).filter(|watch| watch.check_at == Some(at)) else {
                continue;
            };
            watch.check_at = watch.busy.then_some(now + NUDGE_EVERY);
            let Some(next_check) = watch.check_at else { continue };
            self.checks.push_back((next_check, space.clone()));
            if now >= watch.advanced_at + STUCK_AFTER {
                self.stalled.insert(space.clone());
            }
            if now >= watch.nudge_at {
                let is_clogged = watch.holder.is_some_and(|holder| executors.is_clogged(holder.node, now));
                if is_clogged && now < watch.nudge_at + LONGEST_CLOG {
                    watch.unanswered = 0;
                }
                let has_waited_enough = watch.unanswered >= UNANSWERED_NUDGES << watch.doublings();
                watch.unanswered = watch.unanswered.saturating_add(1);
                return Some((space, if has_waited_enough { Overdue::Move } else { Overdue::Nudge }));
            }
        }
    }

    pub fn has_work_to_watch(&self) -> bool {
        !self.checks.is_empty() || !self.homeless.is_empty()
    }

    /// A space with work for a holder. It may look at every lease.
    pub fn any_busy(&self) -> Option<&Name> {
        self.watches
            .iter()
            .filter(|(_, watch)| watch.busy)
            .map(|(space, _)| space)
            .chain(&self.homeless)
            .next()
    }

    pub fn holders_to_check(&mut self, now: Millis) -> Option<Vec<Lessee>> {
        (now >= self.next_holder_check).then(|| {
            self.next_holder_check = now + CHECK_HOLDERS_EVERY;
            self.by_holder.keys().copied().collect()
        })
    }

    fn held_by(&self, holder: Lessee) -> impl Iterator<Item = (&Name, &Progress)> {
        self.by_holder.get(&holder).into_iter().flatten().map(|space| (space, &self.watches[space]))
    }

    /// Up to `limit` of a failed holder's spaces that are not backing off.
    pub fn displace(&mut self, holder: Lessee, now: Millis, limit: usize) -> Vec<Name> {
        let movable = self.held_by(holder).filter(|(_, watch)| watch.may_move(now));
        let going: Vec<_> = movable.map(|(space, _)| space.clone()).take(limit).collect();
        self.update(&going, |watch| watch.is_displaced = true);
        going
    }

    fn update(&mut self, spaces: &[Name], change: impl Fn(&mut Progress)) {
        for space in spaces {
            self.watches.get_mut(space).map(&change);
        }
    }

    /// A steady rate leaves a count of one half-life's worth, and what has come since the last halving.
    pub fn events_in_1000_s(&self, space: &Name, now: Millis) -> u64 {
        let count = self.watches.get(space).map_or(0, |watch| watch.recent_events.at(now));
        count * 1_000 / (HALF_LIFE_OF_LOAD + now % HALF_LIFE_OF_LOAD)
    }

    /// The busiest come first.
    pub fn working_sets(&self, now: Millis, most: usize) -> Vec<WorkingSet> {
        let mut all = Vec::from_iter(self.watches.iter().map(|(space, it)| (Reverse(it.load(now)), space)));
        all.sort_unstable();
        let set = |(Reverse(activity), space): (_, &Name)| WorkingSet {
            space: space.clone(),
            activity,
            usual: 0,
            codes: Vec::new(),
            docs: Vec::new(),
        };
        all.into_iter().take(most).map(set).collect()
    }

    pub fn leased(&self) -> Vec<Name> {
        self.by_holder.values().flatten().cloned().collect()
    }

    pub fn granted_before(&self, present: Leadership) -> Vec<Name> {
        let leased = self.by_holder.values().flatten();
        leased.filter(|&space| self.watches[space].epoch.leadership != present).cloned().collect()
    }

    /// The busiest spaces go first, since each move costs a cold cache. But one that makes much of its
    /// holder's load would only take the trouble along. It moves only off a saturated holder, or once
    /// after a failure, and every space waits twice as long each time.
    pub fn choose_to_shed(&mut self, holder: Lessee, now: Millis, crowding: Crowding) -> Vec<Name> {
        if now < self.next_shed {
            return Vec::new();
        }
        self.next_shed = now + SHED_EVERY;
        let total: u64 = self.held_by(holder).map(|(_, watch)| watch.load(now)).sum();
        let may_go = |watch: &Progress| {
            let is_small = 4 * watch.load(now) <= total;
            watch.busy
                && (watch.is_displaced
                    || watch.has_stayed(SHED_AFTER, now) && (is_small || crowding.is_saturated))
        };
        let mut willing: Vec<_> = self.held_by(holder).filter(|(_, watch)| may_go(watch)).collect();
        willing.sort_by_key(|(_, watch)| Reverse(watch.load(now)));

        let (held, mut excess) = (self.held_by(holder).count(), (total * crowding.excess).div_ceil(1_000));
        let mut going = Vec::new();
        for (space, watch) in willing {
            let most = held.div_ceil(if watch.is_displaced { SHED_DISPLACED_ONE_IN } else { SHED_ONE_IN });
            if going.len() < most && (going.is_empty() || watch.load(now) < 2 * excess) {
                excess = excess.saturating_sub(watch.load(now));
                going.push(space.clone());
            }
        }
        self.update(&going, |watch| watch.sheds += u32::from(!std::mem::take(&mut watch.is_displaced)));
        going
    }

    /// Each event of a space that runs on another machine crosses the network several times more. The busiest
    /// spaces come home first, at a moment when no work of theirs is lost. Unused leases lapse by themselves.
    pub fn choose_to_recall(&mut self, away: &[Lessee], now: Millis) -> Vec<Name> {
        if away.is_empty() || now < self.next_recall {
            return Vec::new();
        }
        self.next_recall = now + SHED_EVERY;
        let may_come =
            |watch: &Progress| !watch.busy && watch.load(now) > 0 && watch.has_stayed(RECALL_AFTER, now);
        let held = away.iter().flat_map(|&holder| self.held_by(holder));
        let mut willing = Vec::from_iter(held.filter(|(_, watch)| may_come(watch)));
        willing.sort_by_key(|(_, watch)| Reverse(watch.load(now)));
        willing.truncate(self.watches.len().div_ceil(RECALL_ONE_IN).min(MOST_RECALLED));
        let coming = Vec::from_iter(willing.into_iter().map(|(space, _)| space.clone()));
        self.update(&coming, |watch| watch.sheds += 1);
        coming
    }

    pub fn count_move(&mut self, space: &Name) {
        if let Some(watch) = self.watches.get_mut(space) {
            watch.moves = watch.moves.saturating_add(1);
        }
    }

    pub fn homeless(&self, limit: usize) -> Vec<Name> {
        self.homeless.iter().take(limit).cloned().collect()
    }

    pub fn is_stuck(&self, space: &Name) -> bool {
        self.homeless.contains(space) || self.stalled.contains(space)
    }

    pub fn stuck(&self) -> usize {
        self.homeless.len() + self.stalled.len()
    }
}
