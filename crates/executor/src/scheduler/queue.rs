//! A space's pending events: one line for each program, served in rotation. One whose runs are costly is skipped a few times (deficit round robin).
//!
//! Every pending event is known by its seq, so a program with a long line hides no other's events.
//! The events themselves are kept only up to a bound, and the rest are fetched when they near the front.
//! A large event needs a grant to be fetched or to begin.
//! An event enters once: `known_through` only rises, and nothing at or below it is taken in.

use std::collections::hash_map::Entry;
use std::collections::{BTreeSet, VecDeque};
use std::sync::Arc;
use std::time::Duration;

use tidewell_model::backlog::ahead;
use tidewell_model::budget::Grant;
use tidewell_model::event::Event;
use tidewell_model::load::Page;
use tidewell_model::{HashMap, Millis, Name, Seq, mark};

use crate::buffers::Trade;
use crate::cache::JobId;
use crate::context::Context;
use crate::loader::Want;
use crate::rota::Origin;
use crate::size::{KIB, MIB, Size, capacity_for};

const LINE_BYTES: usize = MIB;
const SPACE_BYTES: usize = 16 * MIB;
/// What is kept of a fetched page while memory is short. With less, each event would cost a page.
const FRUGAL_LINE_BYTES: usize = 16 * KIB;
const FRUGAL_SPACE_BYTES: usize = 128 * KIB;
const TAIL_BYTES: usize = 4 * MIB;
/// How far ahead in a line one fetch reaches, and the most events that it asks for.
const FETCH_AHEAD: usize = 256;
const FRUGAL_FETCH_AHEAD: usize = 32;
const FETCH_LIMIT: u64 = 1024;
/// The CPU time that one skip pays for.
const QUANTUM: Duration = Duration::from_micros(200);
/// A run that takes longer pays for the rest in the line of `long` handlers.
const MOST_SKIPS: u32 = 32;
/// How many more events a program may start out of rotation, each after one that has waited for loads.
const FOLLOW_UPS: u8 = 3;

struct Queued {
    seq: Seq,
    arrived: Moment,
    size: usize,
    event: Option<Arc<Event>>,
}

/// A time, and how long a line had waited for loads by then.
#[derive(Clone, Copy, Default)]
struct Moment {
    at: Millis,
    parked_for: Millis,
}

#[derive(Default)]
struct ProgramLine {
    waiting: VecDeque<Queued>,
    bytes: usize,
    /// The job of the event that has left the line and not yet finished.
    job: Option<JobId>,
    /// The size of that event.
    job_bytes: usize,
    /// For that event, or else the first.
    grant: Option<Grant>,
    /// It is in `Queue::rotation`, or held back.
    listed: bool,
    /// Its first event has failed its trial.
    needs_loads: bool,
    /// Its job has started without a place. See `trials`.
    is_on_trial: bool,
    skips_owed: u32,
    /// The events that it has started since the rotation last came to it.
    follow_ups: u8,
    /// When it last waited for a load or for a long run of its own, which is not waiting for the thread.
    parked_until: Millis,
    /// How long it has waited for loads in all.
    parked_for: Millis,
    /// When its job's event arrived.
    arrived: Moment,
}

/// The feed's events since `after`, kept while the backlog before them is being loaded.
struct Tail {
    after: Seq,
    events: Vec<Arc<Event>>,
    bytes: usize,
}

impl Tail {
    pub fn after(after: Seq) -> Self {
        Self { after, events: Vec::new(), bytes: 0 }
    }
}

pub enum Next {
    /// The event, and how long it has been runnable.
    Run(Arc<Event>, Millis),
    Fetch(Want),
    /// The program's first event, of that size, needs one.
    Grant(Name, usize),
}

