//! Going past queued events that no copy can read.
//!
//! Each is listed as a failure. Its row stays where it is, below the header's `first_event`, since the disk may read
//! again. A retry then queues the event itself.

use tidewell_model::event::{Event, EventId, Failure, Source};
use tidewell_model::{ErrorCode, EventError, EventErrorCode, Seq, mark};

use super::queue::{is_for_a_row, stand_in};
use crate::format::rows::EVENTS;
use crate::format::{Header, Reader, Span, check_format, number_in};
use crate::part;
use crate::problem::{Problem, Result, absent_if_malformed};
use crate::rules::Edit;
use crate::rules::effects::outbox::MOST_UNREADABLE;

/// So many seqs are looked up one by one before a scan is tried again.
const SEQS_PER_SCAN: usize = 4_096;
const MOST_FRUITLESS_SCANS: usize = 64;

/// A row that is about to be dismissed. Only it can tell who awaits a reply, and the disk may yet read it.
pub(in crate::rules) fn read_for_dismissal<T>(row: Result<Option<T>>, is_forced: bool) -> Result<Option<T>> {
    match row {
        Err(Problem::Disk(_)) if is_forced => Ok(None),
        Err(Problem::Disk(_)) => {
            let message = "this failure's row still cannot be read, so a sender with `replyTo` would never get its \
                           reply: wait until it can, or dismiss it with `force`";
            Err(Problem::refused(ErrorCode::BadRequest, message))
        }
        row => absent_if_malformed(row),
    }
}

pub(in crate::rules) fn dismissed_unread() -> EventError {
    EventError::new(EventErrorCode::LoadFailed, "the send could not be read for a while, and was dismissed")
}

pub(super) fn unreadable_event_error() -> Box<EventError> {
    Box::new(EventError::new(
        EventErrorCode::LoadFailed,
        "no copy can read this event: retry it once one can",
    ))
}

impl Reader<'_> {
    /// Visits the pending events from a seq on, with `None` for a row that cannot be read. No scan gets through the keys
    /// of a bad block, even to rows that lie in other files, so there it looks up each seq.
    pub fn walk_queue(
        &self,
        header: &Header,
        from: Seq,
        mut visit: impl FnMut(Seq, Option<&[u8]>) -> bool,
    ) -> Result<()> {
        let (mut next, mut fruitless, mut failures) = (from.max(header.first_event), 0, 0);
        loop {
            let scanned = self.scan(&EVENTS, &Span::all().from(&next), |key, row| {
                let Some(seq) = number_in(key) else { return Ok(true) };
                next = seq + 1;
                Ok(visit(seq, Some(row)))
            });
            fruitless += 1;
            if !matches!(scanned, Err(Problem::Disk(_))) || fruitless > MOST_FRUITLESS_SCANS {
                return scanned;
            }
            for _ in 0..SEQS_PER_SCAN {
                let mut leaps = header.cold.life.leapt.iter().flatten();
                next = leaps.find(|&&(from, to)| from < next && next < to).map_or(next, |&(_, to)| to);
                if next > header.seq {
                    return Ok(());
                }
                if let Some(row) =
                    self.view.get(EVENTS.table, &self.prefix.key(EVENTS.tag, &next)).transpose()
                {
                    match &row {
                        Ok(row) => check_format(row)?,
                        Err(_) if failures == MOST_UNREADABLE => return scanned,
                        Err(_) => failures += 1,
                    }
                    if !visit(next, row.as_deref().ok()) {
                        return Ok(());
                    }
                    fruitless = 0;
                }
                next += 1;
            }
        }
    }

    pub fn survey_queue(&self, header: &Header) -> Result<Survey> {
        let mut found = Survey::default();
        self.walk_queue(header, 0, |seq, row| {
            match row {
                Some(_) => (found.oldest, found.readable) = (found.oldest.or(Some(seq)), found.readable + 1),
                None => found.lost.push(seq),
            }
            found.readable < header.pending_events
        })?;
        if found.readable >= header.pending_events {
            found.lost.clear();
        }
        Ok(found)
    }
}

/// What one walk has found in a queue. The next may find otherwise.
#[derive(Default)]
pub struct Survey {
    /// The seqs that may be those of pending events, and cannot be read. A bad block also fails a few look-ups of seqs
    /// that have no row, which only the count of the other events can rule out.
    pub lost: Vec<Seq>,
    readable: u64,
    /// Of the readable ones.
    oldest: Option<Seq>,
}

impl Edit<'_, part::Queue> {
    /// Once they are the oldest. Readable events among them fail first, since the queue has one floor. True if any event has failed.
    pub fn set_unreadable_events_aside(&mut self) -> Result<bool> {
        let Survey { lost, readable, oldest } = self.stored.survey_queue(&self.header)?;
        let (Some(&first), Some(&last)) = (lost.first(), lost.last()) else { return Ok(false) };
        match oldest {
            Some(seq) if seq < first => return Ok(false),
            Some(seq) if seq < last => {
                return self.fail_oldest_events(last, "no copy can read the events around it");
            }
            _ => mark!("events that cannot be read are set aside"),
        }
        (*self.header.pending_events_mut(), *self.header.first_event_mut()) = (readable, oldest.unwrap_or(0));
        self.cache.clear();
        let commit_seq = self.next_seq();
        if self.header.cold.schedule.timers > 0 {
            self.timers().fire_timers_without_marker(last)?;
        }
        for seq in lost {
            let event = stand_in(self.space(), seq);
            self.outcomes().conclude(&event, Err(unreadable_event_error()), commit_seq)?;
        }
        self.lease().revoke().map(|()| true)
    }

    /// The event that a failure stands for, if it was set aside. Fails while it cannot be read.
    pub(in crate::rules) fn take_back_event(&mut self, failure: &Failure) -> Result<Option<Event>> {
        let (EventId::Local { seq, .. }, true) = (&failure.id, is_for_a_row(failure)) else {
            return Ok(None);
        };
        let event = self.stored.get(&EVENTS, seq)?.filter(|event| event.source != Source::Timers);
        self.delete(&EVENTS, seq);
        event
            .map(Some)
            .ok_or_else(|| Problem::refused(ErrorCode::BadRequest, "nothing is left to retry: dismiss it"))
    }

    /// Deletes an event that was set aside, and tells its sender and whoever asks after its own id.
    pub(in crate::rules) fn give_up_event(&mut self, seq: Seq, is_forced: bool) -> Result<()> {
        let event = read_for_dismissal(self.stored.get(&EVENTS, &seq), is_forced)?;
        self.delete(&EVENTS, &seq);
        let Some(event) = event else { return Ok(()) };
        let (outcome, commit_seq) = (Err(Box::new(dismissed_unread())), self.next_seq());
        self.outcomes().answer_sender(&event, &outcome)?;
        self.outcomes().keep_outcome(&event, outcome, commit_seq);
        Ok(())
    }
}
