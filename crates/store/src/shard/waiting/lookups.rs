//! An expectation is a few bytes, but its version lies in the document's row. So a commit that expects more than a step can
//! read waits, while the versions are looked up in the lane's spare time. Each write to the space keeps those current, so the
//! commit is still judged at one moment. An operator's cancel waits in the same way, while its request's row is searched for.

use std::collections::BTreeMap;
use std::ops::Bound;

use tidewell_model::event::EventId;
use tidewell_model::load::Versioned;
use tidewell_model::request::{Commit, Request};
use tidewell_model::{DocId, Millis, Name, Seq, limits, mark};

use super::write_barrier::{HeldWrite, Reason};
use crate::Context;
use crate::format::Header;
use crate::format::rows::RequestKey;
use crate::problem::Result;
use crate::rules::{FoundVersions, KnownVersions, STEP_BYTES, Search};
use crate::shard::Shard;

/// For how long versions are kept once no commit waits for them, since theirs may next wait for another reason.
const MEMORY: Millis = 10_000;
/// Beyond so many, only those of the commit at hand are kept.
const MOST_VERSIONS: usize = 2 * limits::COMMIT_DOCS;
const STEPS_PER_TICK: usize = 3;
const MICROS_PER_STEP: u64 = 2_000;

#[derive(Debug, Default)]
struct Lookup {
    versions: KnownVersions,
    search: Option<Search>,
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

    pub fn search_in(&self, space: &Name) -> Option<Search> {
        self.spaces.get(space)?.search
    }

    /// Whether [`Self::on_edit`] needs what an edit of the space writes.
    pub fn follow(&self, space: &Name) -> bool {
        self.spaces.contains_key(space)
    }

    pub fn on_edit(
        &mut self,
        space: &Name,
        headers: [&Header; 2],
        written: &[(DocId, Option<Versioned>)],
        sought: Option<RequestKey>,
    ) {
        let Some(Lookup { versions, search, .. }) = self.spaces.get_mut(space) else { return };
        search.iter_mut().zip(sought).for_each(|(search, key)| search.from = key);
        // A deletion and a restore change rows in other ways.
        if headers.iter().any(|header| header.is_off_limits()) {
            (*versions, *search) = Default::default();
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

    /// `None` for a write that names no request.
    pub(super) fn search_for(
        &mut self,
        context: &mut Context<'_>,
        space: &Name,
        write: &Request,
    ) -> Result<Option<Search>> {
        let Request::CancelRequest(EventId::Local { seq, .. }) = write.unguarded() else { return Ok(None) };
        self.edit(context, space, |edit| edit.requests().search_for_request(*seq).map(Some))
    }

    /// True once the write can go on.
    fn step_for(&mut self, context: &mut Context<'_>, space: &Name, write: &Request) -> Result<bool> {
        if let Request::Commit(commit) = write {
            let FoundVersions { versions, suffice } = self.look_up(context, space, commit)?;
            self.waiting.lookups.remember(space, commit, versions);
            return Ok(suffice);
        }
        let search = self.search_for(context, space, write)?;
        self.waiting.lookups.spaces.entry(space.clone()).or_default().search = search;
        Ok(search.is_none_or(|it| it.has_ended))
    }

    pub(super) fn await_lookup(&mut self, now: Millis, write: HeldWrite) -> Result<()> {
        mark!("a write waits while the rows that it names are looked up");
        let space = write.1.clone();
        self.waiting.barrier.hold(Reason::Lookup, write)?;
        self.waiting.lookups.spaces.entry(space).or_default().kept_until = now + MEMORY;
        Ok(())
    }

    /// Spaces take turns, each with its oldest write.
    pub(super) fn go_on_looking_up(&mut self, context: &mut Context<'_>) {
        let (now, waiting) = (context.now.mono, &mut self.waiting);
        waiting.lookups.spaces.retain(|space, lookup| {
            if waiting.barrier.first(Reason::Lookup, space).is_some() {
                lookup.kept_until = now + MEMORY;
            }
            now < lookup.kept_until
        });
        for _ in 0..STEPS_PER_TICK {
            let Some((space, write)) = self.next_to_look_up().filter(|_| context.admission.has_spare_time())
            else {
                return;
            };
            context.admission.on_chore(MICROS_PER_STEP);
            // A write that goes on after a failure meets it itself, and reports it.
            if self.step_for(context, &space, &write).unwrap_or(true) {
                let write = self.waiting.barrier.take_first(Reason::Lookup, &space);
                self.let_through(context, Vec::from_iter(write));
            }
            self.waiting.lookups.last = Some(space);
        }
    }

    fn next_to_look_up(&self) -> Option<(Name, Request)> {
        let Lookups { spaces, last } = &self.waiting.lookups;
        let later = spaces
            .range::<Name, _>((last.as_ref().map_or(Bound::Unbounded, Bound::Excluded), Bound::Unbounded));
        later.chain(spaces).find_map(|(space, _)| {
            Some((space.clone(), self.waiting.barrier.first(Reason::Lookup, space)?.clone()))
        })
    }

    /// For a space that has been closed to writes.
    pub(super) fn stop_looking_up(&mut self, context: &mut Context<'_>, space: &Name) {
        self.waiting.lookups.spaces.remove(space);
        let writes = self.waiting.barrier.take(Reason::Lookup, space, |_| true);
        self.let_through(context, writes);
    }
}