#[derive(Default)]
pub struct Queue {
    lines: HashMap<Name, ProgramLine>,
    rotation: VecDeque<Name>,
    /// Those that have left it to wait for a place. The newest takes turns with the oldest.
    held_back: VecDeque<Name>,
    newest_is_next: bool,
    /// Programs whose next events must wait.
    held: BTreeSet<Name>,
    /// Those whose next events wait for grants.
    ungranted: BTreeSet<Name>,
    known_through: Seq,
    tail: Option<Tail>,
    event_bytes: usize,
    job_bytes: usize,
    queued: usize,
    /// Lines that have a job.
    pub busy: usize,
    /// Of the newest event that has one.
    origin: Option<Origin>,
    /// A client has posted, written or asked, and may be waiting. It does not wait for a crowd.
    pub has_client: bool,
}

/// The time, and whether memory is too short to keep many events that are not next in their line.
#[derive(Clone, Copy)]
pub struct Arrival {
    pub now: Millis,
    pub frugal: bool,
    /// A larger event needs a grant.
    pub petty_bytes: usize,
}

impl Arrival {
    fn may_keep(self, event: &Event) -> bool {
        !self.frugal || event.size() <= self.petty_bytes
    }
}

impl Queue {
    pub fn bytes(&self) -> usize {
        self.event_bytes
            + self.job_bytes
            + self.queued * size_of::<Queued>()
            + self.tail.as_ref().map_or(0, |tail| tail.bytes)
    }

    /// The capacity of a hash map depends on its seed, so that of the queue beside it stands in.
    pub fn table_bytes(&self) -> usize {
        (self.rotation.capacity() + self.held_back.capacity()).max(self.lines.len())
            * size_of::<(Name, Name, ProgramLine)>()
    }

    pub fn trade(&mut self, spare: &mut Self, trade: Trade) {
        trade.make(&mut self.lines, &mut spare.lines);
        trade.make(&mut self.rotation, &mut spare.rotation);
    }

    pub fn shrink(&mut self) {
        self.lines.shrink_to(capacity_for(self.lines.len()));
        self.rotation.shrink_to(capacity_for(self.rotation.len()));
        self.held_back.shrink_to(capacity_for(self.held_back.len()));
    }

    pub fn is_empty(&self) -> bool {
        self.lines.is_empty() && self.tail.is_none()
    }

    /// The events that have not begun to run.
    pub fn len(&self) -> usize {
        self.queued
    }

    /// Whether so many events would run before a new one of the program.
    pub fn is_behind(&self, program: &Name, events: u64) -> bool {
        let length = |line: &ProgramLine| line.waiting.len() as u64;
        ahead(self.lines.get(program).map_or(0, length), self.lines.values().map(length)) >= events
    }

    pub fn origin(&self) -> Option<Origin> {
        self.origin.filter(|_| !self.has_client && !self.lines.is_empty())
    }

    pub fn has_startable(&self) -> bool {
        self.has_next(true)
    }

    pub fn has_next(&self, has_place: bool) -> bool {
        !self.rotation.is_empty() || has_place && !self.held_back.is_empty()
    }

    pub fn on_feed(&mut self, event: Arc<Event>, arrival: Arrival) {
        let Some(tail) = &mut self.tail else { return self.admit(event, arrival) };
        tail.bytes += event.size();
        if tail.bytes > if arrival.frugal { FRUGAL_SPACE_BYTES } else { TAIL_BYTES } {
            *tail = Tail::after(event.seq);
        } else {
            tail.events.push(event);
        }
    }

    /// The feed goes on after `seq`, and has not shown all events up to there.
    pub fn on_gap(&mut self, seq: Seq) -> Want {
        self.tail = Some(Tail::after(seq));
        Want::Backlog { after: self.known_through }
    }

    /// Takes a page of the backlog after `after`, as it was at `seq`. Gives the next to load.
    pub fn on_backlog(&mut self, after: Seq, page: Page<Event>, seq: Seq, arrival: Arrival) -> Option<Want> {
        let tail = self.tail.take()?;
        if after <= self.known_through {
            page.items.into_iter().for_each(|event| self.admit(event.into(), arrival));
            if !page.more {
                self.known_through = self.known_through.max(seq);
            }
        }
        if self.known_through < tail.after {
            mark!("the backlog is listed from before a gap");
            self.tail = Some(tail);
            return Some(Want::Backlog { after: self.known_through });
        }
        tail.events.into_iter().for_each(|event| self.admit(event, arrival));
        None
    }

