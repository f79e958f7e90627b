//! Failing the events of a space that no executor can open, since no copy can read its programs or their edges.

use tidewell_model::event::Source;
use tidewell_model::wave::Handled;
use tidewell_model::{EventError, EventErrorCode, Seq, mark};

use super::queue::{decode_event, is_stand_in};
use crate::part;
use crate::problem::Result;
use crate::rules::Edit;

/// Each failure keeps its event, and may send a reply. The next report fails more.
const EVENTS_AT_ONCE: usize = 1024;
const BYTES_AT_ONCE: usize = 2 << 20;

impl Edit<'_, part::Queue> {
    /// Fails the oldest events as a document's load would, so they can be retried. True if there were any. The lease
    /// then ends, since its holder has them in its queue.
    pub fn fail_unrunnable_events(&mut self, cause: &str) -> Result<bool> {
        // After a wave, the report is a late one.
        if self.header.pending_events == 0 || self.header.last_wave.is_some() {
            return Ok(false);
        }
        self.fail_oldest_events(Seq::MAX, cause)
    }

    /// Of those before `end` that can be read.
    pub(super) fn fail_oldest_events(&mut self, end: Seq, cause: &str) -> Result<bool> {
        let (mut seqs, mut bytes, space) = (Vec::new(), 0, self.space().clone());
        self.stored.walk_queue(&self.header, 0, |seq, row| {
            let Some(row) = row.filter(|_| seq < end) else { return seq < end };
            seqs.push(seq);
            // A marker fires its timers all the same, which can be megabytes.
            let event = decode_event(&space, seq, row);
            bytes +=
                if event.source == Source::Timers || is_stand_in(&event) { BYTES_AT_ONCE } else { row.len() };
            seqs.len() < EVENTS_AT_ONCE && bytes < BYTES_AT_ONCE
        })?;
        let have_failed = self.fail_queued(&seqs, &EventError::new(EventErrorCode::LoadFailed, cause))?;
        if have_failed {
            mark!("events fail, as their space cannot be opened");
        }
        Ok(have_failed)
    }

    /// As if each had run and thrown. True if there were any.
    pub(in crate::rules) fn fail_queued(&mut self, seqs: &[Seq], error: &EventError) -> Result<bool> {
        let Some(events) = self.take_events(seqs)?.filter(|all| !all.is_empty()) else { return Ok(false) };
        let commit_seq = self.next_seq();
        for event in events {
            if event.attempt == 1 && event.source != Source::Timers {
                self.failures().give_seed(&event.id);
            }
            let (outcome, effects, logs) = (Err(Box::new(error.clone())), Vec::new(), Vec::new());
            let run = Handled {
                seq: event.seq,
                outcome,
                effects,
                logs,
                nearer_cause: None,
                was_parked: true,
                lacked_room: false,
                spent: None,
            };
            self.waves().commit_run(&run, &event, commit_seq)?;
        }
        self.lease().revoke()?;
        Ok(true)
    }
}
