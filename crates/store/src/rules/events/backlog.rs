//! Whose a space's backlog is, and so whose new events are refused for it.
//!
//! Programs take turns, so a limit is held against what is [`ahead`] of a new event, and not against all that is pending. The counts
//! by program are only in the leader's memory, and only for a space with a backlog. A leader that lacks them reads the queue, a
//! batch at each check.

use std::ops::Range;

use tidewell_model::backlog::ahead;
use tidewell_model::event::Event;
use tidewell_model::{HashMap, Millis, Name, Seq, Text, UnixMs, limits, mark};

use super::queue::Events;
use super::queue::decode_event;
use super::senders::EffectTally;
use crate::admission::RequestTag;
use crate::format::rows::EVENTS;
use crate::format::{Span, number_in};
use crate::part;
use crate::problem::{Problem, Result};
use crate::rules::Edit;

const BATCH_ROWS: u64 = 1_024;
const BATCH_BYTES: usize = 1 << 20;
/// A line *stands* once it has not been empty for this long.
const STANDS_AFTER: Millis = 1_500;
/// Beside such a line, one that is younger and shorter than this is a burst.
const BURST_TIME: Millis = 250;
const BURST_EVENTS: u64 = 256;

#[derive(Clone, Copy, Debug)]
struct LineCount {
    events: u64,
    since: UnixMs,
}

#[derive(Debug)]
struct EventTally {
    lines: HashMap<Name, LineCount>,
    counted: u64,
    /// It has exactly the pending events outside these seqs.
    unread: Range<Seq>,
}

impl EventTally {
    fn add(&mut self, event: &Event) {
        let new = LineCount { events: 0, since: event.accepted_at };
        let line = self.lines.entry(event.program.clone()).or_insert(new);
        *line = LineCount { events: line.events + 1, since: line.since.min(new.since) };
        self.counted += 1;
    }

    /// False if it cannot tell whose the event was, since its row has been damaged.
    fn remove(&mut self, event: &Event) -> bool {
        if self.unread.contains(&event.seq) {
            return true;
        }
        let Some(line) = self.lines.get_mut(&event.program) else { return false };
        line.events -= 1;
        if line.events == 0 {
            self.lines.remove(&event.program);
        }
        self.counted -= 1;
        true
    }

    /// What has yet to be read is put down to the long lines.
    fn ahead_of(&self, program: &Name, pending: u64) -> u64 {
        let own = self.lines.get(program).map_or(0, |line| line.events);
        let unread = if own >= BURST_EVENTS { pending.saturating_sub(self.counted) } else { 0 };
        ahead(own, self.lines.values().map(|line| line.events)) + unread
    }

    /// A space's bound goes by its pace. Where another program's slow events set that, it says nothing of this one's.
    fn is_burst(&self, program: &Name, now: UnixMs) -> bool {
        self.lines.get(program).is_none_or(|line| now < line.since + BURST_TIME)
            && self.lines.values().any(|line| now >= line.since + STANDS_AFTER && line.events > 1)
    }
}

#[derive(Debug, Default)]
pub struct Tallies {
    events: Option<Box<EventTally>>,
    effects: Option<Box<EffectTally>>,
}

impl Tallies {
    pub fn bytes(&self) -> usize {
        let lines = self.events.as_ref().map_or(0, |it| it.lines.len());
        (lines + self.effects.as_ref().map_or(0, |it| it.programs())) * size_of::<(Name, LineCount)>()
    }
}