    fn admit(&mut self, event: Arc<Event>, arrival: Arrival) {
        if event.seq <= self.known_through {
            return;
        }
        self.known_through = event.seq;
        self.queued += 1;
        match Origin::of(&event) {
            None => self.has_client = true,
            origin => self.origin = origin,
        }
        let line = self.lines.entry(event.program.clone()).or_default();
        let arrived = line.moment(arrival.now);
        line.waiting.push_back(Queued { seq: event.seq, arrived, size: event.size(), event: None });
        let is_next = line.waiting.len() == 1 && line.job.is_none();
        if is_next {
            line.list(&event.program, &mut self.rotation);
        }
        let at = line.waiting.len() - 1;
        let fits = !arrival.frugal && line.bytes < LINE_BYTES && line.keeps_all_before(at);
        if self.event_bytes < SPACE_BYTES && (is_next && arrival.may_keep(&event) || fits) {
            self.event_bytes += line.keep(at, event);
        }
    }

    /// Takes the page that was fetched for a line's first event, and what else in it fits.
    pub fn on_fetched(&mut self, program: &Name, first: Seq, events: Vec<Event>, arrival: Arrival) {
        let (line_bytes, space_bytes) =
            if arrival.frugal { (FRUGAL_LINE_BYTES, FRUGAL_SPACE_BYTES) } else { (LINE_BYTES, SPACE_BYTES) };
        for event in events {
            let Some(line) = self.lines.get_mut(&event.program) else { continue };
            let Ok(at) = line.waiting.binary_search_by_key(&event.seq, |queued| queued.seq) else { continue };
            let fits = self.event_bytes < space_bytes
                && line.bytes < line_bytes
                && line.keeps_all_before(at)
                && arrival.may_keep(&event);
            if line.waiting[at].event.is_none() && (event.seq == first || fits) {
                if at == 0 {
                    line.list(&event.program, &mut self.rotation);
                }
                self.event_bytes += line.keep(at, event.into());
            }
        }
        let Some(line) = self.lines.get_mut(program) else { return };
        line.parked_until = arrival.now;
        // If the store no longer has it pending, there is nothing to run.
        if line.waiting.pop_front_if(|head| head.seq == first && head.event.is_none()).is_some() {
            self.queued -= 1;
        }
        self.release(program);
    }

    /// What the next program in the rotation needs. Unless there is a place for a job that waits, only an event that may need no load.
    pub fn next(&mut self, arrival: Arrival, has_place: bool) -> Option<Next> {
        loop {
            let held_back = has_place.then(|| self.next_held_back()).flatten();
            let has_waited = held_back.is_some();
            let program = held_back.or_else(|| self.rotation.pop_front())?;
            let line = self.lines.get_mut(&program)?;
            if !has_place && (line.needs_loads || line.waiting.front().is_some_and(|it| it.event.is_none())) {
                line.parked_until = arrival.now;
                self.held_back.push_back(program);
                continue;
            }
            // It has waited for others' loads, which is no sign of an overload either.
            if has_waited {
                line.parked_for += arrival.now - std::mem::replace(&mut line.parked_until, arrival.now);
            }
            if line.skips_owed == 0 || has_waited || self.rotation.is_empty() {
                (line.listed, line.follow_ups) = (false, 0);
                let must_wait = self.held.contains(&program) || self.ungranted.contains(&program);
                let next = if must_wait { None } else { line.next(&program, arrival) };
                return self.count_out(next);
            }
            mark!("a program with costly runs sits a turn out");
            line.skips_owed -= 1;
            self.rotation.push_back(program);
        }
    }

    fn next_held_back(&mut self) -> Option<Name> {
        self.newest_is_next ^= !self.held_back.is_empty();
        if self.newest_is_next { self.held_back.pop_back() } else { self.held_back.pop_front() }
    }

