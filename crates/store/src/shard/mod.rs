//! One lane's part of a shard, while this node leads it.
//!
//! All that it keeps in memory is either a copy of stored state, or may be lost at no cost but time.
//! So a new leader needs nothing but the spaces' headers.

mod age;
mod agenda;
mod allowance;
mod alternation;
mod beginnings;
mod calls;
mod channels;
mod chores;
mod counts;
mod cuts;
mod deletions;
mod drain;
mod editing;
mod feeds;
mod heirloom;
mod held_timers;
mod inquiries;
mod intake;
mod leases;
mod lost_header;
mod meter;
mod open_edits;
mod outbound;
mod outlook;
mod overdrafts;
mod pacing;
mod reencryption;
mod residents;
mod restores;
mod roster;
mod screening;
mod turns;
mod unreadable;
mod usage;
mod version;
mod waiters;
mod write_barrier;

use std::collections::BTreeSet;

use tidewell_model::backup::CutStep;
use tidewell_model::caller::STILL_READING;
use tidewell_model::request::Refusal;
use tidewell_model::storage::{HashRange, Period, View};
use tidewell_model::succession::WorkingSet;
use tidewell_model::version::{FIRST, Version};
use tidewell_model::wire::LaneId;
use tidewell_model::{ApiError, ErrorCode, Leadership, Message, Millis, Name, NodeId, Now, SpaceHash, mark};

pub use self::age::AgeClock;
use self::agenda::Agenda;
use self::alternation::Alternation;
use self::channels::Channels;
use self::counts::Counts;
use self::cuts::Holds;
use self::deletions::Deletions;
use self::drain::Drain;
pub use self::heirloom::Heirloom;
use self::held_timers::HeldTimers;
use self::intake::{Intake, Slice, read_slice};
use self::leases::Leases;
use self::meter::Meter;
use self::open_edits::OpenEdits;
use self::outbound::Outbound;
pub use self::outlook::Outlook;
use self::overdrafts::Overdrafts;
use self::pacing::Pacing;
use self::residents::Residents;
use self::restores::Restores;
use self::roster::Roster;
use self::screening::Screening;
use self::turns::Turns;
use self::unreadable::Unreadable;
pub use self::version::CannotLead;
use self::waiters::Waiters;
use self::write_barrier::WriteBarrier;
use crate::context::Asker;
use crate::format::{Header, NEWEST_FORMAT};
use crate::known_keys::KnownKeys;
use crate::problem::{Problem, Result};
use crate::rules::Sweep;
use crate::{Config, Context, Output, Stats};

/// A store repeats its warning several times in this while.
const DISK_WARNING_LASTS: Millis = 3_000;

#[derive(Debug)]
pub struct Shard {
    config: Config,
    leadership: Leadership,
    intake: Intake,
    range: HashRange,
    version: Version,
    beginnings: beginnings::Beginnings,
    /// Where the shards will begin that are splitting off.
    split_points: BTreeSet<SpaceHash>,
    opened_at: Millis,
    age_clock: age::Reading,
    /// The last age that was written down.
    age_recorded: Millis,
    /// By the monotonic clock.
    saves_age_at: Millis,
    residents: Residents,
    known_keys: KnownKeys,
    open: OpenEdits,
    leases: Leases,
    barrier: WriteBarrier,
    turns: Turns,
    alternation: Alternation,
    pacing: Pacing,
    /// The writes that come now have waited in a line, and must not join it again.
    is_serving_a_line: bool,
    holds: Holds,
    unreadable: Unreadable,
    waiters: Waiters,
    channels: Channels,
    /// By the wall clock.
    timers: Agenda,
    usage_expiries: Agenda,
    held_timers: HeldTimers,
    /// By the age clock.
    sweeps: Agenda,
    sweeping: Option<(Name, Sweep)>,
    /// The periods that this leadership has lately dropped.
    expired: BTreeSet<Period>,
    counts: Counts,
    overdrafts: Overdrafts,
    screening: Screening,
    /// Until then, some copy's disk counts as nearly full.
    lacks_disk_until: Millis,
    deletions: Deletions,
    restores: Restores,
    roster: Roster,
    outbound: Outbound,
    drain: Drain,
    /// By the monotonic clock.
    reencryptions: Agenda,
    /// By the monotonic clock: the spaces whose programs are owed events.
    deferrals: Agenda,
    /// The last in which such events were made.
    deferred_in_layer: u64,
    inquiries: Vec<inquiries::Inquiry>,
    with_faults: BTreeSet<Name>,
    meter: Meter,
    /// The counters, and the sums over all headers.
    totals: Stats,
    /// By all edits of this leadership.
    written_bytes: u64,
}

