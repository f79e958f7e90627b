//! Time as the cores see it: always handed in, never read.

use std::collections::BTreeSet;
use std::time::Duration;

use serde::{Deserialize, Serialize};

/// A length of time, or a reading of a node's monotonic clock, in milliseconds.
pub type Millis = u64;
/// Milliseconds since 1970, from a wall clock that may jump.
pub type UnixMs = u64;

/// What a wall clock would have shown at the start of a process. It stays the same while that clock runs evenly.
pub type Origin = i64;

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct Now {
    /// For timeouts, so its pace need only be roughly right. Comparable only within one start of one process.
    pub mono: Millis,
    /// The best guess at the time of day. Only a [`Self::stamp`] is stored as an event's time.
    pub wall: UnixMs,
    /// Clocks disagree, or too few have been heard: no event is accepted, and nothing falls due.
    pub is_unknown: bool,
    /// No time has been proved to this process, or another carries a later one. So `wall` is only what some clock shows.
    pub is_guess: bool,
    /// For what must hold at every possible time, such as a token's validity.
    pub doubt: Doubt,
    /// For measuring delays.
    pub moment: Moment,
    /// Half of the machines' clocks have been read after every earlier [`Moment::ms`]. `None` in a cluster so small
    /// that each commit does that for its own writes.
    pub unchecked_from: Option<Millis>,
    /// In such a larger cluster, over half of the machines have been silent for a while.
    pub lacks_referees: bool,
    /// The cluster may have other machines, but this process has heard none of their clocks, or too few to trust its guess.
    pub is_unwitnessed: bool,
    /// How far most clocks have lately gone back. They may yet return.
    pub set_back: Millis,
    /// When this node last saw them return. 0 if it never has.
    pub returned_at: UnixMs,
    /// How much earlier and how much later it may be, if most clocks are wrong.
    pub rivals: (Millis, Millis),
    /// How far a clock that may be the right one is ahead of `wall`, if that is beyond [`Doubt::JITTER`].
    pub lag: Millis,
    pub shortfalls: Shortfalls,
}

/// What has been learnt of stamps since they were made: those `from` one time `until` another may be early `by` so much.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct Shortfall {
    pub from: UnixMs,
    pub until: UnixMs,
    pub by: Millis,
    /// Only another machine's clock has suggested it, so it says nothing of this node's own stamps.
    pub is_foreign: bool,
}

/// The last few, from the oldest on. The first also stands for all before it.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct Shortfalls([Shortfall; 4]);

impl Shortfalls {
    pub fn and(self, new: Shortfall) -> Self {
        let [first, second, third, fourth] = self.0;
        let overlap = first.from <= second.until && second.from <= first.until;
        let both = Shortfall {
            from: first.from.min(second.from),
            until: first.until.max(second.until),
            by: if overlap { first.by + second.by } else { first.by.max(second.by) },
            is_foreign: first.is_foreign && second.is_foreign,
        };
        Self([if first.by == 0 { second } else { both }, third, fourth, new])
    }

    /// How early that stamp may be. `is_own` if this node has surely made it.
    pub fn of(&self, stamp: UnixMs, is_own: bool) -> Millis {
        let covers = |it: &&Shortfall| (it.from..=it.until).contains(&stamp) && !(is_own && it.is_foreign);
        self.0.iter().filter(covers).map(|it| it.by).sum::<Millis>().min(Doubt::TOLERANCE)
    }

    /// The same for all stamps, as the first, the last and how early, if this node has made those after `own_after`.
    pub fn spans(&self, own_after: UnixMs) -> Vec<(UnixMs, UnixMs, Millis)> {
        let starts = self.0.iter().flat_map(|it| [it.from, it.until + 1]).chain([own_after + 1]);
        let starts = BTreeSet::from_iter(starts);
        let spans = starts.iter().zip(starts.iter().skip(1));
        let spans = spans.map(|(&from, next)| (from, next - 1, self.of(from, from > own_after)));
        spans.filter(|&(.., by)| by > 0).collect()
    }
}

impl Now {
    pub fn stamp(self) -> Option<UnixMs> {
        (!self.is_unknown).then_some(self.wall)
    }

    /// What is stored with a stamp. It is never wide.
    pub fn doubt_of_stamp(self) -> Doubt {
        Doubt { later: self.lag.min(Doubt::SLACK), ..Doubt::NONE }
    }

    pub fn earliest(self) -> UnixMs {
        self.doubt.earliest(self.wall)
    }

    pub fn latest(self) -> UnixMs {
        self.doubt.latest(self.wall)
    }

