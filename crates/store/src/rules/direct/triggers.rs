//! `onChange`: the events that a commit causes, queued by that same commit.
//!
//! They are weighed before anything is written. A commit whose events do not fit its log entry is refused whole,
//! unless those of confined programs can be [deferred](super::deferred).

use std::collections::{BTreeMap, BTreeSet};
use std::ops::Bound;

use serde::Serialize;
use tidewell_model::event::{Event, Source};
use tidewell_model::hops::Hops;
use tidewell_model::triggers::Audience;
use tidewell_model::watch::{Target, TargetMap};
use tidewell_model::wave::{ReadSet, Verdict, Wave};
use tidewell_model::{Cause, DocId, ErrorCode, EventError, EventErrorCode, Json, Name, Seq, Text};

use super::barrier::Telling;
use super::deferred::Debt;
use super::followers::Followers;
use super::merges::Lags;
use super::notes::LazySearch;
use crate::format::Span;
use crate::format::rows::{PROGRAMS, Stamp, ValueChange, values_of};
use crate::part;
use crate::problem::{Problem, Result, absent_if_malformed};
use crate::rules::Edit;

const ROWS_OF_A_FAILURE: usize = 3;
/// Mostly the node of its set of programs.
const PREFIX_BYTES: usize = 640;
const GAP: &str = "this value was not computed between a commit that skipped triggers and another change, so its \
                   change may be of either: retry to deliver it, or dismiss it";
const OLD_VALUE_TOO_LARGE: &str = "so many triggers follow this derived value that its old value does not fit in their \
                                   events; a retry runs without `before`";

/// The `onChange` prefixes of a space's programs.
#[derive(Debug, Default)]
pub(in crate::rules) struct Triggers {
    programs: TargetMap<BTreeSet<(Text, Name)>>,
    bytes: usize,
    on_derived_values: BTreeSet<(Text, Name)>,
}

fn trigger_bytes(program: &Name, prefix: &Text) -> usize {
    PREFIX_BYTES + program.len() + prefix.len()
}

impl Triggers {
    pub fn bytes(&self) -> usize {
        size_of::<Self>() + self.bytes + self.on_derived_values.len() * PREFIX_BYTES
    }

    pub fn add(&mut self, program: &Name, prefixes: &[Text]) {
        for prefix in prefixes {
            let programs = self.programs.entry(&Target::Prefix(prefix.clone()));
            let trigger = (prefix.clone(), program.clone());
            self.on_derived_values.extend(prefix.starts_with('@').then(|| trigger.clone()));
            self.bytes += usize::from(programs.insert(trigger)) * trigger_bytes(program, prefix);
        }
    }

    pub fn remove(&mut self, program: &Name, prefixes: &[Text]) {
        for prefix in prefixes {
            let target = Target::Prefix(prefix.clone());
            let programs = self.programs.entry(&target);
            let trigger = (prefix.clone(), program.clone());
            self.bytes -= usize::from(programs.remove(&trigger)) * trigger_bytes(program, prefix);
            self.on_derived_values.remove(&trigger);
            if programs.is_empty() {
                self.programs.remove(&target);
            }
        }
    }

    pub(super) fn matching<'a>(&'a self, id: &'a str) -> impl Iterator<Item = &'a (Text, Name)> {
        self.programs.selecting(id).flatten()
    }
}

fn audience<'a>(triggers: impl Iterator<Item = &'a (Text, Name)>) -> Audience {
    triggers.map(|(prefix, program)| Audience::one(prefix, program)).sum()
}

/// The triggers that one change fires.
struct Firing {
    change: ValueChange,
    /// Of the value before and after.
    changed_bytes: usize,
    /// Each prefix, and its program, that its own commit tells.
    triggers: Vec<(Text, Name)>,
    /// It has others, which are told later.
    is_deferred: bool,
    /// The place of its write among those of its commit. A derived value has none.
    write: Option<usize>,
}

impl Firing {
    /// That of its events for these triggers.
    fn weight(&self, space: &Name, audience: Audience) -> usize {
        let rows = if self.change.failure.is_some() { ROWS_OF_A_FAILURE } else { 1 };
        audience.weight(space, rows, self.change.payload.byte_len())
    }

