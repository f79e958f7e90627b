//! Takes finished runs to the store.
//!
//! `journal` holds them, each with its `footprint`, until a `wave` commits them with the graph's
//! derived values. `turn` keeps conflicts from starving anyone, `oversize` makes the next wave smaller than
//! one that did not fit, `causes` counts a run's hops, `quota` fails a run that the space has no room for,
//! and `gate` keeps in what has yet to commit.

mod allowance;
mod causes;
mod confined;
pub mod footprint;
pub mod gate;
pub mod journal;
mod no_disk;
mod oversize;
mod quota;
mod slow_reads;
mod slow_values;
pub mod turn;
pub mod wave;

use tidewell_model::feed::Change;

#[derive(Default)]
pub struct Committer {
    journal: journal::Journal,
    causes: causes::Causes,
    quota: quota::Quota,
    waves: wave::Waves,
    oversize: oversize::Oversize,
    contention: turn::Contention,
    gate: gate::Gate,
}

impl Committer {
    pub fn journal(&self) -> &journal::Journal {
        &self.journal
    }

    pub fn waves(&self) -> &wave::Waves {
        &self.waves
    }

    pub fn contention(&self) -> &turn::Contention {
        &self.contention
    }

    pub fn is_idle(&self) -> bool {
        self.gate.is_empty() && self.waves.is_quiet()
    }

    pub fn bytes(&self) -> usize {
        self.journal.bytes() + self.journal.table_bytes() + self.causes.bytes()
    }

    pub fn shrink(&mut self, has_no_work: bool) {
        if has_no_work && self.journal.is_empty() {
            self.causes = Default::default();
        }
        self.journal.shrink();
    }

    /// Later runs may count their hops from a client's change.
    pub fn note_cause(&mut self, change: &Change) {
        self.causes.on_commit(change.seq);
        change.docs.iter().for_each(|(id, _)| self.causes.on_client_write(id, change.seq));
    }
}
