//! Hands the pages that a space opens with to its parts. `view/opening` says why they fit together.

use tidewell_model::feed::Change;
use tidewell_model::load::Page;
use tidewell_model::program::Program;
use tidewell_model::wave::{GraphNode, WaveFate};
use tidewell_model::{DocId, Name, Seq, mark};

use super::Space;
use crate::commit::waves::MARKS_LINGER;
use crate::context::Context;
use crate::scheduler::shields::Cause;

impl Space {
    pub(super) fn open_programs(&mut self, cx: &mut Context, page: Page<(Name, Program)>, seq: Seq) {
        self.view.on_page_of_programs(page, seq);
        self.finish_opening(cx);
    }

    pub(super) fn open_graph(&mut self, cx: &mut Context, page: Page<(DocId, GraphNode)>) {
        self.view.on_page_of_graph(page.items.last().filter(|_| page.more).map(|(id, _)| id.clone()));
        page.items.into_iter().for_each(|(id, node)| self.graph.restore_node(&mut self.view, &id, node));
        self.finish_opening(cx);
    }

    pub(super) fn open_changes(
        &mut self,
        cx: &mut Context,
        mut page: Page<Change>,
        seq: Seq,
        last: Option<WaveFate>,
    ) {
        self.waves.continue_after(last);
        for change in &mut page.items {
            change.spread_manifest();
            self.waves.note_change(change, false, cx.now);
            for (id, value) in &change.docs {
                self.graph.witness_write(id, value.is_none(), change.seq);
            }
            for (name, program) in &change.programs {
                self.graph.watch_newborn(name, program.as_ref(), change.seq, true);
            }
        }
        self.view.on_page_of_changes(page, seq);
        self.finish_opening(cx);
    }

    fn finish_opening(&mut self, cx: &mut Context) {
        let Some(opening) = self.view.end_opening() else { return };
        let seq = opening.seq;
        self.deriver().restore_programs(opening.programs.into_iter());
        self.deriver().spread_stored_marks();
        for (name, lasting) in &opening.changed_programs {
            self.deriver().match_nodes_to(name, true);
            self.deriver().renew_indexes(name, lasting);
        }
        self.deriver().disturb_all(opening.changed_docs, Cause::Client);
        if !opening.changed_programs.is_empty() {
            self.deriver().retry_large_values();
        }
        self.graph.forget_stored_newborn(&self.view);
        if opening.all_stale {
            self.deriver().recompute_all();
            self.waves.send_no_later_than(cx.now);
        }
        let followed = self.view.followed_by(&opening.changed_programs.into_keys().collect());
        self.deriver().doubt_values_under(cx, followed);
        if !self.view.triggers().is_empty() && !self.waves.is_quiet() {
            // Writes may be waiting to hear that the followed values are current.
            self.waves.send_no_later_than(cx.now + MARKS_LINGER);
        }
        self.graph.begin_patience(&self.view, cx.now);
        let asked_at = self.view.open_at(seq);
        if asked_at < seq {
            mark!("a space opens at a later seq than it asked at");
            // The first pages were asked for with the rest, and mostly come from this very snapshot.
            self.scheduler.queue.on_gap(seq);
        }
        self.catch_up(cx);
    }
}