    fn leave_out(&mut self, debts: &mut BTreeMap<Name, Debt>) {
        let all = self.triggers.len();
        self.triggers
            .retain(|(prefix, program)| debts.get_mut(program).map(|debt| debt.add(prefix, 1)).is_none());
        self.is_deferred |= self.triggers.len() < all;
        self.triggers.shrink_to(2 * self.triggers.len() + 2);
    }
}

/// The triggers that one commit fires.
#[derive(Default)]
pub(in crate::rules) struct Firings {
    fired: Vec<Firing>,
    pub weight: usize,
    /// Of the values before and after, however many triggers they have.
    pub(super) changed_bytes: usize,
    /// The programs whose events are deferred.
    pub(super) left_out: BTreeMap<Name, Debt>,
    /// What is not yet in their debts.
    followers: Followers,
    /// The programs that are cut off, and would have been told.
    missed: BTreeSet<Name>,
    pub lags: Lags,
}

impl Firings {
    pub fn attribute(&mut self, cause_of: impl Fn(usize) -> Option<Cause>) {
        self.fired
            .iter_mut()
            .for_each(|it| it.change.cause = it.write.and_then(&cause_of).unwrap_or_default());
    }

    /// The program and the weight of each.
    pub fn events<'a>(&'a self, space: &'a Name) -> impl Iterator<Item = (&'a Name, usize)> {
        self.fired.iter().flat_map(move |firing| {
            let triggers = firing.triggers.iter();
            triggers
                .map(move |(prefix, program)| (program, firing.weight(space, Audience::one(prefix, program))))
        })
    }

    /// The programs that are told of a change along with another trigger, so that it is stored several times.
    pub(super) fn sharing_a_change(&self) -> BTreeSet<Name> {
        let shared = self.fired.iter().filter(|firing| firing.triggers.len() > 1);
        shared.flat_map(|firing| &firing.triggers).map(|(_, program)| program.clone()).collect()
    }

    /// Each that is to be told, now or later, at least once.
    pub(super) fn programs(&mut self) -> impl Iterator<Item = &Name> {
        self.followers.settle(&mut self.left_out);
        let later = self.left_out.iter().filter(|(_, debt)| debt.events > 0).map(|(program, _)| program);
        self.fired.iter().flat_map(|firing| &firing.triggers).map(|(_, program)| program).chain(later)
    }

    /// For some of [`Self::programs`].
    pub(super) fn pass_over(&mut self, mut programs: BTreeSet<Name>) {
        if programs.is_empty() {
            return;
        }
        self.left_out.retain(|program, _| !programs.contains(program));
        let mut later = Triggers::default();
        self.left_out
            .iter()
            .for_each(|(program, debt)| later.add(program, &Vec::from_iter(debt.prefixes.clone())));
        for firing in &mut self.fired {
            firing.triggers.retain(|(_, program)| !programs.contains(program));
            firing.is_deferred &=
                later.matching(&firing.change.id).any(|(_, program)| !firing.change.spares(program));
        }
        self.missed.append(&mut programs);
    }

    pub(super) fn drop_left_out(&mut self) {
        self.followers.settle(&mut self.left_out);
        self.fired.iter_mut().for_each(|firing| firing.leave_out(&mut self.left_out));
    }
}

/// A derived value that holds an error is shown as absent.
#[derive(Serialize)]
struct Payload<'a> {
    id: &'a DocId,
    #[serde(skip_serializing_if = "Option::is_none")]
    before: Option<&'a Json>,
    #[serde(skip_serializing_if = "Option::is_none")]
    after: Option<&'a Json>,
    #[serde(skip_serializing_if = "std::ops::Not::not")]
    merged: bool,
}

/// How a value has come to change.
#[derive(Clone, Copy, Default)]
struct Origin {
    write: Option<usize>,
    hops: Hops,
    is_initial: bool,
    is_merged: bool,
}

