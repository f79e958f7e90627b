//! One lane's part of a shard, while this node leads it.
//!
//! All that it keeps in memory is either a copy of stored state, or may be lost at no cost but time.
//! So a new leader needs nothing but the spaces' headers.

mod agenda;
mod calls;
mod channels;
mod chores;
mod drain;
mod leases;
mod life;
mod outbound;
mod outlook;
mod overview;
mod quota;
mod rollout;
mod screening;
mod spaces;
mod standing;
mod unreadable;
mod waiters;
mod waiting;

use std::collections::BTreeSet;
use std::sync::Arc;

use tidewell_model::backup::CutStep;
use tidewell_model::caller::STILL_READING;
use tidewell_model::request::Refusal;
use tidewell_model::settings::Settings;
use tidewell_model::storage::{HashRange, View};
use tidewell_model::succession::WorkingSet;
use tidewell_model::version::{FIRST, Version};
use tidewell_model::wire::LaneId;
use tidewell_model::{ApiError, ErrorCode, Leadership, Message, Millis, Name, NodeId, Now, mark};

use self::channels::Channels;
use self::chores::Chores;
use self::drain::Drain;
use self::leases::Leases;
use self::life::Life;
use self::outbound::Outbound;
pub use self::outlook::Outlook;
use self::overview::Overview;
use self::quota::Quota;
use self::rollout::RolloutState;
use self::screening::Screening;
pub use self::spaces::Heirloom;
use self::spaces::{Recorder, Slice, Spaces, read_slice};
pub use self::standing::{AgeClock, CannotLead};
use self::standing::{Standing, saved_beginnings, saved_early_stamps, saved_shard_row};
pub(crate) use self::standing::{saved_revision, saved_settings};
use self::unreadable::Unreadable;
use self::waiters::Waiters;
use self::waiting::WaitingWrites;
use crate::context::Asker;
use crate::format::NEWEST_FORMAT;
use crate::problem::Problem;
use crate::{Arrival, Config, Context, Counters, Output, Stats};