    pub fn floor(self) -> UnixMs {
        self.doubt.floor(self.wall)
    }

    /// The last [`Moment::ms`] whose time is known for sure.
    pub fn checked_until(self) -> Option<Millis> {
        self.unchecked_from
            .map_or(Some(self.moment.ms), |ms| ms.checked_sub(1))
            .filter(|_| !self.doubt.is_wide() && !self.is_unknown)
    }

    /// `None` if the time of what is written now needs no later check.
    pub fn unchecked_moment(self) -> Option<Moment> {
        self.unchecked_from.map(|_| self.moment)
    }
}

/// A reading of a monotonic clock that may stand still, as in a suspend.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Moment {
    /// Each process draws one.
    #[serde(with = "postcard::fixint::le")]
    pub line: u32,
    pub ms: Millis,
}

impl Moment {
    /// `None` if they cannot be compared.
    pub fn since(self, earlier: Self) -> Option<Millis> {
        self.ms.checked_sub(earlier.ms).filter(|_| self.line == earlier.line)
    }
}

/// Where an origin lies.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Bounds {
    pub earliest: Origin,
    pub latest: Origin,
}

impl Bounds {
    pub fn at(origin: Origin) -> Self {
        Self { earliest: origin, latest: origin }
    }

    pub fn join(self, other: Self) -> Self {
        Self { earliest: self.earliest.min(other.earliest), latest: self.latest.max(other.latest) }
    }

    pub fn width(self) -> Millis {
        self.latest.abs_diff(self.earliest)
    }

    /// Whether they leave no doubt.
    pub fn is_tight(self) -> bool {
        self.width() <= Doubt::SLACK
    }

    pub fn nearest_to(self, origin: Origin) -> Origin {
        origin.clamp(self.earliest, self.latest)
    }

    pub fn may_agree_with(self, other: Self) -> bool {
        let nearest = self.nearest_to(other.earliest);
        nearest.abs_diff(other.nearest_to(nearest)) <= Doubt::TOLERANCE
    }
}

/// How far the right time may lie from a reading, beyond [`Doubt::SLACK`].
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Doubt {
    pub earlier: Millis,
    pub later: Millis,
    pub proven: Proven,
    /// It comes only from silence or slow answers: no clock that was heard contradicts the reading.
    pub is_unanimous: bool,
}

/// Which ends of a doubt enough clocks vouch for. Any other is a guess from the few that were heard.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub enum Proven {
    #[default]
    Both,
    Earliest,
    Neither,
}

impl Doubt {
    pub const NONE: Self = Self { earlier: 0, later: 0, proven: Proven::Both, is_unanimous: false };
    /// A reading that is this near to the right time counts as right.
    pub const SLACK: Millis = 500;
    /// Two clocks agree while they are no further apart than this.
    pub const TOLERANCE: Millis = 2 * Self::SLACK;
    /// A clock backs a time that is this near. It is less than a witness allows, so a leader without backing refuses
    /// events, and need not step down.
    pub const LEEWAY: Millis = 400;
    /// Two readings of a machine's clocks are not quite at once.
    pub const JITTER: Millis = 50;

    /// Whether the reading may be over a second off.
    pub fn is_wide(self) -> bool {
        self.proven != Proven::Both || self.earlier.max(self.later) > Self::SLACK
    }

    /// Whether a clock that was heard says that the reading is over a second off.
    pub fn is_disputed(self) -> bool {
        !self.is_unanimous && self.earlier.max(self.later) > Self::SLACK
    }

    /// Whether clocks that were heard leave more than this span open.
    pub fn is_disputed_beyond(self, span: Millis) -> bool {
        !self.is_unanimous && self.earlier.saturating_add(self.later) > span
    }

    /// A time that had surely come at the reading.
    pub fn floor(self, reading: UnixMs) -> UnixMs {
        if self.proven == Proven::Neither { 0 } else { self.earliest(reading) }
    }

    /// A time that had surely not passed at the reading.
    pub fn ceiling(self, reading: UnixMs) -> UnixMs {
        if self.proven == Proven::Both { self.latest(reading) } else { UnixMs::MAX }
    }

    pub fn earliest(self, reading: UnixMs) -> UnixMs {
        reading.saturating_sub(self.earlier)
    }

    pub fn latest(self, reading: UnixMs) -> UnixMs {
        reading.saturating_add(self.later)
    }
}

/// How often a driver calls a core's `tick` while the core has work pending.
pub const TICK: Duration = Duration::from_millis(10);
