//! Programs come, change and go, and their derived values follow.

use std::collections::{BTreeMap, BTreeSet};
use std::rc::Rc;

use tidewell_model::program::Program;
use tidewell_model::wave::IdRange;
use tidewell_model::{DocId, Name};

use super::{Deriver, new_node};
use crate::cache::CellIx;
use crate::cache::span::Span;
use crate::index::Lasting;
use crate::scheduler::shields::Cause;
use crate::view::configs::slim;

impl Deriver<'_> {
    pub fn deploy(&mut self, programs: Vec<(Name, Option<Program>)>) {
        if programs.is_empty() {
            return;
        }
        let names: BTreeSet<_> = programs.iter().map(|(name, _)| name).collect();
        for job in self.scheduler.jobs_where(|job| job.attempt().programs.iter().any(|p| names.contains(p))) {
            self.scheduler.lose(self.view, job, Cause::Client);
        }
        self.watches.if_used(|watches| watches.drop_results_of(self.view, &names));
        self.retry_large_values();
        for (name, new) in programs {
            let new = new.map(|it| Rc::new(slim(&mut self.view.configs, it)));
            let old = self.view.install(name.clone(), new);
            let lasting = Lasting::of(old.as_deref());
            let stays = old.zip(self.view.program(&name));
            let stays = stays.is_some_and(|(old, new)| old.computes_as(new));
            self.match_nodes_to(&name, !stays);
            if !stays {
                self.renew_indexes(&name, &lasting);
            }
        }
        self.scheduler.want_anew(self.view);
    }

    /// Takes the programs of a space that is opening, whose graph may predate them.
    pub fn restore_programs(&mut self, programs: impl Iterator<Item = (Name, Rc<Program>)>) {
        let (mut named, mut all_exist) = (0, true);
        self.view.reserve_programs(programs.size_hint().1.unwrap_or(0));
        for (name, program) in programs {
            let exists = |derived| self.graph.members().contains_key(&DocId::derived(&name, derived));
            all_exist &= program.manifest.derived.iter().all(exists);
            named += program.manifest.derived.len();
            // An index's stored node may lack its prefix.
            all_exist &= program.manifest.indexes.is_empty();
            self.view.install(name, Some(program));
        }
        if !all_exist || named != self.graph.members().len() {
            let in_graph = self.graph.members().values().map(|ix| self.view.names_of(*ix).0);
            let names: BTreeSet<_> = in_graph.chain(self.view.programs().keys().cloned()).collect();
            names.iter().for_each(|name| self.match_nodes_to(name, false));
        }
    }

    /// Gives a program the nodes that its manifest names, and no others.
    pub fn match_nodes_to(&mut self, program: &Name, recompute: bool) {
        let names = self.view.program(program).into_iter().flat_map(|program| &program.manifest.derived);
        let mut missing: BTreeSet<_> = names.map(|name| DocId::derived(program, name)).collect();
        let specs = self.view.program(program).into_iter().flat_map(|program| &program.manifest.indexes);
        let mut indexes: BTreeMap<_, _> =
            specs.map(|spec| (DocId::index(program, &spec.name), spec.prefix.clone())).collect();
        let span = Span::of(&IdRange::under(format!("@{program}/")));
        let members = self.graph.members().range::<str, _>(span.bounds());
        for (id, ix) in members.map(|(id, ix)| (id.clone(), *ix)).collect::<Vec<_>>() {
            if id.is_index() {
                let prefix = indexes.remove(&id);
                // Its job finds out whether the code has changed.
                if recompute || prefix.is_none() {
                    self.make_dirty(ix);
                }
                self.set_indexed_range(ix, prefix);
            } else if !missing.remove(&id) {
                self.remove_node(&id);
            } else if recompute {
                self.make_dirty(ix);
            }
        }
        missing.iter().for_each(|id| _ = self.add_node(id));
        for (id, prefix) in indexes {
            let ix = self.add_node(&id);
            self.set_indexed_range(ix, Some(prefix));
        }
    }

    fn add_node(&mut self, id: &DocId) -> CellIx {
        let ix = self.view.cache_mut().intern(id);
        self.graph.members.insert(id.clone(), ix);
        self.graph.removed.remove(id);
        self.view.cache_mut()[ix].node = Some(new_node(id));
        self.graph.forget_value(self.view, ix);
        self.disturb(id, Cause::Client);
        self.make_dirty(ix);
        ix
    }

    pub(super) fn remove_node(&mut self, id: &DocId) {
        let ix = self.graph.members.remove(id).expect("only a member is removed");
        if let Some(job) = self.view.node(ix).job {
            self.scheduler.end_job(self.view, job);
        }
        self.graph.set_inputs(self.view, ix, &[]);
        self.graph.refused.remove(&ix);
        self.mark_clean(ix);
        self.view.cache_mut()[ix].node = None;
        self.graph.removed.extend((!id.is_index()).then(|| id.clone()));
        self.graph.newborn.forget(id);
        self.graph.forget_value(self.view, ix);
        self.disturb(id, Cause::Client);
    }
}