impl Shard {
    /// `view` must hold every entry of earlier terms.
    pub fn open(
        config: Config,
        leadership: Leadership,
        age_clock: &AgeClock,
        range: HashRange,
        view: &dyn View,
        now: Now,
    ) -> std::result::Result<Self, CannotLead> {
        let saved = age::saved(view, range.first)?;
        let (saved_age, version) = (saved.map(|it| it.age), saved.map_or(FIRST, |it| it.version));
        if version > NEWEST_FORMAT {
            return Err(CannotLead::Version(version));
        }
        let most = if saved_age.is_some() { config.headers_per_tick } else { usize::MAX };
        let Slice { headers, rest } = read_slice(view, range, LaneId::ONLY, most)?;
        // A header may be ahead of a clock that has gone back, and to catch up with it would age the keys written since.
        let age = saved_age.or_else(|| headers.iter().map(|(_, header)| header.age).max()).unwrap_or(0);
        let mut shard = Self {
            config,
            leadership,
            intake: Intake { unread: rest, ..Intake::default() },
            range,
            version,
            beginnings: beginnings::saved(view, range.first, saved.is_none())?,
            split_points: BTreeSet::new(),
            opened_at: now.mono,
            age_clock: age_clock.start(age, now.mono),
            age_recorded: age,
            saves_age_at: 0,
            residents: Residents::new(config.cache_bytes),
            known_keys: KnownKeys::default(),
            open: OpenEdits::default(),
            leases: Leases::default(),
            barrier: WriteBarrier::default(),
            turns: Turns::default(),
            alternation: Alternation::default(),
            pacing: Pacing::default(),
            is_serving_a_line: false,
            holds: Holds::default(),
            unreadable: Unreadable::default(),
            waiters: Waiters::default(),
            channels: Channels::new(&(
                leadership,
                config.node,
                config.lane.index,
                range.first,
                now.mono,
                now.wall,
            )),
            timers: Agenda::default(),
            usage_expiries: Agenda::default(),
            held_timers: HeldTimers::new(now),
            sweeps: Agenda::default(),
            sweeping: None,
            expired: BTreeSet::new(),
            counts: Counts::default(),
            overdrafts: Overdrafts::default(),
            screening: Screening::default(),
            lacks_disk_until: 0,
            deletions: Deletions::default(),
            restores: Restores::default(),
            roster: Roster::default(),
            outbound: Outbound::default(),
            drain: Drain::default(),
            reencryptions: Agenda::default(),
            deferrals: Agenda::default(),
            deferred_in_layer: 0,
            inquiries: Vec::new(),
            with_faults: BTreeSet::new(),
            meter: Meter::new(now.mono),
            totals: Stats::default(),
            written_bytes: 0,
        };
        shard.set_cache_bytes(config.cache_bytes);
        for (space, header) in headers.iter().filter(|(space, _)| config.lane.has(space.space_hash())) {
            shard.take_in(space, header, now.mono);
        }
        Ok(shard)
    }

    /// Takes a `Call`, a `ClearFaults`, a `Cut`, a `Survey` or an `Alive`.
    pub fn handle(&mut self, context: &mut Context<'_>, from: NodeId, message: Message) {
        match message {
            Message::Call { id, space, request, issued } => {
                let (asker, hash) = (Asker { node: from, id }, space.space_hash());
                if !self.range.contains(hash) {
                    return redirect(context, asker);
                }
                self.meter.count(hash);
                self.call(context, asker, &space, request, issued);
            }
            // These concern all spaces. The caller asks again.
            Message::Cut { id, step: CutStep::Survey, .. } | Message::Survey { id, .. }
                if self.intake.gets_on() =>
            {
                let error = ApiError::new(ErrorCode::Unavailable, STILL_READING);
                context.out.immediate.push(Asker { node: from, id }.reply(Err(error.into())));
            }
            Message::ClearFaults { id, .. } | Message::Cut { id, .. } | Message::Survey { id, .. }
                if self.intake.unread.is_some() =>
            {
                context.out.immediate.push(Asker { node: from, id }.reply(Err(Refusal::Unsure)));
            }
            Message::Survey { id, hash, filter } if self.range.contains(hash) => {
                let spaces = self.survey(&filter, context.now.mono);
                context.out.held.push(Asker { node: from, id }.reply(spaces.map_err(Refusal::from)));
            }
            Message::ClearFaults { id, hash } if self.range.contains(hash) => {
                self.clear_faults(context, Asker { node: from, id }, hash);
            }
            Message::Cut { id, hash, step } if self.range.contains(hash) => {
                self.cut(context, Asker { node: from, id }, step)
            }
            Message::ClearFaults { id, .. } | Message::Cut { id, .. } | Message::Survey { id, .. } => {
                redirect(context, Asker { node: from, id })
            }
            Message::Alive { space, epoch } => self.leases.on_alive(&space, epoch, context.now.mono),
            _ => {}
        }
    }

