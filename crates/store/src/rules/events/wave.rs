//! Judging and committing a wave.
//!
//! A handler's writes commit exactly once because they commit in the write that takes its event off
//! the queue, and only the current epoch may do that. A wave is judged once: its fate goes into the
//! header, and a copy that arrives later finds its number used.

use std::cell::LazyCell;

use smallvec::SmallVec;
use tidewell_model::event::{Event, EventId, Source};
use tidewell_model::feed::FeedItem;
use tidewell_model::outbox::{Effect, Parcel};
use tidewell_model::trace::Author;
use tidewell_model::wave::{Handled, ReadSet, Verdict, Wave, WaveFate, Write};
use tidewell_model::{Name, Seq, mark};

use super::queue::Events;
use super::queue::{is_stand_in, malformed_row_error};
use crate::format::rows::{DOCS, EVENTS, Timer};
use crate::part;
use crate::problem::Result;
use crate::rules::Edit;
use crate::rules::direct::triggers::Firings;

/// For a wave of one run or none. It has room for all the values that one read may wait for.
const DERIVED_WAVE_BYTES: usize = 40 << 20;

impl Edit<'_, part::Waves> {
    /// The epoch must be current. Returns `None` for a wave that has been judged before.
    /// After `LimitExceeded`, another edit must call [`Self::refuse_large_wave`].
    pub fn wave(&mut self, wave: &Wave) -> Result<Option<Verdict>> {
        let last_number = self.header.last_wave.map_or(0, |fate| fate.number);
        if wave.number <= last_number {
            // The feed with its fate may have been lost, which another feed makes plain.
            mark!("a wave comes again after its verdict");
            *self.gathered.repeat_feed_mut() = true;
            return Ok(None);
        }
        if !wave.deltas.is_empty() {
            let Some(whole) = wave.without_deltas(|id| self.get(&DOCS, id).ok()??.value.ok()) else {
                mark!("a wave's delta does not fit the stored document");
                return Ok(Some(self.refuse_wave(wave, Verdict::Conflict)));
            };
            return self.wave(&whole);
        }
        let firings = &mut Firings::default();
        match self.admit(wave, last_number, firings)? {
            Ok(events) => self.commit_wave(wave, &events, firings).map(|()| Some(Verdict::Committed)),
            Err(verdict) => Ok(Some(self.refuse_wave(wave, verdict))),
        }
    }

    /// Derived values make way before a run fails.
    pub fn refuse_large_wave(&mut self, wave: &Wave) -> Verdict {
        let is_for_runs = wave.handled.len() > 1 || wave.derived_items() == 0;
        self.refuse_wave(wave, if is_for_runs { Verdict::TooLarge } else { Verdict::TooMuchDerived })
    }

    fn refuse_wave(&mut self, wave: &Wave, verdict: Verdict) -> Verdict {
        self.counters.waves_refused += 1;
        self.record_fate(wave, verdict);
        verdict
    }

    fn record_fate(&mut self, wave: &Wave, verdict: Verdict) -> Seq {
        let fate = WaveFate { number: wave.number, seq: self.next_seq(), verdict };
        *self.header.last_wave_mut() = Some(fate);
        self.gathered.items_mut().push(FeedItem::Wave(fate));
        fate.seq
    }

    /// Takes the wave's events off the queue, if it may commit.
    fn admit(
        &mut self,
        wave: &Wave,
        last_number: u64,
        firings: &mut Firings,
    ) -> Result<std::result::Result<Events, Verdict>> {
        if wave.number != last_number + 1 || wave.seen > self.header.seq {
            return Ok(Err(Verdict::Invalid));
        }
        if self.changes().conflicts(wave.seen, &wave.reads)? || self.misses_a_deploy(wave)? {
            mark!("a wave conflicts with a direct write");
            return Ok(Err(Verdict::Conflict));
        }
        if self.followed().must_wait_for_followed_values(wave)? {
            return Ok(Err(Verdict::FollowedFirst));
        }
        if let Some(verdict) = self.triggers().firings_of_wave(wave, firings)? {
            return Ok(Err(verdict));
        }
        if let Some(verdict) = self.quota().room_for_wave(wave, firings)? {
            return Ok(Err(verdict));
        }
        let seqs: SmallVec<[Seq; 2]> = wave.handled.iter().map(|handled| handled.seq).collect();
        Ok(self.queue().take_events(&seqs)?.ok_or(Verdict::Invalid))
    }

    /// A later holder tells from the change rows alone whether a new value's inputs have changed since its deploy.
    /// And a deploy's triggers may have made an error of a value that a run has read.
    fn misses_a_deploy(&mut self, wave: &Wave) -> Result<bool> {
        let programs = ReadSet { all_programs: true, ..ReadSet::default() };
        Ok(!(wave.writes.is_empty() && wave.handled.is_empty())
            && self.triggers().follows_derived_values()?
            && self.changes().conflicts(wave.seen, &programs)?)
    }

    fn commit_wave(&mut self, wave: &Wave, events: &Events, firings: &mut Firings) -> Result<()> {
        let has_one_user = LazyCell::new(|| events.windows(2).all(|pair| pair[0].user() == pair[1].user()));
        let is_of_one_user = |write: &Write| write.is_known_to_have_one_user() || *has_one_user;
        firings.attribute(|at| {
            let write = &wave.writes[at];
            let cause = events.get(write.last_run())?.as_cause();
            Some(if is_of_one_user(write) { cause } else { cause.without_user() })
        });
        let barrier = self.barrier_of(wave);
        let seq = self.record_fate(wave, Verdict::Committed);
        self.followed().start_or_stop_notes(wave)?;
        self.runs.effort = wave.effort;
        for write in &wave.writes {
            let user = || events.get(write.last_run())?.user().filter(|_| is_of_one_user(write)).cloned();
            self.values().write_document(&write.id, &write.value, seq, user);
        }
        self.values().update_all_derived(&wave.derived, seq)?;
        self.followed().advance_derived_values(wave, barrier)?;
        self.followed().remember_lags(wave, &mut firings.lags)?;
        for (handled, event) in wave.handled.iter().zip(events) {
            self.commit_run(handled, event, seq)?;
            if wave.handled.len() > 1 {
                // A run of a few bytes can fire megabytes of timers.
                self.check_size(self.setting.wave_bytes)?;
            }
        }
        for (id, lines) in &wave.derived_logs {
            if let Some(program) = id.derived_parts().and_then(|(program, _)| Name::new(program).ok()) {
                self.logs().log(&program, || Author::Other(id.as_str().into()), lines)?;
            }
        }
        self.counters.waves_committed += 1;
        self.triggers().fire(firings)?;
        self.outbox().flush_outbox()?;
        match (wave.handled.len(), wave.derived_items()) {
            // Runs must not suffer for having shared a wave, so it is refused and they come again in smaller ones.
            (2.., _) => self.check_size(self.setting.wave_bytes),
            (1, 1..) | (0, 2..) => self.check_size(DERIVED_WAVE_BYTES),
            // It cannot be made smaller.
            _ => Ok(()),
        }
    }

    pub(in crate::rules) fn commit_run(&mut self, handled: &Handled, event: &Event, seq: Seq) -> Result<()> {
        if is_stand_in(event) {
            self.timers().fire_timers_without_marker(event.seq)?;
            return self.outcomes().conclude(event, Err(malformed_row_error(EVENTS.kind)), seq);
        }
        let nearer = handled.nearer_cause.map(|hops| Box::new(Event { hops, ..event.clone() }));
        let event = nearer.as_deref().unwrap_or(event);
        self.runs.events += 1;
        let is_a_sign = !event.hops.is_far() && event.source != Source::Schedule && !handled.was_parked;
        let wait = is_a_sign.then(|| self.setting.now.wall.saturating_sub(event.accepted_at));
        self.runs.longest_wait = wait.max(self.runs.longest_wait);
        if let (Source::Timers, EventId::Local { seq: marker, .. }) = (&event.source, &event.id) {
            return self.timers().fire_due_timers(*marker);
        }
        let author = || Author::Handler {
            event: event.id.clone(),
            cause: event.cause.clone(),
            attempt: event.attempt,
        };
        self.logs().log(&event.program, author, &handled.logs)?;
        if handled.outcome.is_ok() {
            self.queue().tally_effects(&event.program, handled.effects.len());
            for effect in &handled.effects {
                self.commit_effect(event, effect)?;
            }
        }
        if let (Err(error), [Effect::KeepSeed(seed)]) = (&handled.outcome, &handled.effects[..])
            && event.is_failed_by(error)
        {
            self.failures().keep_seed(&event.id, *seed);
        }
        self.outcomes().conclude_run(event, handled.outcome.clone(), seq, handled.spent)
    }

    fn commit_effect(&mut self, cause: &Event, effect: &Effect) -> Result<()> {
        let sender = &cause.program;
        self.runs.consequences += 1;
        match effect {
            Effect::Send { target, letter, delay_ms, key } => {
                if let Some(key) = key {
                    self.timers().cancel_timer(cause, key)?;
                }
                let (sender, letter) = (sender.clone(), letter.clone());
                if *delay_ms == 0 {
                    return self
                        .outbox()
                        .send(
                            target,
                            cause.hops.through_send(),
                            cause.as_cause(),
                            Parcel::Letter { sender, attempt: 1, letter },
                        )
                        .map(drop);
                }
                self.note_timer(cause, (target, &letter.program, &letter.stream), *delay_ms);
                let (set_at, key, target) = (self.header.seq, key.clone(), target.clone());
                self.runs.timers += u64::from(!cause.hops.is_far());
                self.timers().set_timer(
                    cause,
                    *delay_ms,
                    &Timer { set_at, sender, key, target, letter, cause: cause.as_cause() },
                )
            }
            Effect::KeepSeed(_) => Ok(()),
            Effect::Cancel { key } => {
                self.requests().cancel_by_key(sender, key)?;
                self.timers().cancel_timer(cause, key)
            }
            Effect::Request(request) => {
                self.runs.requests += u64::from(!cause.hops.is_far());
                let id = (self.next_seq(), self.setting.leadership);
                self.requests().add_request(
                    id,
                    sender.clone(),
                    request.traced(cause.trace_context(request.is_confined)),
                    cause.hops.through_send(),
                    cause.as_cause(),
                    1,
                )
            }
        }
    }
}