impl Edit<'_, part::Queue> {
    /// For an event that is about to join `accepted`.
    pub(super) fn tally_accepted(&mut self, event: &Event) {
        if self.header.pending_events >= BATCH_ROWS {
            self.start_tally();
        }
        self.cache.tallies_mut().events.iter_mut().for_each(|tally| tally.add(event));
    }

    pub(super) fn tally_taken(&mut self, events: &Events) {
        let pending = self.header.pending_events;
        self.cache
            .tallies_mut()
            .events
            .take_if(|tally| pending == 0 || !events.iter().all(|it| tally.remove(it)));
    }

    /// Also true until a backlog has been read.
    pub(in crate::rules) fn may_have_events_for(&mut self, program: &Name) -> bool {
        self.header.pending_events > 0 && {
            let tally = self.event_tally();
            !tally.unread.is_empty() || tally.lines.contains_key(program)
        }
    }

    fn start_tally(&mut self) {
        if self.cache.tallies.events.is_none() {
            let unread = self.header.first_event..self.before.seq + 1;
            let mut tally = EventTally { lines: HashMap::default(), counted: 0, unread };
            self.gathered.queue.accepted.0.iter().for_each(|event| tally.add(event));
            self.cache.tallies_mut().events = Some(Box::new(tally));
        }
    }

    fn event_tally(&mut self) -> &EventTally {
        self.start_tally();
        let tally = self.cache.tallies_mut().events.as_mut().expect("it has been started");
        if !tally.unread.is_empty() {
            mark!("a backlog is read, to tell whose it is");
            let (mut rows, mut bytes, end) = (0, 0, tally.unread.end);
            let first = std::mem::replace(&mut tally.unread.start, end).max(self.header.first_event);
            let mut next = first;
            let read = self.stored.scan(&EVENTS, &Span::all().from(&first), |key, row| {
                let Some(seq) = number_in(key) else { return Ok(true) };
                if seq >= end || rows >= BATCH_ROWS || bytes >= BATCH_BYTES {
                    tally.unread.start = seq;
                    return Ok(false);
                }
                if self.gathered.queue.taken.binary_search(&seq).is_err() {
                    tally.add(&decode_event(self.stored.space, seq, row));
                }
                (rows, bytes, next) = (rows + 1, bytes + row.len(), seq + 1);
                Ok(true)
            });
            // The request does not need that row. The holder, who does, reports it.
            if read.is_err() {
                tally.unread.start = next;
            }
        }
        debug_assert!(
            !tally.unread.is_empty() || tally.counted == self.header.pending_events,
            "each pending event is counted once"
        );
        tally
    }

    /// Whether so many events would run before a new one of the program.
    pub(in crate::rules) fn is_behind(&mut self, program: &Name, events: u64) -> bool {
        let pending = self.header.pending_events;
        pending >= events && self.event_tally().ahead_of(program, pending) >= events
    }

    fn fills_outbox(&mut self, programs: &[Name]) -> bool {
        let (now, tally) = (self.setting.now.mono, &mut self.cache.tallies_mut().effects);
        if self.header.pending_effects() < limits::OUTBOX_ROWS_FOR_POSTS {
            tally.take_if(|tally| tally.is_old(now));
            return false;
        }
        tally.get_or_insert_default().blames(programs, self.stored, &self.header, now)
    }

    /// Refuses a client's request for events of these programs, if the backlog of any is already too long.
    pub(in crate::rules) fn check_backlog(
        &mut self,
        programs: &[Name],
        user: &Text,
        key: Option<&Text>,
    ) -> Result<()> {
        let bound = self.setting.backlog_bound.map(|bound| {
            let ticket = RequestTag::new(self.space().space_hash(), user, key.map(|key| &**key));
            *self.gathered.applicant_mut() = Some(ticket);
            (bound * self.setting.admission.advantage_in(self.space(), ticket)).ceil() as u64
        });
        let (bound, limit) = (bound.unwrap_or(u64::MAX), self.setting.backlog_events);
        let (pending, now) = (self.header.pending_events, self.setting.now.wall);
        let (mut ahead, mut is_burst) = (pending, false);
        if pending >= bound.min(limit) {
            let tally = self.event_tally();
            let length = |program: &&Name| tally.lines.get(*program).map(|line| line.events);
            let Some(longest) = programs.iter().max_by_key(length) else { return Ok(()) };
            ahead = tally.ahead_of(longest, pending);
            is_burst = ahead < BURST_EVENTS && tally.is_burst(longest, now);
        }
        let message = if ahead >= limit {
            format!("the program has reached the limit of {limit} pending events")
        } else if self.fills_outbox(programs) {
            format!(
                "the program has reached the limit of {} undelivered effects",
                limits::OUTBOX_ROWS_FOR_POSTS
            )
        } else if ahead >= bound && !is_burst {
            "the space gets more events than it can handle, and their wait has been growing".to_owned()
        } else {
            if pending >= bound.min(limit) {
                mark!("an event passes another program's backlog");
            }
            return Ok(());
        };
        Err(Problem::overloaded(message))
    }

    pub(in crate::rules) fn tally_effects(&mut self, sender: &Name, count: usize) {
        if let Some(tally) = self.cache.tallies_mut().effects.as_mut().filter(|_| count > 0) {
            tally.add(sender, count as u64);
        }
    }
}
