//! The runs that have finished and not committed, in the order in which they finished.
//!
//! Their writes lie over the cache. When a client changes what one of them read, it is withdrawn, with
//! the runs that read its writes and its program's later ones. The rest never saw any of those, so they
//! are still a serial order. Effects stay in here with their runs and go nowhere but into a wave.

use std::collections::BTreeMap;
use std::sync::Arc;

use smallvec::SmallVec;
use tidewell_model::HashMap;
use tidewell_model::budget::Grant;
use tidewell_model::event::{Event, Source};
use tidewell_model::hops::Hops;
use tidewell_model::outbox::Effect;
use tidewell_model::usage::Counts;
use tidewell_model::version::{SIXTH, Version};
use tidewell_model::wave::{Handled, Wave, Write};
use tidewell_model::{DocId, HashSet, Json, Seq, mark};

use super::causes::Causes;
use crate::buffers::Trade;
use crate::cache::{Cache, CellIx};
use crate::footprint::{Footprint, Touched};
use crate::rare::Rare;
use crate::scheduler::job::Losses;
use crate::size::{MIB, capacity_for};
use crate::view::View;

/// No handler runs while this much waits for a wave. One run may add its own limit of output.
const OPEN_BYTES: usize = 4 * MIB;
/// The store's thread serves no other space while it commits a wave.
const OPEN_RUNS: usize = 512;

pub struct Run {
    pub event: Arc<Event>,
    pub footprint: Footprint,
    pub writes: SmallVec<[(CellIx, Option<Json>); 2]>,
    /// While it is sent, the wave has the outcome, the effects and the logs.
    pub handled: Handled,
    pub hops: Hops,
    pub losses: Losses,
    pub cpu: std::time::Duration,
    pub has_new_seed: bool,
    pub size: usize,
    /// For that and its event. A space's first small runs need none.
    pub _grant: Option<Grant>,
}

#[derive(Default)]
pub struct Journal {
    sent: Vec<Run>,
    open: Vec<Run>,
    sent_bytes: usize,
    open_bytes: usize,
    effects: u64,
    effects_committed: u64,
    /// It guards its own state.
    pub causes: Rare<Causes>,
    /// Replaces `OPEN_RUNS` after a wave that was too large, and grows back with each that it limits.
    fewer_runs: Option<usize>,
}

impl Journal {
    pub fn bytes(&self) -> usize {
        self.sent_bytes + self.open_bytes
    }

    pub fn table_bytes(&self) -> usize {
        (self.sent.capacity() + self.open.capacity()) * size_of::<Run>()
            + self.causes.used().map_or(0, Causes::bytes)
    }

    pub fn trade(&mut self, spare: &mut Self, trade: Trade) {
        trade.make(&mut self.sent, &mut spare.sent);
        trade.make(&mut self.open, &mut spare.open);
    }

    pub fn shrink(&mut self, has_no_work: bool) {
        if has_no_work && self.is_empty() {
            self.causes = Rare::default();
        }
        self.sent.shrink_to(capacity_for(self.sent.len()));
        self.open.shrink_to(capacity_for(self.open.len()));
    }

    pub fn is_empty(&self) -> bool {
        self.sent.is_empty() && self.open.is_empty()
    }

    pub fn is_full(&self) -> bool {
        self.open_bytes >= OPEN_BYTES || self.open.len() >= self.fewer_runs.unwrap_or(OPEN_RUNS)
    }

    /// Gives what the wave is to say of the runs.
    pub fn send(&mut self) -> Vec<Handled> {
        std::mem::swap(&mut self.sent, &mut self.open);
        self.sent_bytes = std::mem::take(&mut self.open_bytes);
        let take = |Run { handled, .. }: &mut Run| Handled {
            outcome: std::mem::replace(&mut handled.outcome, Ok(Json::NULL)),
            effects: std::mem::take(&mut handled.effects),
            logs: std::mem::take(&mut handled.logs),
            ..*handled
        };
        self.sent.iter_mut().map(take).collect()
    }

    /// Puts what is left of a wave that will not commit back before the open runs.
    pub fn unsend(&mut self, wave: &Wave) {
        self.sent.iter_mut().zip(&wave.handled).for_each(|(run, handled)| run.handled = handled.clone());
        self.open.splice(..0, self.sent.drain(..));
        self.open_bytes += std::mem::take(&mut self.sent_bytes);
    }

    /// In the order in which they were made.
    pub fn writes(&self) -> impl Iterator<Item = &(CellIx, Option<Json>)> {
        self.sent.iter().chain(&self.open).flat_map(|run| &run.writes)
    }

    /// The runs of the wave in flight.
    pub fn sent(&self) -> &[Run] {
        &self.sent
    }

    /// Those that have finished since.
    pub fn open(&self) -> &[Run] {
        &self.open
    }

    /// How many effects it holds.
    pub fn effects(&self) -> u64 {
        self.effects
    }

    /// How many have left it by a commit.
    pub fn effects_committed(&self) -> u64 {
        self.effects_committed
    }

    /// For a run that is about to be added. True if readers must be told.
    pub fn lay_over(&mut self, view: &mut View, ix: CellIx, value: Option<Json>, hops: Hops) -> bool {
        view.cache_mut()[ix].writers += 1;
        self.causes.if_used(|causes| causes.on_run_write(&view.cache()[ix].id, hops));
        // An equal value disturbs no one, but is kept: the run that it equals may be withdrawn.
        view.show(ix, Some(value))
    }

    pub fn add(&mut self, run: Run) {
        self.open_bytes += run.size;
        self.effects += run.handled.effects.len() as u64;
        self.open.push(run);
    }

