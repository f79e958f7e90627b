//! What a space asks its store for. `space/loads` sends that, and hands out the answers.

use std::sync::Arc;

use tidewell_model::load::{Load, LoadBatch};
use tidewell_model::request::Request;
use tidewell_model::{Name, Seq, limits};

use super::View;
use crate::cache::{CellIx, Reader};
use crate::context::{Context, Purpose};
use crate::index::rows::{Rows, Section};
use crate::loader::{Batch, Priority, Waiter, Waiters, Want};
use crate::party::Party;

/// No later event can start before the whole backlog is listed, and each page takes a round trip.
const BACKLOG_PAGE: u32 = 16_384;

impl View {
    pub fn promote(&mut self, wants: &[Want], priority: Priority) {
        wants.iter().for_each(|want| self.loader.promote(want.clone(), priority));
    }

    /// Asks early, so that a cold chain does not wait for its old values one by one.
    pub fn fetch_old_value(&mut self, ix: CellIx) {
        if self.cache[ix].visible().is_none() && self.cache[ix].is_read_by_a_node() {
            self.load(Want::Doc(ix), Priority::LAST, Party::of_node(&self.cache[ix].id), None);
        }
    }

    pub fn load(&mut self, want: Want, priority: Priority, party: Party, waiter: Option<Waiter>) {
        let cell = if let Want::Doc(ix) = want { Some(ix) } else { None };
        if let (true, Some(ix)) = (self.loader.request(want, priority, party, waiter), cell) {
            self.cache.pin(ix);
        }
    }

    /// Whether all who asked for a document have gone. The load itself holds one pin.
    pub fn is_moot(&self, want: &Want) -> bool {
        matches!(want, Want::Doc(ix) if self.cache[*ix].pins() == 1 && self.loader.had_waiters(want))
    }

    fn load_of(&self, want: &Want) -> Load {
        match want.clone() {
            Want::Doc(ix) => Load::Doc(self.cache[ix].id.clone()),
            Want::Range { range, reverse, limit } => {
                Load::Range { range: Arc::unwrap_or_clone(range), reverse, limit }
            }
            Want::Code(hash) => Load::Code(hash),
            Want::Programs { after } | Want::Config { after, .. } => Load::Programs { after },
            Want::Graph { after } => Load::Graph { after },
            Want::Changes { after } => Load::Changes { after },
            Want::Backlog { after } => Load::Events { after, limit: BACKLOG_PAGE },
            Want::Events { first, limit, .. } => Load::Events { after: first - 1, limit },
            Want::LikelyReads => Load::LikelyReads,
            Want::Seed(event) => Load::Seed(*event),
            Want::Senders => Load::Senders,
            // Every reply carries the count, so any small load will do.
            Want::OutboxCount => Load::Events { after: self.seq, limit: 1 },
        }
    }

    pub fn on_landed(&mut self, want: &Want, asked_at: Seq) {
        self.loader.on_landed(want);
        if matches!(want, Want::Range { .. }) {
            self.cache.end_range_load(asked_at);
        }
    }

    pub fn end_load(&mut self, want: &Want) -> Waiters {
        if let Want::Doc(ix) = want {
            self.cache.unpin(*ix);
        }
        self.loader.finish(want)
    }

    pub fn want_config(&self, program: &Name) -> Want {
        let after = self.programs.keys().filter(|other| *other < program).max().cloned();
        Want::Config { program: program.clone(), after }
    }

    pub fn load_for_space(&mut self, want: Want) {
        self.loader.request(want, Priority::Space, Party::default(), None);
    }

    pub fn describe_load(&self, want: &Want) -> String {
        match want {
            Want::Doc(ix) if self.cache[*ix].id.is_index_row() => "a row of an index".to_owned(),
            Want::Range { range, .. } if range.prefix.starts_with('@') => "the rows of an index".to_owned(),
            Want::Doc(ix) => format!("the document {:?}", self.cache[*ix].id),
            Want::Range { range, .. } => format!("the documents under {:?}", range.prefix),
            Want::LikelyReads => "the first event's likely documents".to_owned(),
            Want::Seed(_) => "the event's seed".to_owned(),
            Want::Code(_) => "the program's code".to_owned(),
            Want::Config { .. } => "the program's config".to_owned(),
            Want::Programs { .. } => "the space's programs".to_owned(),
            Want::Graph { .. } => "the inputs of the space's derived values".to_owned(),
            Want::Changes { .. } => "the space's latest changes".to_owned(),
            Want::Backlog { .. } | Want::OutboxCount => "the space's queued events".to_owned(),
            Want::Senders => "the space's undelivered effects".to_owned(),
            Want::Events { program, .. } => format!("the queued events of {program:?}"),
        }
    }

    pub fn ask_for_batch(&self, cx: &mut Context, batch: Batch) {
        let mut loads = Vec::from_iter(batch.wants.iter().map(|want| self.load_of(want)));
        let max_bytes = cx.most_reply_bytes();
        let is_tight = 2 * (max_bytes as usize) < limits::DOC_BYTES && batch.large_place.is_none();
        loads.extend(is_tight.then_some(Load::NothingLarge));
        let request = LoadBatch { epoch: self.lease.epoch, min_seq: self.seq, loads, max_bytes };
        self.lease.call(cx, Request::Load(request), Purpose::Load(batch));
    }

    /// A handler that reads a document may well write it. With its old entries at hand, its indexes commit in the same wave.
    pub fn load_entries_with(&mut self, want: &Want, priority: Priority, party: Party) {
        let Want::Doc(doc) = want else { return };
        let id = &self.cache[*doc].id;
        let row_of = |reader| match reader {
            Reader::Node(ix) if self.cache[ix].is_index() => {
                Some(Rows::of(&self.cache[ix].id).row(Section::Entries, id))
            }
            _ => None,
        };
        for row in Vec::from_iter(self.cache.range_readers_of(id).filter_map(row_of)) {
            let ix = self.cache.intern(&row);
            if self.cache.document(ix).is_none() {
                self.load(Want::Doc(ix), priority, party, None);
            }
        }
    }
}