impl Edit<'_, part::Triggers> {
    pub(in crate::rules) fn firings_of_commit(
        &mut self,
        writes: &[(DocId, Option<Json>)],
    ) -> Result<Firings> {
        let mut firings = Firings::default();
        for (at, (id, value)) in writes.iter().enumerate() {
            let origin = Origin { write: Some(at), ..Origin::default() };
            let firing = self.firing(id, value.as_ref(), origin, &mut firings)?;
            let fits = self.fits(firing, &mut firings) || self.shed(&mut firings, None)?;
            if !fits || firings.are_too_large_to_defer() {
                let limit = self.setting.trigger_bytes >> 20;
                let message = format!("one commit's onChange events exceed the limit of {limit} MiB");
                return Err(Problem::refused(ErrorCode::LimitExceeded, message));
            }
        }
        Ok(firings)
    }

    /// Adds them to `firings`, which has none. Gives the verdict if the wave cannot commit.
    pub(in crate::rules) fn firings_of_wave(
        &mut self,
        wave: &Wave,
        firings: &mut Firings,
    ) -> Result<Option<Verdict>> {
        if self.header.cold.setup.triggering_programs == 0 && wave.first_values.is_empty() {
            return Ok(None);
        }
        firings.lags = self.followed().lags_of(wave);
        for (at, write) in wave.writes.iter().enumerate() {
            let (hops, is_merged) = (write.hops.through_change(), !write.is_of_one_run(wave));
            let origin = Origin { write: Some(at), hops, is_initial: false, is_merged };
            let firing = self.firing(&write.id, write.value.as_ref(), origin, firings)?;
            let fits = self.fits(firing, firings) || self.shed_for_run(wave, firings)?;
            if !fits || firings.are_too_large_to_defer() {
                return Ok(Some(Verdict::TooLarge));
            }
        }
        let barrier = self.barrier_of(wave);
        let Some(initial) = self.followed().initial_values(wave)? else { return Ok(Some(Verdict::Conflict)) };
        let search = &mut LazySearch::new(wave);
        for (at, update) in (0..).zip(&wave.derived) {
            let Some((id, value, hops)) = update.written() else { continue };
            if !self.is_followed(id)? {
                continue;
            }
            let after = value.and_then(|value| value.as_ref().ok());
            if let Some(value) = after
                && self.has_outgrown(wave, id, value)?
            {
                return Ok(Some(Verdict::Conflict));
            }
            let telling = self.followed().telling(barrier, id)?;
            if telling == Telling::Silent {
                continue;
            }
            let is_merged = telling == Telling::Gap || self.followed().is_merged(id, &firings.lags)?;
            let origin = Origin {
                write: None,
                hops: hops.through_change(),
                is_initial: initial.contains(id),
                is_merged,
            };
            let Some(mut firing) = self.firing(id, after, origin, firings)? else { continue };
            if telling == Telling::Gap {
                (firing.change.failure, firing.change.is_gap) =
                    (Some(EventError::new(EventErrorCode::LoadFailed, GAP)), true);
            } else if value.is_none_or(|value| value.is_ok()) {
                self.followed().keep_earlier_triggers(id, &mut firing.triggers, search)?;
            }
            // Only triggers that were installed since it was stored can make its `before` too much.
            let space = self.space();
            if self.is_too_much(&firing.triggers, |audience| firing.weight(space, audience))? {
                firing.change.payload = Json::of(&Payload { id, before: None, after, merged: is_merged });
                firing.change.failure =
                    Some(EventError::new(EventErrorCode::LimitExceeded, OLD_VALUE_TOO_LARGE));
            }
            let is_first = firings.fired.is_empty();
            if !self.fits(Some(firing), firings) || firings.are_too_large_to_defer() {
                if !is_first {
                    return Ok(Some(Verdict::TooManyValues { fitting: at }));
                }
                self.shed(firings, None)?;
            }
        }
        Ok(None)
    }

    /// Runs that are too much only together commit apart.
    fn shed_for_run(&mut self, wave: &Wave, firings: &mut Firings) -> Result<bool> {
        let [run] = &wave.handled[..] else { return Ok(false) };
        let writer = self.pending_event(run.seq)?.map(|event| event.program.clone());
        self.shed(firings, writer.as_ref())
    }

    /// Whether these triggers' events exceed the limit even without those of confined programs.
    fn is_too_much(&mut self, triggers: &[(Text, Name)], weigh: impl Fn(Audience) -> usize) -> Result<bool> {
        if weigh(audience(triggers.iter())) <= self.setting.trigger_bytes {
            return Ok(false);
        }
        let mut free = Vec::new();
        for trigger in triggers {
            free.extend((!self.is_confined(&trigger.1)?).then_some(trigger));
        }
        Ok(weigh(audience(free.into_iter())) > self.setting.trigger_bytes)
    }

    /// The executor sends no value that is too large for the triggers that it knows, but a deploy may have added some.
    fn has_outgrown(&mut self, wave: &Wave, id: &DocId, value: &Json) -> Result<bool> {
        let (space, triggers) = (self.space(), Vec::from_iter(self.all_triggers()?.matching(id).cloned()));
        Ok(self.is_too_much(&triggers, |audience| audience.weight_of_value(space, id, value.byte_len()))?
            && self.changes().conflicts(wave.seen, &ReadSet { all_programs: true, ..ReadSet::default() })?)
    }

    /// Adds a firing, and says whether all are still within the limit.
    fn fits(&self, firing: Option<Firing>, firings: &mut Firings) -> bool {
        if let Some(firing) = firing {
            firings.changed_bytes += firing.changed_bytes;
            firings.weight += firing.weight(self.space(), audience(firing.triggers.iter()));
            firings.fired.push(firing);
        }
        firings.weight <= self.setting.trigger_bytes
    }

    /// What fires if `id` gets the value `after`. Each id is written once a commit.
    fn firing(
        &mut self,
        id: &DocId,
        after: Option<&Json>,
        Origin { write, hops, is_initial, is_merged }: Origin,
        firings: &mut Firings,
    ) -> Result<Option<Firing>> {
        if self.header.cold.setup.triggering_programs == 0 {
            return Ok(None);
        }
        let stored = self.stored;
        let mut matching = self.all_triggers()?.programs.selecting(id).peekable();
        if matching.peek().is_none() {
            return Ok(None);
        }
        let old = absent_if_malformed(stored.get(values_of(id), id))?;
        let before = old.as_ref().and_then(|old| old.value.as_ref().ok());
        if before == after {
            return Ok(None);
        }
        let change = ValueChange {
            id: id.clone(),
            payload: Json::of(&Payload { id, before, after, merged: is_merged }),
            hops,
            cause: Cause::NONE,
            failure: hops.excess(false).map(|why| EventError::new(EventErrorCode::LimitExceeded, why)),
            is_gap: false,
            is_initial: is_initial && old.is_none(),
        };
        let (mut triggers, mut is_deferred) = (Vec::new(), false);
        for of_prefix in matching {
            is_deferred |= firings.followers.count(&change, of_prefix, &firings.left_out, &mut triggers);
        }
        let changed_bytes = before.into_iter().chain(after).map(Json::byte_len).sum();
        Ok((is_deferred || !triggers.is_empty()).then_some(Firing {
            change,
            changed_bytes,
            triggers,
            is_deferred,
            write,
        }))
    }

    pub(in crate::rules) fn fire(&mut self, firings: &mut Firings) -> Result<()> {
        if firings.fired.is_empty() {
            return Ok(());
        }
        let mut firings = std::mem::take(firings);
        self.defer_copies_without_room(&mut firings)?;
        self.owed_events()?.into_keys().for_each(|program| _ = firings.left_out.entry(program).or_default());
        firings.drop_left_out();
        let mut deferred = Vec::new();
        for Firing { change, triggers, is_deferred, .. } in firings.fired {
            triggers
                .into_iter()
                .try_for_each(|(prefix, program)| self.tell(&change, prefix, program, None))?;
            deferred.extend(is_deferred.then_some(change));
        }
        let after = self.before.seq;
        firings.missed.iter().try_for_each(|program| self.quota().note_miss(program, after))?;
        self.defer(&deferred, firings.left_out)
    }

    /// A deferred change comes with the time and seq of its commit.
    pub(super) fn tell(
        &mut self,
        change: &ValueChange,
        prefix: Text,
        program: Name,
        commit: Option<(Stamp, Seq)>,
    ) -> Result<()> {
        let (stamp, seq) = commit.unzip();
        let is_for_predecessor = seq.is_some() && self.programs().successor_since(&program)? > seq;
        if !change.is_gap && !is_for_predecessor {
            self.followed().outdate_gaps(&program, &prefix, &change.id)?;
        }
        let Stamp { at: accepted_at, doubt, moment, .. } = stamp.unwrap_or(Stamp::at(self.setting.now));
        let event = Event {
            accepted_at,
            doubt,
            moment,
            hops: change.hops,
            cause: change.cause.clone(),
            ..self.new_event(program, prefix, change.payload.clone(), Source::Change)
        };
        match &change.failure {
            _ if is_for_predecessor => {
                let message =
                    format!("the program {:?} was removed before it was told of this", event.program);
                self.outcomes().fail_unqueued(event, EventError::new(EventErrorCode::NoHandler, message))
            }
            Some(error) if change.is_gap => self.followed().list_gap(event, &change.id, error.clone()),
            Some(error) => self.outcomes().fail_unqueued(event, error.clone()),
            None => self.queue().accept(event),
        }
    }

    /// Those of the documents whose change may fire a trigger. Any may be what a derived value reads.
    pub fn with_triggers(&mut self, mut ids: Vec<DocId>) -> Result<Vec<DocId>> {
        let triggers = self.all_triggers()?;
        ids.retain(|id| !triggers.on_derived_values.is_empty() || triggers.matching(id).next().is_some());
        Ok(ids)
    }

    /// For each trigger that follows any of these changes: its program, and their size.
    pub(in crate::rules) fn bytes_by_trigger(
        &mut self,
        changes: &[(DocId, u64)],
    ) -> Result<Vec<(Name, u64)>> {
        if changes.is_empty() {
            return Ok(Vec::new());
        }
        let (triggers, mut by_prefix) = (self.all_triggers()?, BTreeMap::new());
        for (id, bytes) in changes {
            for all in triggers.programs.selecting(id) {
                by_prefix.entry(all.first()).or_insert((all, 0)).1 += bytes;
            }
        }
        Ok(by_prefix
            .into_values()
            .flat_map(|(all, bytes)| all.iter().map(move |it| (it.1.clone(), bytes)))
            .collect())
    }

    pub(in crate::rules) fn is_followed(&mut self, id: &str) -> Result<bool> {
        Ok(self.follows_derived_values()? && self.all_triggers()?.matching(id).next().is_some())
    }

    pub(in crate::rules) fn has_free_follower(&mut self, id: &str) -> Result<bool> {
        for program in Vec::from_iter(self.all_triggers()?.matching(id).map(|(_, program)| program.clone())) {
            if !self.is_confined(&program)? {
                return Ok(true);
            }
        }
        Ok(false)
    }

    pub(in crate::rules) fn is_followed_only_by(&mut self, id: &str, prefixes: &[Text]) -> Result<bool> {
        Ok(self.is_followed(id)?
            && self.all_triggers()?.matching(id).all(|(prefix, _)| prefixes.contains(prefix)))
    }

    pub fn follows_derived_values(&mut self) -> Result<bool> {
        Ok(self.header.cold.setup.triggering_programs > 0
            && !self.all_triggers()?.on_derived_values.is_empty())
    }

    /// The first triggers on derived values of programs that are not confined.
    pub(in crate::rules) fn free_followers(&mut self, most: usize) -> Result<Vec<(Text, Name)>> {
        let (mut free, mut after) = (Vec::new(), Bound::Unbounded);
        while free.len() < most
            && self.follows_derived_values()?
            && let Some(trigger) =
                self.all_triggers()?.on_derived_values.range((after, Bound::Unbounded)).next().cloned()
        {
            if !self.is_confined(&trigger.1)? {
                free.push(trigger.clone());
            }
            after = Bound::Excluded(trigger);
        }
        Ok(free)
    }

    fn all_triggers(&mut self) -> Result<&Triggers> {
        if self.cache.triggers.is_none() {
            let mut triggers = Triggers::default();
            self.stored.scan(&PROGRAMS, &Span::all(), |key, row| {
                self.gathered.count_read_program(row.len());
                if let Some((name, row)) = self.stored.scanned_program(key, row)? {
                    triggers.add(&name, &row.program.manifest.triggers);
                }
                Ok(true)
            })?;
            *self.cache.triggers_mut() = Some(Box::new(triggers));
        }
        Ok(self.cache.triggers_mut().get_or_insert_default())
    }
}