    pub(super) fn set_on_trial(&mut self, program: &Name, is_on_trial: bool) {
        self.lines.get_mut(program).expect("a line outlives its job").is_on_trial = is_on_trial;
    }

    pub(super) fn is_on_trial(&self, program: &Name) -> bool {
        self.lines.get(program).is_some_and(|line| line.is_on_trial)
    }

    /// For one that has failed its trial.
    pub(super) fn turn_back(&mut self, event: Arc<Event>, now: Millis) {
        let program = event.program.clone();
        self.put_back(event, now);
        self.on_finished(&program, Some(now), Duration::ZERO, now);
        self.lines.get_mut(&program).expect("it has an event").needs_loads = true;
    }

    /// What the program needs to go on at once, unless it has done so too often.
    pub fn follow_up(&mut self, program: &Name, arrival: Arrival) -> Option<Next> {
        self.lines.get_mut(program).filter(|line| line.follow_ups < FOLLOW_UPS)?.follow_ups += 1;
        self.next_of(program, arrival)
    }

    pub(super) fn next_of(&mut self, program: &Name, arrival: Arrival) -> Option<Next> {
        let must_wait = self.held.contains(program) || self.ungranted.contains(program);
        let next = self.lines.get_mut(program).filter(|_| !must_wait)?.next(program, arrival);
        self.count_out(next)
    }

    fn count_out(&mut self, next: Option<Next>) -> Option<Next> {
        if let Some(Next::Run(event, _)) = &next {
            self.event_bytes -= event.size();
            self.job_bytes += event.size();
            self.queued -= 1;
        }
        next
    }

    /// The seqs of the program's newest events, in rising order.
    pub fn last_seqs(&self, program: &Name, limit: usize) -> Vec<Seq> {
        let Some(ProgramLine { waiting, .. }) = self.lines.get(program) else { return Vec::new() };
        waiting.range(waiting.len().saturating_sub(limit)..).map(|queued| queued.seq).collect()
    }

    /// Those at the front of the program's line that are at hand.
    pub(super) fn next_events(&self, program: &Name) -> impl Iterator<Item = &Event> {
        self.lines.get(program).into_iter().flat_map(|line| &line.waiting).map_while(|it| it.event.as_deref())
    }

    pub fn hold(&mut self, program: &Name) {
        self.held.insert(program.clone());
    }

    pub(super) fn held(&self) -> impl Iterator<Item = &Name> {
        self.held.iter()
    }

    pub(super) fn release_held(&mut self) {
        while let Some(program) = self.held.pop_first() {
            self.release(&program);
        }
    }

    pub(super) fn keep_grant(&mut self, program: &Name, grant: Grant) {
        if let Some(line) = self.lines.get_mut(program) {
            line.grant = Some(grant);
        }
    }

    /// The line lets go of its events meanwhile.
    pub(super) fn await_grant(&mut self, program: &Name) {
        let line = self.lines.get_mut(program).expect("it has asked for one");
        line.waiting.iter_mut().map_while(|queued| queued.event.take()).for_each(|event| {
            line.bytes -= event.size();
            self.event_bytes -= event.size();
        });
        self.ungranted.insert(program.clone());
    }

    pub(super) fn on_granted(&mut self, program: &Name, grant: Grant) {
        self.ungranted.remove(program);
        self.keep_grant(program, grant);
        self.release(program);
    }

    pub(super) fn awaiting_grants(&self) -> impl Iterator<Item = &Name> {
        self.ungranted.iter()
    }

    pub(super) fn job_of(&self, program: &Name) -> Option<JobId> {
        self.lines.get(program)?.job
    }

    pub(super) fn on_started(&mut self, program: &Name, job: JobId) {
        self.lines.get_mut(program).expect("the event came from its line").job = Some(job);
        self.busy += 1;
    }

    pub(super) fn note_parked(&mut self, program: &Name, time: Millis) {
        self.lines.get_mut(program).expect("a line outlives its job").parked_for += time;
    }