    /// Takes out all runs but the first `count`, which saw nothing of the others. The next waves have no more.
    pub fn take_all_but(&mut self, count: usize) -> Vec<Run> {
        self.fewer_runs = Some(count.max(1));
        self.open.split_off(count.min(self.open.len()))
    }

    pub fn take_only_run(&mut self, seq: Seq) -> Run {
        let run = self.open.pop().expect("a wave that has lost a run is refused for a conflict");
        assert!(run.handled.seq == seq && self.is_empty(), "no other run has seen its writes");
        run
    }

    /// In the order in which the documents were first written, which the triggers that they fire keep.
    pub fn last_writes(&self, view: &View, version: Version) -> Vec<Write> {
        let flags = if version >= SIXTH { Write::ONE_RUN | Write::ONE_USER } else { 0 };
        let mut writes: Vec<Write> = Vec::with_capacity(self.sent.iter().map(|run| run.writes.len()).sum());
        let mut places = None::<HashMap<_, _>>;
        for (place, run) in (0..).zip(&self.sent) {
            for (ix, value) in &run.writes {
                let cell = &view.cache()[*ix];
                let at = if cell.writers == 1 {
                    writes.len()
                } else {
                    *places.get_or_insert_default().entry(*ix).or_insert(writes.len())
                };
                let write =
                    Write { id: cell.id.clone(), value: value.clone(), hops: run.hops, run: place | flags };
                match writes.get_mut(at) {
                    Some(earlier) => {
                        let has_one_user = earlier.is_known_to_have_one_user()
                            && self.sent[earlier.last_run()].event.user() == run.event.user();
                        let run = place | if has_one_user { Write::ONE_USER } else { 0 };
                        *earlier = Write { hops: write.hops.min(earlier.hops), run, ..write };
                    }
                    None => writes.push(write),
                }
            }
        }
        writes
    }

    /// Moves the writes of the wave in flight into the cache, which leaves the view as it is.
    /// Documents of `kept_bytes` or more stay there in any case.
    pub fn commit_runs(&mut self, view: &mut View, wave: &Wave, seq: Seq, kept_bytes: usize) {
        self.sent_bytes = 0;
        self.causes.if_used(|causes| causes.on_commit(seq));
        if let Some(runs) = self.fewer_runs.filter(|runs| self.sent.len() >= *runs) {
            self.fewer_runs = Some(runs + runs / 8 + 1).filter(|&runs| runs < OPEN_RUNS);
        }
        for (run, handled) in self.sent.iter_mut().zip(&wave.handled) {
            run.footprint.release(view.cache_mut());
            self.effects -= handled.effects.len() as u64;
            self.effects_committed += handled.effects.len() as u64;
            for &mut (ix, ref mut value) in &mut run.writes {
                if let Some(causes) = self.causes.used_mut().filter(|_| view.cache()[ix].writers == 1) {
                    causes.on_write_committed(&view.cache()[ix].id, seq);
                }
                view.cache_mut().commit_write(ix, value.take().map(Ok), seq, kept_bytes);
            }
        }
        self.sent.clear();
    }

    pub fn take_dependents(&mut self, view: &View, mut touched: Touched) -> Vec<Run> {
        let mut programs = HashSet::default();
        let depends = |run: &mut Run| {
            let depends = programs.contains(&run.event.program) || run.footprint.is_touched(&touched);
            if depends {
                programs.insert(run.event.program.clone());
                run.writes.iter().for_each(|(ix, _)| touched.add(view.cache(), &view.cache()[*ix].id));
            }
            depends
        };
        self.open.extract_if(.., depends).collect()
    }

    /// For runs that have been taken out. Gives the ids whose readers must be told.
    pub fn undo_writes(&mut self, view: &mut View, withdrawn: &[Run]) -> Vec<DocId> {
        let mut uncovered = BTreeMap::new();
        for run in withdrawn {
            run.footprint.release(view.cache_mut());
            self.open_bytes -= run.size;
            self.effects -= run.handled.effects.len() as u64;
            for (ix, _) in &run.writes {
                view.cache_mut()[*ix].writers -= 1;
                self.causes.if_used(|causes| causes.on_write_withdrawn(&view.cache()[*ix].id));
                uncovered.insert(*ix, None);
            }
        }
        if uncovered.keys().any(|ix| view.cache()[*ix].writers > 0) {
            mark!("a withdrawal uncovers another run's write");
            for (ix, value) in self.writes() {
                uncovered.entry(*ix).and_modify(|write| *write = Some(value.clone()));
            }
        }
        uncovered
            .into_iter()
            .filter_map(|(ix, write)| view.show(ix, write).then(|| view.cache()[ix].id.clone()))
            .collect()
    }
}

impl Run {
    /// `None` for a timers' event, which is no program's run.
    pub fn usage(&self, handled: &Handled, cache: &Cache) -> Option<Counts> {
        let sizes = self
            .writes
            .iter()
            .map(|(ix, value)| cache[*ix].id.len() + value.as_ref().map_or(0, Json::byte_len));
        let counts = Counts {
            runs: 1,
            failed: handled.outcome.as_ref().is_err_and(|error| self.event.is_failed_by(error)).into(),
            cpu_micros: self.cpu.as_micros() as u64,
            requests: handled.effects.iter().filter(|it| matches!(it, Effect::Request(_))).count() as u64,
            bytes_written: sizes.sum::<usize>() as u64,
            ..Counts::default()
        };
        (self.event.source != Source::Timers).then_some(counts)
    }
}
