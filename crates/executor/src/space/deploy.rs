//! Programs come, change and go, and their derived values follow.

use std::collections::BTreeSet;
use std::sync::Arc;

use tidewell_model::program::Program;
use tidewell_model::wave::IdRange;
use tidewell_model::{DocId, Name};

use super::Space;
use super::graph::Cause;
use crate::cache::span::Span;
use crate::size::Size;

impl Space {
    pub(super) fn deploy(&mut self, programs: Vec<(Name, Option<Program>)>) {
        if programs.is_empty() {
            return;
        }
        let names: BTreeSet<_> = programs.iter().map(|(name, _)| name).collect();
        let affected =
            self.jobs.iter().filter(|(_, job)| job.attempt.programs.iter().any(|p| names.contains(p)));
        for job in affected.map(|(id, _)| *id).collect::<Vec<_>>() {
            self.lose(job, Cause::Client);
        }
        for (name, new) in programs {
            let old = self.install(name.clone(), new);
            let stays = old.zip(self.programs.get(&name));
            let stays = stays.is_some_and(|(old, new)| (old.code, &old.config) == (new.code, &new.config));
            self.match_nodes_to(&name, !stays);
        }
    }

    /// Takes the programs of a space that is opening, whose graph may predate them.
    pub(super) fn restore_programs(&mut self, programs: impl Iterator<Item = (Name, Program)>) {
        let mut names: BTreeSet<_> = self.graph.members.values().map(|ix| self.names_of(*ix).0).collect();
        for (name, program) in programs {
            self.install(name.clone(), Some(program));
            names.insert(name);
        }
        names.iter().for_each(|name| self.match_nodes_to(name, false));
    }

    /// Gives a program the nodes that its manifest names, and no others.
    pub(super) fn match_nodes_to(&mut self, program: &Name, recompute: bool) {
        let names = self.programs.get(program).into_iter().flat_map(|program| &program.manifest.derived);
        let mut missing: BTreeSet<_> = names.map(|name| DocId::derived(program, name)).collect();
        let span = Span::of(&IdRange::under(format!("@{program}/")));
        let members = self.graph.members.range::<str, _>(span.bounds());
        for (id, ix) in members.map(|(id, ix)| (id.clone(), *ix)).collect::<Vec<_>>() {
            if !missing.remove(&id) {
                self.remove_node(&id);
            } else if recompute {
                self.make_dirty(ix);
            }
        }
        missing.iter().for_each(|id| self.add_node(id));
    }

    fn install(&mut self, name: Name, program: Option<Program>) -> Option<Arc<Program>> {
        self.program_bytes += program.size();
        let old = match program {
            Some(program) => self.programs.insert(name, Arc::new(program)),
            None => self.programs.remove(&name),
        };
        self.program_bytes -= old.as_deref().map_or(0, Program::size);
        old
    }
}