    /// Before the leadership ends: tells the clients who wait that their events are accepted, should the last writes commit.
    pub fn answer_waiters(&mut self, out: &mut Output) {
        self.waiters.time_out(Millis::MAX, &mut out.held);
    }

    /// Returns what to send, at once, to those who were still waiting.
    pub fn close(self) -> (Vec<(NodeId, Message)>, Heirloom) {
        let queued = self.barrier.into_askers().map(|asker| (asker, Refusal::Elsewhere(None)));
        let waiting = self.waiters.into_askers().map(|asker| (asker, Refusal::Unsure));
        let reply = |(Asker { node, id }, refusal)| (node, Message::Reply { id, result: Err(refusal) });
        let Self { leadership, residents, known_keys, .. } = self;
        let messages = queued.chain(waiting).map(reply).chain(self.channels.last_pushes()).collect();
        (messages, Heirloom { leadership, residents, known_keys, attempts: self.outbound.attempts() })
    }

    /// Panics unless what it keeps in memory agrees with `view`, which has its pending writes.
    pub fn check_invariants(&self, view: &dyn View) {
        assert!(!self.has_open_edits(), "no edit outlasts its round");
        self.residents.check_invariants(view);
        self.known_keys.check_invariants();
        self.check_deadlines();
    }

    pub fn stats(&self) -> Stats {
        let others = BTreeSet::from_iter(self.unreadable.spaces().chain(self.drain.stuck.keys()));
        let others = others.into_iter().filter(|space| !self.leases.is_stuck(space));
        Stats {
            stuck_spaces: (self.leases.stuck() + others.count()) as u64,
            load: self.meter.rate(),
            split_at: self.meter.median_split(),
            pending_effects: self.totals.pending_effects.saturating_sub(self.drain.trims.rows()),
            cache_bytes: (self.residents.bytes() + self.known_keys.bytes()) as u64,
            // At 0, the operator may discard the old secret.
            spaces_to_reencrypt: self.totals.spaces_to_reencrypt + u64::from(self.intake.unread.is_some()),
            ..self.totals
        }
    }

    /// Of its busiest spaces, for their holder to fill in.
    pub fn working_sets(&self, now: Millis, most: usize) -> Vec<WorkingSet> {
        self.leases.working_sets(now, most)
    }

    pub fn set_space_bytes(&mut self, bytes: u64) {
        self.config.space_bytes = bytes;
    }

    pub fn on_nearly_full_disk(&mut self, now: Millis) {
        self.lacks_disk_until = now + DISK_WARNING_LASTS;
    }

    /// The shards that a node leads share its memory. Filters of keys may take half of it, and rows get the rest.
    pub fn set_cache_bytes(&mut self, bytes: usize) {
        self.config.cache_bytes = bytes;
        self.known_keys.set_max_bytes(bytes / 2);
        self.residents.set_max_bytes(bytes.saturating_sub(self.known_keys.bytes()));
    }

    fn header(&mut self, context: &Context<'_>, space: &Name) -> Result<Header> {
        let header = self.residents.load(context.txn, space)?.header.clone();
        self.residents.evict();
        Ok(header)
    }
}

fn redirect(context: &mut Context<'_>, asker: Asker) {
    context.out.immediate.push(asker.reply(Err(Refusal::Elsewhere(Some(context.route.clone())))));
}

/// Reports a problem to the node, and says what the asker is to be told.
fn report(context: &mut Context<'_>, space: &Name, problem: Problem) -> Refusal {
    match problem {
        Problem::Disk(error) => {
            mark!("a rule cannot read a row");
            context.out.read_errors.push(error);
            Refusal::Elsewhere(None)
        }
        Problem::Malformed(kind) => {
            tracing::error!(%space, kind, "a stored row is malformed");
            problem.into_error().into()
        }
        Problem::LaterFormat(format) => {
            tracing::error!(%space, format, "a stored row is of a later release");
            problem.into_error().into()
        }
        Problem::NoKey(_) | Problem::Refused(_) => problem.into_error().into(),
    }
}
