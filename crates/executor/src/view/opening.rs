//! Resuming a space from its programs, its stored graph and its change rows, without running anything.
//!
//! The pages come from different snapshots. Only this epoch's waves change the graph, and none has been
//! sent, so its pages agree. Programs may be deployed between their pages, but each deploy leaves a
//! change row: the space opens at a snapshot of the change rows that no page of programs is newer than.

use std::collections::{BTreeMap, BTreeSet};
use std::rc::Rc;

use tidewell_model::feed::Change;
use tidewell_model::load::{Page, Versioned};
use tidewell_model::program::Program;
use tidewell_model::wave::Lack;
use tidewell_model::{DocId, Name, Seq, mark};

use super::View;
use super::configs::slim;
use crate::index::Lasting;
use crate::loader::Want;

#[derive(Default)]
pub struct Opening {
    /// Each with the seq at which it was so.
    programs: BTreeMap<Name, (Seq, Option<Rc<Program>>)>,
    /// Each program's last upgrade. Its config may come with a later page.
    upgrades: BTreeMap<Name, (Seq, Program)>,
    /// The seq of the newest page of programs.
    programs_seq: Seq,
    programs_done: bool,
    graph_done: bool,
    /// Set once every change row up to this seq has been seen.
    changes_through: Option<Seq>,
    oldest_programs_seq: Option<Seq>,
    changes_lost: bool,
    /// The stored graph lacks some of its stale marks.
    all_stale: bool,
    changed_docs: BTreeSet<DocId>,
    changed_programs: BTreeMap<Name, Lasting>,
}

#[derive(Clone, Copy, Debug, Default)]
pub struct Start {
    pub min_seq: Seq,
    /// The change rows up to `min_seq` cannot be read, so they may have changed anything.
    pub changes_lost: bool,
    /// The store has refused derived values or rows of indexes for want of room.
    pub lack: Option<Lack>,
}

/// What a space starts from, beside its stored graph.
pub struct Opened {
    pub seq: Seq,
    pub programs: Vec<(Name, Rc<Program>)>,
    /// By the change rows, which the stored graph does not reflect yet.
    pub changed_docs: Vec<DocId>,
    pub changed_programs: BTreeMap<Name, Lasting>,
    /// Anything may have changed.
    pub all_stale: bool,
}

impl Opening {
    pub fn learn(&mut self, name: Name, seq: Seq, program: Option<Program>) {
        if self.programs.get(&name).is_none_or(|(known, _)| *known <= seq) {
            self.programs.insert(name, (seq, program.map(Rc::new)));
        }
    }
}

impl View {
    /// Changes from before a space opened never reach its cache, so these are good only at their own seq.
    pub fn take_likely_reads(&mut self, docs: Vec<(DocId, Option<Versioned>)>, seq: Seq) {
        for (id, found) in docs.into_iter().filter(|_| seq == self.seq) {
            mark!("a document comes with its space's opening");
            let ix = self.cache.intern(&id);
            self.cache.fill_with(ix, found);
        }
    }

    /// The stored graph lacks some of its stale marks.
    pub fn note_all_stale(&mut self) {
        self.opening.iter_mut().for_each(|opening| opening.all_stale = true);
    }

    /// `more_after` is where the next page starts, if there is one.
    pub fn on_page_of_graph(&mut self, more_after: Option<DocId>) {
        let Some(opening) = &mut self.opening else { return };
        opening.graph_done = more_after.is_none();
        if more_after.is_some() {
            self.load_for_space(Want::Graph { after: more_after });
        }
    }

    /// The rows' documents stay out of the cache: an earlier epoch's wave may have written them since.
    pub fn on_page_of_changes(&mut self, page: Page<Change>, seq: Seq) {
        let Some(opening) = &mut self.opening else { return };
        let after = page.items.last().filter(|_| page.more).map(|change| change.seq);
        opening.changes_through = after.is_none().then_some(seq);
        for change in page.items {
            opening.changed_docs.extend(change.docs.into_iter().map(|(id, _)| id));
            for (name, program) in change.programs {
                // Only a restore's deploys skip triggers.
                let kept = Lasting::of(program.as_ref().filter(|_| !change.skips_triggers));
                opening
                    .changed_programs
                    .entry(name.clone())
                    .and_modify(|it| it.narrow_to(&kept))
                    .or_insert(kept);
                match program {
                    Some(program) if change.is_upgrade => {
                        _ = opening.upgrades.insert(name, (change.seq, program))
                    }
                    program => opening.learn(name, change.seq, program.map(|it| slim(&mut self.configs, it))),
                }
            }
        }
        if let Some(after) = after {
            self.load_for_space(Want::Changes { after });
        }
    }

    /// `None` while a page is missing. The view stays at the seq that it asked at until [`Self::open_at`].
    pub fn end_opening(&mut self) -> Option<Opened> {
        let opening = self.opening.as_mut()?;
        let seq = opening.changes_through.filter(|_| opening.programs_done && opening.graph_done)?;
        if seq < opening.programs_seq {
            mark!("programs are listed from after the change rows");
            opening.changes_through = None;
            self.load_for_space(Want::Changes { after: seq });
            return None;
        }
        let mut opening = self.opening.take()?;
        for (name, (seq, new)) in std::mem::take(&mut opening.upgrades) {
            if let Some((_, Some(old))) = opening.programs.get_mut(&name).filter(|(known, _)| *known < seq) {
                *old = new.with_settings_of(old).into();
            }
        }
        let oldest_page = opening.oldest_programs_seq.unwrap_or_default();
        // A program that no page showed, and that no change has named since the first page, is gone.
        let programs = opening.programs.into_iter().filter(|(_, (seq, _))| *seq >= oldest_page);
        Some(Opened {
            seq,
            programs: programs.filter_map(|(name, (_, program))| Some((name, program?))).collect(),
            changed_docs: opening.changed_docs.into_iter().collect(),
            changed_programs: opening.changed_programs,
            all_stale: opening.changes_lost || opening.all_stale,
        })
    }

    /// Gives the seq that it asked at.
    pub fn open_at(&mut self, seq: Seq) -> Seq {
        std::mem::replace(&mut self.seq, seq)
    }

    pub fn start_opening(&mut self, start: Start, backlog: Want) {
        self.seq = start.min_seq;
        self.opening = Some(Box::new(Opening { changes_lost: start.changes_lost, ..Opening::default() }));
        self.load_for_space(Want::Programs { after: None });
        self.load_for_space(Want::Graph { after: None });
        self.load_for_space(Want::Changes { after: if start.changes_lost { start.min_seq } else { 0 } });
        self.load_for_space(backlog);
        self.load_for_space(Want::LikelyReads);
    }

    pub fn on_page_of_programs(&mut self, page: Page<(Name, Program)>, seq: Seq) {
        let Some(opening) = &mut self.opening else { return };
        let after = page.items.last().filter(|_| page.more).map(|(name, _)| name.clone());
        opening.programs_seq = opening.programs_seq.max(seq);
        opening.oldest_programs_seq = Some(opening.oldest_programs_seq.map_or(seq, |oldest| oldest.min(seq)));
        opening.programs_done = after.is_none();
        page.items
            .into_iter()
            .for_each(|(name, program)| opening.learn(name, seq, Some(slim(&mut self.configs, program))));
        if after.is_some() {
            self.load_for_space(Want::Programs { after });
        }
    }
}