    /// `parked_until` is now, if the job had to wait for a load, or ran long.
    /// True if most of its event's wait was for loads, its own or those of the events before it.
    pub fn on_finished(
        &mut self,
        program: &Name,
        parked_until: Option<Millis>,
        cpu: Duration,
        now: Millis,
    ) -> bool {
        let Entry::Occupied(mut entry) = self.lines.entry(program.clone()) else {
            unreachable!("a line outlives its job")
        };
        let line = entry.get_mut();
        let was_parked = 2 * (line.parked_for - line.arrived.parked_for) > now - line.arrived.at;
        self.busy -= 1;
        self.job_bytes -= line.job_bytes;
        if line.waiting.is_empty() {
            entry.remove();
        } else {
            (line.job, line.grant) = (None, None);
            (line.needs_loads, line.is_on_trial) = (false, false);
            line.skips_owed = (cpu.div_duration_f32(QUANTUM) as u32).min(MOST_SKIPS);
            line.parked_until = parked_until.unwrap_or(line.parked_until);
            line.list(program, &mut self.rotation);
        }
        was_parked
    }

    /// Returns an event to the front of its line.
    pub fn put_back(&mut self, event: Arc<Event>, now: Millis) {
        let line = self.lines.entry(event.program.clone()).or_default();
        line.bytes += event.size();
        self.event_bytes += event.size();
        self.queued += 1;
        let (arrived, size) = (line.moment(now), event.size());
        line.waiting.push_front(Queued { seq: event.seq, arrived, size, event: Some(event) });
    }

    /// Puts a line back into the rotation, or forgets it.
    fn release(&mut self, program: &Name) {
        let Some(line) = self.lines.get_mut(program) else { return };
        if !line.waiting.is_empty() {
            line.list(program, &mut self.rotation);
        } else if line.job.is_none() {
            self.lines.remove(program);
        }
    }
}

impl ProgramLine {
    fn next(&mut self, program: &Name, Arrival { now, frugal, petty_bytes }: Arrival) -> Option<Next> {
        let head = self.waiting.front_mut().filter(|_| self.job.is_none())?;
        if head.size > self.grant.as_ref().map_or(petty_bytes, Grant::bytes) {
            self.grant = None;
            return Some(Next::Grant(program.clone(), head.size));
        }
        let Some(event) = head.event.take() else {
            let first = head.seq;
            let ahead = if frugal { FRUGAL_FETCH_AHEAD } else { FETCH_AHEAD };
            let last = self.waiting[(self.waiting.len() - 1).min(ahead)].seq;
            let limit = (last - first + 1).min(FETCH_LIMIT) as u32;
            mark!("an event that was not kept is fetched");
            return Some(Next::Fetch(Want::Events { program: program.clone(), first, limit }));
        };
        let waited = now.saturating_sub(head.arrived.at.max(self.parked_until));
        self.arrived = head.arrived;
        self.waiting.pop_front();
        self.bytes -= event.size();
        self.job_bytes = event.size();
        Some(Next::Run(event, waited))
    }

    fn moment(&self, at: Millis) -> Moment {
        Moment { at, parked_for: self.parked_for }
    }

    /// A line keeps only its first events. Any far behind would take the memory of a fetched page until they run.
    fn keeps_all_before(&self, at: usize) -> bool {
        at == 0 || self.waiting[at - 1].event.is_some()
    }

    fn list(&mut self, program: &Name, rotation: &mut VecDeque<Name>) {
        if self.job.is_none() && !std::mem::replace(&mut self.listed, true) {
            rotation.push_back(program.clone());
        }
    }

    fn keep(&mut self, at: usize, event: Arc<Event>) -> usize {
        let size = event.size();
        self.bytes += size;
        self.waiting[at].event = Some(event);
        size
    }
}

pub fn arrival(cx: &Context) -> Arrival {
    Arrival { now: cx.now, frugal: cx.is_short_of_memory(), petty_bytes: cx.config.budget.petty_bytes() }
}
