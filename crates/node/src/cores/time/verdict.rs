//! From what a machine's clocks show to the time that its node goes by.

use tidewell_model::time::{Bounds, Moment, Origin};
use tidewell_model::{Doubt, Millis, Now, Proven, UnixMs};
use tidewell_replica::Clocks;

use super::pace::Lag;
use super::setback::Setback;

pub fn agree(one: Origin, other: Origin) -> bool {
    one.abs_diff(other) <= Doubt::TOLERANCE
}

/// Whether a clock is too far behind that time to be followed.
pub(super) fn trails(own: Origin, time: Origin) -> bool {
    own + (Doubt::LEEWAY as Origin) < time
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
    pub(super) bounds: Bounds,
    pub(super) proven: Proven,
    pub(super) is_unanimous: bool,
    /// See [`Now::unchecked_from`].
    pub(super) unchecked_from: Option<Millis>,
    /// See [`Now::passed`].
    pub(super) passed: Option<Origin>,
    /// See [`Now::disputed_at`].
    pub(super) disputed_at: Option<Millis>,
    /// See [`Now::fell_behind_at`].
    pub(super) fell_behind_at: UnixMs,
    /// See [`Now::is_unwitnessed`].
    pub(super) is_unwitnessed: bool,
    pub(super) lag: Lag,
    /// How often the machine's clock has jumped away from a time that was known.
    pub(super) breaks: u32,
    /// When it is outdated, if nothing has replaced it.
    pub(super) lapses_at: Millis,
    pub(super) setback: Setback,
    /// See [`Now::rivals`].
    pub(super) rivals: Option<Bounds>,
    /// The latest of the other machines' clocks that have been heard.
    pub(super) others: Option<Origin>,
    /// See [`Now::stood_still_by`].
    pub(super) stood_still_by: Option<Millis>,
}

impl Verdict {
    pub(super) fn unproven(own: Origin) -> Self {
        Self {
            own,
            likeliest: own,
            bounds: Bounds::at(own),
            proven: Proven::Neither,
            is_unanimous: true,
            unchecked_from: Some(0),
            passed: None,
            disputed_at: None,
            fell_behind_at: 0,
            is_unwitnessed: true,
            lag: Lag::default(),
            breaks: 0,
            lapses_at: 0,
            setback: Setback::default(),
            rivals: None,
            others: None,
            stood_still_by: None,
        }
    }

    pub(super) fn is_sure(self) -> bool {
        self.proven == Proven::Both && self.bounds.is_tight()
    }

    /// Once time may have passed that the monotonic clock did not count, only the early bound holds.
    pub(super) fn outdated(self, heard: Bounds) -> Self {
        let proven = if self.proven == Proven::Neither { Proven::Neither } else { Proven::Earliest };
        Self { bounds: self.bounds.join(heard), proven, ..self }
    }

    /// What is left of it at that reading.
    pub(super) fn at(self, Reading { mono, own, .. }: Reading) -> Self {
        if !agree(self.own, own) {
            // Either the wall clock has gone wrong, or the monotonic one stood still, as in a suspend.
            let breaks = self.breaks + u32::from(self.is_sure());
            Self { own, breaks, is_unanimous: false, ..self.outdated(Bounds::at(own)) }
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
        let time = |origin| mono.saturating_add_signed(origin);
        let Some(verdict @ Verdict { bounds, proven, is_unanimous, .. }) = verdict.map(|it| it.at(self))
        else {
            return Now { mono, wall: time(own), moment: Moment { line, ms: mono }, ..Now::default() };
        };
        // Since the verdict, it may have moved by steps that are too small for a jump.
        let is_right = is_unanimous && agree(bounds.nearest_to(own), own)
            || agree(bounds.earliest, own) && agree(bounds.latest, own);
        // A step forward may be a short suspend, so some of it is followed even beyond the leeway.
        let likeliest = verdict.likeliest;
        let is_followed = is_right && !trails(own, likeliest);
        let origin = if is_followed { own.min(likeliest + Doubt::LEEWAY as Origin) } else { likeliest };
        let excess = |apart: i64| (apart.max(0) as Millis).saturating_sub(Doubt::SLACK);
        // A clock that has left the others gets no slack on that side.
        let reach = |apart: i64, astray: i64| {
            let slack = if astray > Doubt::JITTER as i64 { apart.clamp(0, Doubt::SLACK as i64) } else { 0 };
            excess(apart).max(slack as Millis)
        };
        let earlier = reach(origin - bounds.earliest, origin - likeliest);
        let later = reach(bounds.latest - origin, likeliest - origin);
        let doubt = Doubt { earlier, later, proven, is_unanimous: false };
        let others = verdict.others.filter(|_| proven == Proven::Both && !is_unanimous);
        let ms = verdict.lag.moment_at(mono);
        let disputed_at = if is_unanimous { verdict.disputed_at } else { Some(mono) };
        Now {
            mono,
            wall: time(origin),
            doubt: Doubt { is_unanimous: is_unanimous && doubt != Doubt::NONE, ..doubt },
            moment: Moment { line: line.wrapping_add(verdict.breaks), ms },
            lag: mono - ms,
            unchecked_from: verdict.unchecked_from.map(|from| from.saturating_sub(verdict.lag.ms)),
            disputed_at: disputed_at.map_or(0, |at| at.saturating_add_signed(bounds.latest)),
            fell_behind_at: verdict.fell_behind_at,
            is_unwitnessed: verdict.is_unwitnessed,
            rivals: verdict
                .rivals
                .map_or((0, 0), |it| (excess(origin - it.earliest), excess(it.latest - origin))),
            own_lead: others.map_or(0, |others| (bounds.latest - others).max(0) as Millis),
            stood_still_by: verdict.stood_still_by,
            set_back: verdict.setback.at(origin, mono),
            passed: verdict.passed.map_or(0, |passed| time(passed.min(bounds.earliest).min(origin))),
        }
    }

    /// What the node's copies check their leaders' entries by: the machine's clock, unless that is known to be ahead.
    pub fn for_copies(self, verdict: Option<Verdict>) -> Clocks {
        let proof = verdict.map(|it| it.at(self)).filter(|it| it.proven == Proven::Both);
        Clocks { steady: self.mono, origin: proof.map_or(self.own, |it| it.bounds.latest.min(self.own)) }
    }
}
