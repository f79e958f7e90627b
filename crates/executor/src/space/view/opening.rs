//! Resuming a space from its programs, its stored graph and its change rows, without running anything.
//!
//! The pages come from different snapshots. Only this epoch's waves change the graph, and none has been
//! sent, so its pages agree. Programs may be deployed between their pages, but each deploy leaves a
//! change row: the space opens at a snapshot of the change rows that no page of programs is newer than.

use std::collections::{BTreeMap, BTreeSet};

use tidewell_model::feed::Change;
use tidewell_model::load::{Page, Versioned};
use tidewell_model::program::Program;
use tidewell_model::wave::{GraphNode, WaveFate};
use tidewell_model::{DocId, Name, Seq, mark};

use crate::context::Context;
use crate::loader::{Priority, Want};
use crate::party::Party;
use crate::space::committer::wave::MARKS_LINGER;
use crate::space::graph::index::versions::Lasting;
use crate::space::{Cause, Space, SpaceView, Start};

#[derive(Default)]
pub struct Opening {
    /// Each with the seq at which it was so.
    programs: BTreeMap<Name, (Seq, Option<Program>)>,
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
    pub all_stale: bool,
    changed_docs: BTreeSet<DocId>,
    changed_programs: BTreeMap<Name, Lasting>,
}

impl Opening {
    fn learn(&mut self, name: Name, seq: Seq, program: Option<Program>) {
        if self.programs.get(&name).is_none_or(|(known, _)| *known <= seq) {
            self.programs.insert(name, (seq, program));
        }
    }
}

impl SpaceView {
    pub fn load_for_space(&mut self, want: Want) {
        self.loader.request(want, Priority::Space, Party::default(), None);
    }

    /// Changes from before a space opened never reach its cache, so these are good only at their own seq.
    pub(super) fn take_likely_reads(&mut self, docs: Vec<(DocId, Option<Versioned>)>, seq: Seq) {
        for (id, found) in docs.into_iter().filter(|_| seq == self.seq) {
            mark!("a document comes with its space's opening");
            let ix = self.cache.intern(&id);
            self.cache.fill_with(ix, found);
        }
    }
}

impl Space {
    pub(in crate::space) fn start_opening(&mut self, start: Start) {
        self.view.seq = start.min_seq;
        self.view.opening =
            Some(Box::new(Opening { changes_lost: start.changes_lost, ..Opening::default() }));
        self.view.load_for_space(Want::Programs { after: None });
        self.view.load_for_space(Want::Graph { after: None });
        self.view.load_for_space(Want::Changes { after: if start.changes_lost { start.min_seq } else { 0 } });
        self.rescan();
        self.view.load_for_space(Want::LikelyReads);
    }

    pub(super) fn open_programs(&mut self, cx: &mut Context, page: Page<(Name, Program)>, seq: Seq) {
        let Some(opening) = &mut self.view.opening else { return };
        let after = page.items.last().filter(|_| page.more).map(|(name, _)| name.clone());
        opening.programs_seq = opening.programs_seq.max(seq);
        opening.oldest_programs_seq = Some(opening.oldest_programs_seq.map_or(seq, |oldest| oldest.min(seq)));
        opening.programs_done = after.is_none();
        page.items.into_iter().for_each(|(name, program)| opening.learn(name, seq, Some(program)));
        if after.is_some() {
            self.view.load_for_space(Want::Programs { after });
        }
        self.finish_opening(cx);
    }

    pub(super) fn open_graph(&mut self, cx: &mut Context, page: Page<(DocId, GraphNode)>) {
        let Some(opening) = &mut self.view.opening else { return };
        let after = page.items.last().filter(|_| page.more).map(|(id, _)| id.clone());
        opening.graph_done = after.is_none();
        page.items.into_iter().for_each(|(id, node)| self.graph.restore_node(&mut self.view, &id, node));
        if after.is_some() {
            self.view.load_for_space(Want::Graph { after });
        }
        self.finish_opening(cx);
    }

    /// The rows' documents stay out of the cache: an earlier epoch's wave may have written them since.
    pub(super) fn open_changes(
        &mut self,
        cx: &mut Context,
        page: Page<Change>,
        seq: Seq,
        last: Option<WaveFate>,
    ) {
        let Some(opening) = &mut self.view.opening else { return };
        let after = page.items.last().filter(|_| page.more).map(|change| change.seq);
        opening.changes_through = after.is_none().then_some(seq);
        self.committer.continue_after(last);
        for mut change in page.items {
            change.spread_manifest();
            self.committer.note_change(&change, false, cx.now);
            change
                .docs
                .iter()
                .for_each(|(id, value)| self.graph.witness_write(id, value.is_none(), change.seq));
            opening.changed_docs.extend(change.docs.into_iter().map(|(id, _)| id));
            for (name, program) in change.programs {
                self.graph.watch_newborn(&name, program.as_ref(), change.seq, true);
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
                    program => opening.learn(name, change.seq, program),
                }
            }
        }
        if let Some(after) = after {
            self.view.load_for_space(Want::Changes { after });
        }
        self.finish_opening(cx);
    }

    fn finish_opening(&mut self, cx: &mut Context) {
        let Some(opening) = &mut self.view.opening else { return };
        let Some(seq) = opening.changes_through.filter(|_| opening.programs_done && opening.graph_done)
        else {
            return;
        };
        if seq < opening.programs_seq {
            mark!("programs are listed from after the change rows");
            opening.changes_through = None;
            return self.view.load_for_space(Want::Changes { after: seq });
        }
        let mut opening = self.view.opening.take().expect("it was just looked at");
        for (name, (seq, new)) in std::mem::take(&mut opening.upgrades) {
            if let Some((_, Some(old))) = opening.programs.get_mut(&name).filter(|(known, _)| *known < seq) {
                *old = new.with_settings_of(old);
            }
        }
        let oldest_page = opening.oldest_programs_seq.unwrap_or_default();
        // A program that no page showed, and that no change has named since the first page, is gone.
        let programs = opening.programs.into_iter().filter(|(_, (seq, _))| *seq >= oldest_page);
        self.restore_programs(programs.filter_map(|(name, (_, program))| Some((name, program?))));
        self.spread_stored_marks();
        for (name, lasting) in &opening.changed_programs {
            self.match_nodes_to(name, true);
            self.renew_indexes(name, lasting);
        }
        self.disturb_all(Vec::from_iter(opening.changed_docs), Cause::Client);
        if !opening.changed_programs.is_empty() {
            self.retry_large_values();
        }
        self.graph.forget_stored_newborn(&mut self.view);
        if opening.changes_lost || opening.all_stale {
            self.recompute_all();
            self.committer.send_no_later_than(cx.now);
        }
        self.doubt_values_under(cx, self.followed_by(&opening.changed_programs.into_keys().collect()));
        if !self.graph.followers().is_empty() && !self.committer.waves().is_quiet() {
            // Writes may be waiting to hear that the followed values are current.
            self.committer.send_no_later_than(cx.now + MARKS_LINGER);
        }
        self.graph.begin_patience(cx.now);
        let asked_at = std::mem::replace(&mut self.view.seq, seq);
        if asked_at < seq {
            mark!("a space opens at a later seq than it asked at");
            // The first pages were asked for with the rest, and mostly come from this very snapshot.
            self.scheduler.queue.on_gap(seq);
        }
        self.catch_up(cx);
    }
}
