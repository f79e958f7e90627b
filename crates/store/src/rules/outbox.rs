//! The source's side of effects: numbering rows for each target, and deleting delivered ones.

use tidewell_model::Name;
use tidewell_model::feed::FeedItem;
use tidewell_model::outbox::{OutboxRow, Parcel};

use super::Edit;
use crate::format::rows::{OUTBOX, OUTBOX_ENDS, OutboxEnds};
use crate::problem::{Problem, Result, absent_if_malformed};

/// The rows that one edit adds for one target.
pub(super) struct Outgoing {
    ends: OutboxEnds,
    rows: Vec<OutboxRow>,
}

impl Edit<'_> {
    /// Adds a row and returns its number. If the target's numbering is lost, it lists a failure instead.
    pub(super) fn send(&mut self, target: &Name, hops: u8, parcel: Parcel) -> Result<Option<u64>> {
        if !self.outgoing.contains_key(target) {
            let ends = match self.outbox_ends(target) {
                Err(Problem::Malformed(kind)) => return self.report_loss(kind).map(|()| None),
                ends => ends?.unwrap_or_default(),
            };
            self.outgoing.insert(target.clone(), Outgoing { ends, rows: Vec::new() });
        }
        let Outgoing { ends, rows } = self.outgoing.get_mut(target).expect("it was just added");
        ends.last += 1;
        rows.push(OutboxRow { number: ends.last, hops, parcel });
        Ok(Some(ends.last))
    }

    /// Writes the rows that `send` has collected, and puts them on the feed.
    pub(super) fn flush_outbox(&mut self) {
        if !self.outgoing.is_empty() && !self.has_raised_seq() {
            self.next_seq();
        }
        for (target, Outgoing { ends, rows }) in std::mem::take(&mut self.outgoing) {
            for row in &rows {
                self.put(&OUTBOX, &(target.clone(), row.number), row);
            }
            self.set_outbox_ends(&target, ends);
            self.header.outbox_rows += rows.len() as u64;
            self.items.push(FeedItem::Outbox { target, rows });
        }
    }

    /// Deletes the rows up to each target's mark.
    pub fn trim(&mut self, marks: &[(Name, u64)]) -> Result<()> {
        for (target, mark) in marks {
            let Some(ends) = absent_if_malformed(self.outbox_ends(target))? else { continue };
            let delivered = ends.last.min(*mark);
            if delivered <= ends.delivered {
                continue;
            }
            for number in ends.delivered + 1..=delivered {
                self.delete(&OUTBOX, &(target.clone(), number));
            }
            self.header.outbox_rows = self.header.outbox_rows.saturating_sub(delivered - ends.delivered);
            self.set_outbox_ends(target, OutboxEnds { delivered, ..ends });
        }
        Ok(())
    }

    fn outbox_ends(&mut self, target: &Name) -> Result<Option<OutboxEnds>> {
        match self.cache.outbox_ends.get(target) {
            Some(ends) => Ok(Some(ends)),
            None => self.get(&OUTBOX_ENDS, target),
        }
    }

    fn set_outbox_ends(&mut self, target: &Name, ends: OutboxEnds) {
        self.put(&OUTBOX_ENDS, target, &ends);
        self.cache.outbox_ends.set(target, ends);
    }
}
