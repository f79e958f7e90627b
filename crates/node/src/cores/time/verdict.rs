//! From what a machine's clocks show to the time that its node goes by.

use tidewell_model::time::{Bounds, Moment, Origin};
use tidewell_model::{Doubt, Millis, Now, Proven};
use tidewell_replica::Clocks;

use super::setback::Setback;
use super::steps::Steps;

pub fn agree(one: Origin, other: Origin) -> bool {
    one.abs_diff(other) <= Doubt::TOLERANCE
}

pub(super) fn backs(clock: Bounds, time: Origin) -> bool {
    clock.nearest_to(time).abs_diff(time) <= Doubt::LEEWAY
}

/// The machine's own clocks, however wrong.
#[derive(Clone, Copy, Debug)]
pub struct Reading {
    /// Drawn at the start of the process.
    pub line: u32,
    pub mono: Millis,
    pub own: Origin,
}

/// What the comparison with other machines has found.
#[derive(Clone, Copy, Debug)]
pub struct Verdict {
    /// It holds for as long as the machine's clock keeps this origin.
    pub(super) own: Origin,
    pub(super) likeliest: Origin,
    /// How far that is surely ahead of another time that a witness may go by.
    pub(super) lead: Millis,
    /// How far it is surely behind one.
    pub(super) trail: Millis,
    pub(super) bounds: Bounds,
    pub(super) proven: Proven,
    pub(super) is_unanimous: bool,
    /// Most clocks back the likeliest time, or none has contradicted it since they did.
    pub(super) is_backed: bool,
    /// Half of the machines' clocks have been read after every earlier moment.
    pub(super) unchecked_from: Millis,
    /// Two clocks may be wrong at once.
    pub(super) is_large: bool,
    /// Too few clocks are heard for a proof, and that has lasted.
    pub(super) hears_few: bool,
    /// See [`Now::is_unwitnessed`].
    pub(super) is_unwitnessed: bool,
    /// See [`Now::is_guess`].
    pub(super) is_guess: bool,
    /// When it is outdated, if nothing has replaced it.
    pub(super) lapses_at: Millis,
    pub(super) setback: Setback,
    pub(super) steps: Steps,
    /// See [`Now::rivals`].
    pub(super) rivals: Option<Bounds>,
}

impl Verdict {
    pub(super) fn unproven(own: Origin) -> Self {
        Self {
            own,
            likeliest: own,
            lead: 0,
            trail: 0,
            bounds: Bounds::at(own),
            proven: Proven::Neither,
            is_unanimous: true,
            is_backed: true,
            unchecked_from: 0,
            is_large: false,
            hears_few: false,
            is_unwitnessed: true,
            is_guess: true,
            lapses_at: 0,
            setback: Setback::default(),
            steps: Steps::new(own),
            rivals: None,
        }
    }

    pub(super) fn is_sure(self) -> bool {
        self.proven == Proven::Both && self.bounds.is_tight()
    }

    /// The origin by which other nodes' entries are witnessed.
    fn for_witnessing(self) -> Origin {
        if self.own.abs_diff(self.likeliest) <= Doubt::JITTER { self.own } else { self.likeliest }
    }

    /// A witness makes an entry wait that is a little ahead of it. So where clocks differ and none is outvoted, all nodes
    /// go by the slowest.
    pub(super) fn for_stamping(self) -> Origin {
        self.for_witnessing().min(self.likeliest - self.lead as Origin + Doubt::JITTER as Origin / 2)
    }

    /// See [`Now::lag`].
    fn lag(self) -> Millis {
        let lag = Millis::try_from(self.likeliest + self.trail as Origin - self.for_stamping());
        lag.ok().filter(|&lag| lag > Doubt::JITTER).unwrap_or(0)
    }

    pub(super) fn is_known(self) -> bool {
        self.is_backed && self.proven != Proven::Neither
    }

    /// An unknown time stamps nothing, however it moves.
    pub(super) fn steps_at(self, mono: Millis) -> Steps {
        if !self.is_known() {
            return self.steps;
        }
        self.steps.at(self.for_stamping(), self.lag(), self.is_sure(), mono)
    }

    /// Once time may have passed that the monotonic clock did not count, only the early bound holds.
    pub(super) fn outdated(self, heard: Bounds) -> Self {
        let proven = if self.proven == Proven::Neither { Proven::Neither } else { Proven::Earliest };
        Self { bounds: self.bounds.join(heard), proven, ..self }
    }

    pub(super) fn has_jumped(self, own: Origin) -> bool {
        !backs(Bounds::at(own), self.own)
    }

    /// What is left of it at that reading.
    pub(super) fn at(self, Reading { mono, own, .. }: Reading) -> Self {
        if self.has_jumped(own) {
            // Either the wall clock has gone wrong, or the monotonic one stood still, as in a suspend.
            Self { own, is_unanimous: false, is_backed: false, ..self.outdated(Bounds::at(own)) }
        } else if mono > self.lapses_at {
            Self { own, ..self.outdated(self.bounds) }
        } else {
            Self { own, ..self }
        }
    }
}

impl Reading {
    /// There is no verdict where there is no other machine.
    pub fn judged_by(self, verdict: Option<Verdict>) -> Now {
        let Self { line, mono, own } = self;
        let (time, moment) = (|origin| mono.saturating_add_signed(origin), Moment { line, ms: mono });
        let Some(verdict @ Verdict { bounds, proven, is_unanimous, .. }) = verdict.map(|it| it.at(self))
        else {
            return Now { mono, wall: time(own), moment, ..Now::default() };
        };
        let origin = verdict.for_stamping();
        let excess = |apart: i64| (apart.max(0) as Millis).saturating_sub(Doubt::SLACK);
        let (earlier, later) = (excess(origin - bounds.earliest), excess(bounds.latest - origin));
        let doubt = Doubt { earlier, later, proven, is_unanimous: false };
        Now {
            mono,
            wall: time(origin),
            is_unknown: !verdict.is_known(),
            doubt: Doubt { is_unanimous: is_unanimous && doubt != Doubt::NONE, ..doubt },
            moment,
            unchecked_from: verdict.is_large.then_some(verdict.unchecked_from),
            lacks_referees: verdict.is_large && verdict.hears_few,
            is_guess: verdict.is_guess,
            is_unwitnessed: verdict.is_unwitnessed
                || proven == Proven::Neither
                || verdict.is_guess && proven != Proven::Both,
            rivals: verdict
                .rivals
                .map_or((0, 0), |it| (excess(origin - it.earliest), excess(it.latest - origin))),
            set_back: verdict.setback.at(origin, mono),
            returned_at: verdict.setback.returned_at,
            lag: verdict.lag(),
            shortfalls: verdict.steps_at(mono).shortfalls,
        }
    }

    /// What the node's copies witness entries by: its time, or else its machine's clock.
    pub fn for_copies(self, verdict: Option<Verdict>) -> Clocks {
        let known = verdict.map(|it| it.at(self)).filter(|_| !self.judged_by(verdict).is_unknown);
        Clocks {
            steady: self.mono,
            origin: known.map_or(self.own, Verdict::for_witnessing),
            unchecked_from: known.map_or(0, |it| it.unchecked_from),
            latest: known.map_or(self.own, |it| it.bounds.latest),
        }
    }
}