/// Each concern has a module, which alone sees the inside of its state.
#[derive(Debug)]
pub struct Shard {
    config: Config,
    leadership: Leadership,
    /// By the wall clock, and by the monotonic one.
    opened_at: (tidewell_model::UnixMs, tidewell_model::Millis),
    range: HashRange,
    version: Version,
    settings: Arc<Settings>,
    standing: Standing,
    spaces: Spaces,
    leases: Leases,
    waiters: Waiters,
    channels: Channels,
    recorder: Recorder,
    drain: Drain,
    outbound: Outbound,
    waiting: WaitingWrites,
    chores: Chores,
    quota: Quota,
    life: Life,
    rollout: RolloutState,
    unreadable: Unreadable,
    screening: Screening,
    overview: Overview,
    counters: Counters,
    /// By all edits of this leadership.
    written_bytes: u64,
    read_program_bytes: u64,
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
        let saved = saved_shard_row(view, range.first)?;
        let (saved_age, version) = (saved.map(|it| it.age), saved.map_or(FIRST, |it| it.version));
        if version > NEWEST_FORMAT {
            return Err(CannotLead::Version(version));
        }
        let most = if saved_age.is_some() { config.headers_per_tick } else { usize::MAX };
        let Slice { headers, rest } = read_slice(view, range, LaneId::ONLY, most)?;
        // A header may be ahead of a clock that has gone back, and to catch up with it would age the keys written since.
        let age = saved_age.or_else(|| headers.iter().map(|(_, header)| header.age).max()).unwrap_or(0);
        let beginnings = saved_beginnings(view, range.first, saved.is_none())?;
        let mut shard = Self {
            config,
            leadership,
            opened_at: (now.wall, now.mono),
            range,
            version,
            settings: saved_settings(view, range.first)?,
            standing: Standing::new(
                beginnings,
                saved_early_stamps(view, range.first)?,
                age_clock,
                age,
                now.mono,
            ),
            spaces: Spaces::new(rest, config.cache_bytes),
            leases: Leases::default(),
            waiters: Waiters::default(),
            channels: Channels::new(&(
                leadership,
                config.node,
                config.lane.index,
                range.first,
                now.mono,
                now.wall,
            )),
            recorder: Recorder::default(),
            drain: Drain::default(),
            outbound: Outbound::new(&config, now),
            waiting: WaitingWrites::default(),
            chores: Chores::new(age, now),
            quota: Quota::default(),
            life: Life::default(),
            rollout: RolloutState::default(),
            unreadable: Unreadable::default(),
            screening: Screening::default(),
            overview: Overview::new(now.mono),
            counters: Counters::default(),
            written_bytes: 0,
            read_program_bytes: 0,
        };
        shard.on_new_settings();
        for (space, header) in headers.iter().filter(|(space, _)| config.lane.has(space.space_hash())) {
            shard.take_in(space, header, now.mono);
        }
        Ok(shard)
    }

    /// As [`Self::handle`], for a call that has been admitted.
    pub fn take_call(&mut self, context: &mut Context<'_>, call: Arrival) {
        let (asker, hash) = (Asker { node: call.from, id: call.id }, call.space.space_hash());
        if !self.range.contains(hash) {
            return redirect(context, asker);
        }
        self.overview.meter.count(hash);
        let (is_a_clients, before) = (call.is_new_work(), self.read_program_bytes);
        self.call(context, asker, &call.space, call.request, call.issued);
        if is_a_clients && self.read_program_bytes - before >= crate::rules::STEP_BYTES as u64 {
            context.admission.use_up_round();
        }
    }

    /// Takes a `Call`, a `ClearFaults`, a `Cut`, a `Settle`, a `Tally`, a `Survey` or an `Alive`.
    pub fn handle(&mut self, context: &mut Context<'_>, from: NodeId, message: Message) {
        match message {
            Message::Call { id, space, request, issued } => {
                self.take_call(context, Arrival { from, id, space, request, issued, seems_forged: false })
            }
            // These concern all spaces. The caller asks again.
            Message::Cut { id, step: CutStep::Survey, .. }
            | Message::Survey { id, .. }
            | Message::Tally { id, .. }
                if self.spaces.intake().gets_on() =>
            {
                let error = ApiError::new(ErrorCode::Unavailable, STILL_READING);
                context.out.immediate.push(Asker { node: from, id }.reply(Err(error.into())));
            }
            Message::ClearFaults { id, .. }
            | Message::Cut { id, .. }
            | Message::Survey { id, .. }
            | Message::Tally { id, .. }
                if self.spaces.intake().unread.is_some() =>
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
            Message::Tally { id, hash, prefix } if self.range.contains(hash) => {
                let tally = self.tally(context, &prefix).map_err(|it| report(context, &Name::library(), it));
                context.out.held.push(Asker { node: from, id }.reply(tally));
            }
            Message::Settle { id, hash, settings } if self.range.contains(hash) => {
                self.settle(context, Asker { node: from, id }, hash, &settings)
            }
            Message::ClearFaults { id, .. }
            | Message::Cut { id, .. }
            | Message::Survey { id, .. }
            | Message::Settle { id, .. }
            | Message::Tally { id, .. } => redirect(context, Asker { node: from, id }),
            Message::Alive { space, epoch } => self.leases.on_alive(&space, epoch, context.now.mono),
            _ => {}
        }
    }

    /// Before the leadership ends: tells the clients who wait that their events are accepted, should the last writes commit.
    pub fn answer_waiters(&mut self, out: &mut Output) {
        self.waiters.time_out(Millis::MAX, &mut out.held);
    }

    /// Returns what to send, at once, to those who were still waiting.
    pub fn close(mut self) -> (Vec<(NodeId, Message)>, Heirloom) {
        let queued = self.waiting.into_askers().map(|asker| (asker, Refusal::Elsewhere(None)));
        let waiting = self.waiters.into_askers().map(|asker| (asker, Refusal::Unsure));
        let reply = |(Asker { node, id }, refusal)| (node, Message::Reply { id, result: Err(refusal) });

        let messages = queued.chain(waiting).map(reply).chain(self.channels.last_pushes()).collect();
        (messages, self.spaces.into_heirloom(self.leadership, self.outbound.attempts(), self.channels))
    }

    /// Panics unless what it keeps in memory agrees with `view`, which has its pending writes.
    pub fn check_invariants(&self, view: &dyn View) {
        self.spaces.check_invariants(view);
        self.outbound.check_invariants();
        self.check_deadlines();
    }

    pub fn stats(&self) -> Stats {
        let others = BTreeSet::from_iter(self.unreadable.spaces().chain(self.drain.stuck.keys()));
        let others = others.into_iter().filter(|space| !self.leases.is_stuck(space));
        let totals = self.overview.stats();
        Stats {
            counters: self.counters,
            stuck_spaces: (self.leases.stuck() + others.count()) as u64,
            pending_effects: totals.pending_effects.saturating_sub(self.drain.trims.rows()),
            cache_bytes: self.spaces.bytes() as u64,
            // At 0, the operator may discard the old secret.
            spaces_to_reencrypt: totals.spaces_to_reencrypt
                + u64::from(self.spaces.intake().unread.is_some() || self.rollout.has_secrets_to_reencrypt),
            ..totals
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
        self.quota.on_nearly_full_disk(now);
    }

    /// The shards that a node leads share its memory.
    pub fn set_cache_bytes(&mut self, bytes: usize) {
        self.config.cache_bytes = bytes;
        self.spaces.set_max_bytes(bytes);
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
