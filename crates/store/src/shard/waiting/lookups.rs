//! An expectation is a few bytes, but its version lies in the document's row. So a commit that expects more than a step can
//! read waits, while the versions are looked up in the lane's spare time. Each write to the space keeps those current, so the
//! commit is still judged at one moment.

use std::collections::BTreeMap;
use std::ops::Bound;

use tidewell_model::load::Versioned;
use tidewell_model::request::{Commit, Request};
use tidewell_model::{DocId, Millis, Name, Seq, limits, mark};

use super::write_barrier::{HeldWrite, Reason};
use crate::Context;
use crate::format::Header;
use crate::problem::Result;
use crate::rules::{FoundVersions, KnownVersions, STEP_BYTES};
use crate::shard::Shard;

/// For how long versions are kept once no commit waits for them, since theirs may next wait for another reason.
const MEMORY: Millis = 10_000;
/// Beyond so many, only those of the commit at hand are kept.
const MOST_VERSIONS: usize = 2 * limits::COMMIT_DOCS;
const STEPS_PER_TICK: usize = 4;
const MICROS_PER_STEP: u64 = 2_000;

#[derive(Debug, Default)]
struct Lookup {
    versions: KnownVersions,
    kept_until: Millis,
}

#[derive(Debug, Default)]
pub struct Lookups {
    spaces: BTreeMap<Name, Lookup>,
    /// It has had the last turn.
    last: Option<Name>,
}

impl Lookups {
    pub fn is_empty(&self) -> bool {
        self.spaces.is_empty()
    }

    pub fn deadline(&self, space: &Name) -> Option<Millis> {
        self.spaces.get(space).map(|it| it.kept_until)
    }

    /// Whether [`Self::on_edit`] needs what an edit of the space writes.
    pub fn follow(&self, space: &Name) -> bool {
        self.spaces.contains_key(space)
    }

    pub fn on_edit(&mut self, space: &Name, headers: [&Header; 2], written: &[(DocId, Option<Versioned>)]) {
        let Some(Lookup { versions, .. }) = self.spaces.get_mut(space) else { return };
        // A deletion and a restore change rows in other ways.
        if headers.iter().any(|header| header.is_off_limits()) {
            versions.clear();
        }
        for (id, doc) in written {
            versions.get_mut(id).into_iter().for_each(|it| *it = doc.as_ref().map_or(0, |doc| doc.version));
        }
    }

    fn remember(&mut self, space: &Name, commit: &Commit, found: Vec<Seq>) {
        let versions = &mut self.spaces.entry(space.clone()).or_default().versions;
        if versions.len() > MOST_VERSIONS {
            versions.clear();
        }
        versions.extend(commit.expect.iter().map(|(id, _)| id.clone()).zip(found));
    }
}

impl Shard {
    /// Those of the first expectations, if they suffice or the rest is little to read.
    pub(in crate::shard) fn versions_for(
        &mut self,
        context: &mut Context<'_>,
        space: &Name,
        commit: &Commit,
    ) -> Result<Option<Vec<Seq>>> {
        if commit.expect.len() * limits::DOC_BYTES <= STEP_BYTES {
            return Ok(Some(Vec::new()));
        }
        self.look_up(context, space, commit).map(|found| found.suffice.then_some(found.versions))
    }

    fn look_up(&mut self, context: &mut Context<'_>, space: &Name, commit: &Commit) -> Result<FoundVersions> {
        let known = self.waiting.lookups.spaces.get_mut(space).map(|it| std::mem::take(&mut it.versions));
        let known = known.unwrap_or_default();
        let found = self.edit(context, space, |edit| edit.commits().look_up_versions(commit, &known));
        self.waiting.lookups.spaces.entry(space.clone()).and_modify(|it| it.versions = known);
        found
    }

    pub(super) fn await_lookup(&mut self, now: Millis, commit: HeldWrite) -> Result<()> {
        mark!("a commit waits while the versions that it expects are looked up");
        let space = commit.1.clone();
        self.waiting.barrier.hold(Reason::Lookup, commit)?;
        self.waiting.lookups.spaces.entry(space).or_default().kept_until = now + MEMORY;
        Ok(())
    }

    /// Spaces take turns, each with its oldest commit.
    pub(super) fn go_on_looking_up(&mut self, context: &mut Context<'_>) {
        let (now, waiting) = (context.now.mono, &mut self.waiting);
        waiting.lookups.spaces.retain(|space, lookup| {
            if waiting.barrier.first(Reason::Lookup, space).is_some() {
                lookup.kept_until = now + MEMORY;
            }
            now < lookup.kept_until
        });
        for _ in 0..STEPS_PER_TICK {
            let Some((space, commit)) = self.next_to_look_up().filter(|_| context.admission.has_spare_time())
            else {
                return;
            };
            context.admission.on_chore(MICROS_PER_STEP);
            let found = self.look_up(context, &space, &commit);
            // A commit that goes on after a failure meets it itself, and reports it.
            let is_through = found.as_ref().map_or(true, |found| found.suffice);
            self.waiting.lookups.remember(&space, &commit, found.map_or(Vec::new(), |found| found.versions));
            if is_through {
                let commit = self.waiting.barrier.take_first(Reason::Lookup, &space);
                self.let_through(context, Vec::from_iter(commit));
            }
            self.waiting.lookups.last = Some(space);
        }
    }

    fn next_to_look_up(&self) -> Option<(Name, Commit)> {
        let Lookups { spaces, last } = &self.waiting.lookups;
        let later = spaces
            .range::<Name, _>((last.as_ref().map_or(Bound::Unbounded, Bound::Excluded), Bound::Unbounded));
        later.chain(spaces).find_map(|(space, _)| {
            match self.waiting.barrier.first(Reason::Lookup, space)? {
                Request::Commit(commit) => Some((space.clone(), commit.clone())),
                _ => None,
            }
        })
    }

    /// For a space that has been closed to writes.
    pub(super) fn stop_looking_up(&mut self, context: &mut Context<'_>, space: &Name) {
        self.waiting.lookups.spaces.remove(space);
        let commits = self.waiting.barrier.take(Reason::Lookup, space, |_| true);
        self.let_through(context, commits);
    }
}
