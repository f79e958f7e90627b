//! Sends cold handlers away to other threads while further programs wait, so that a cold space uses all cores. See `journal/scouts.md`.
//!
//! To its job, a scout is one load. To the cache, its errand is the load of a range, since nobody knows beforehand
//! which documents it brings. So every change gets a cell meanwhile, and what comes back fills only unknown ones.

use tidewell_model::budget::Kind;
use tidewell_model::near::Standpoint;
use tidewell_model::{HashMap, mark};

use super::Scheduler;
use super::job::{QUICK_LOADS, Task, Wait};
use crate::cache::JobId;
use crate::context::Context;
use crate::errands::scouts::{DoneScoutErrand, Edition, Findings, Scout, ScoutErrand};
use crate::errands::short_runs::MOST_ROWS;
use crate::loader::{Waiter, Want};
use crate::view::View;

const SCOUTS_IN_AN_ERRAND: usize = 8;

impl Scheduler {
    /// For a run that lacks these. False if it must wait for them as usual.
    pub fn send_scout(&mut self, view: &mut View, cx: &mut Context, id: JobId, lacks: &[Want]) -> bool {
        let misses = usize::from(self[id].quick_misses) + lacks.len();
        let is_cold = misses >= cx.config.misses_for_scouts || self.scouts.is_cold;
        // Several readers share a long list.
        if !is_cold
            || lacks.len() > MOST_ROWS / 4
            || !self.scouts.may_take(&self[id], self.has_writers_in_line(), cx)
        {
            return false;
        }
        let Some(scout) = self.scout_for(view, id, lacks) else { return false };
        let scouts = &mut *self.scouts;
        if scouts.boarding.is_none() {
            let at = Standpoint { space: &view.lease().name, epoch: view.lease().epoch, seq: view.seq() };
            let snapshot = view.lease().near.as_ref().and_then(|leader| leader.snapshot(at));
            scouts.boarding =
                snapshot.map(|snapshot| ScoutErrand { seq: at.seq, snapshot, scouts: Vec::new() });
            scouts.boarding.iter().for_each(|errand| view.cache_mut().begin_range_load(errand.seq));
        }
        scouts.is_cold = scouts.boarding.is_some();
        let Some(errand) = &mut scouts.boarding else { return false };
        errand.scouts.push(scout);
        if errand.scouts.len() == SCOUTS_IN_AN_ERRAND {
            scouts.leave(view, cx);
        }
        self.spoil(view, id);
        let job = &mut self[id];
        (job.wait, job.has_waited, job.was_scouted) =
            (Wait::Loads { wants: Vec::new(), left: 1 }, true, true);
        true
    }

    /// `None` if the run has already asked for more than plain documents.
    fn scout_for(&self, view: &View, id: JobId, lacks: &[Want]) -> Option<Scout> {
        let job = &self[id];
        let Task::Handle(event) = &job.task else { return None };
        if !job.needs.is_empty() || !lacks.iter().all(|want| matches!(want, Want::Doc(_))) {
            return None;
        }
        let mut known = HashMap::default();
        for edge in &job.attempt.reads {
            let cell = edge.cell().map(|ix| &view.cache()[ix]).filter(|cell| !cell.id.is_derived())?;
            if let Some(value) = cell.visible() {
                known.insert(cell.id.clone(), value.clone().transpose().ok()?);
            }
        }
        let program = view.program(&event.program)?;
        let edition = Edition {
            code: job.code.clone()?,
            config: job.large_config().unwrap_or_else(|| program.config.clone()),
            bounds: program.bounds.clone(),
        };
        let waiter = Waiter { job: id, ticket: job.ticket };
        Some(Scout { waiter, event: event.clone(), seeding: job.seeding?, edition, known })
    }

    pub fn has_boarding_scouts(&self) -> bool {
        self.scouts.used().is_some_and(|it| it.boarding.is_some())
    }

    pub fn let_scouts_leave(&mut self, view: &View, cx: &mut Context) {
        self.scouts.if_used(|scouts| scouts.leave(view, cx));
    }

    pub fn on_scouts(&mut self, view: &mut View, cx: &mut Context, done: DoneScoutErrand) {
        let (count, mut misses) = (done.findings.len(), 0);
        for Findings { waiter, loaded, run } in done.findings {
            cx.stats.loads += loaded.len() as u64;
            for (id, found) in loaded {
                let ix = view.cache_mut().intern(&id);
                misses += usize::from(view.cache()[ix].stored().is_none());
                view.cache_mut().fill_with(ix, found);
            }
            if self.claim(waiter).is_some() {
                if run.is_none() {
                    mark!("a scout gives up");
                }
                let run = run.filter(|run| self.may_keep(view, cx, waiter.job, Kind::Runs, run.bytes));
                let job = &mut self[waiter.job];
                (job.scouted_run, job.quick_loads) = (run, QUICK_LOADS);
            }
            self.on_load_settled(cx.now, waiter, 0);
        }
        view.cache_mut().end_range_load(done.seq);
        self.scouts.errands_away -= 1;
        self.scouts.is_cold = 2 * misses >= count * cx.config.misses_for_scouts;
    }
}
