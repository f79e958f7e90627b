//! Getting ready for an event while its acceptance is still being replicated.
//!
//! The handler is run and its work thrown away, only to learn what it lacks. So the loads, and compiling its
//! code, happen beside that commit instead of after it.
//!
//! A notice may also bring the lease. Such a space only loads until the feed brings that very event, straight
//! after the seq that it opened at. Any other news of the space may have writes before it that left no
//! change rows, and the epoch may even have gone to another executor, so the space is then dropped.

use std::sync::Arc;

use tidewell_model::event::Event;
use tidewell_model::feed::{Feed, FeedItem, Notice};
use tidewell_model::run::{Entry, RunSpec, Runner, Step};
use tidewell_model::{Millis, Name, Seq, mark};

use super::job::{Losses, Task};
use crate::cache::JobId;
use crate::context::Context;
use crate::engine::Engine;
use crate::loader::{Priority, Want};
use crate::space::Space;

/// Each try gets one round trip further.
const TRIES: u32 = 8;
/// How long a space waits for the feed to confirm its lease.
const PATIENCE: Millis = 1_000;
/// A run that outlasts the commit only holds up the real one, so the space then does without for this long.
const REST: Millis = 10_000;

#[derive(Default)]
pub struct Rehearsal {
    expected: Option<Expected>,
    /// Set while the lease is known only from a notice.
    pub confirm_by: Option<Millis>,
    rests_until: Millis,
}

struct Expected {
    event: Arc<Event>,
    after: Seq,
    tries_left: u32,
}

impl Rehearsal {
    pub fn is_lease_unconfirmed(&self) -> bool {
        self.confirm_by.is_some()
    }

    pub fn program(&self) -> Option<Name> {
        self.expected.as_ref().map(|expected| expected.event.program.clone())
    }
}

impl Space {
    /// `has_opened` if the notice is what opened the space.
    pub fn on_notice(&mut self, now: Millis, notice: Notice, has_opened: bool) {
        if self.rehearsal.is_lease_unconfirmed() {
            return;
        }
        let tries_left = if now >= self.rehearsal.rests_until { TRIES } else { 0 };
        self.rehearsal.expected =
            Some(Expected { event: notice.event.into(), after: notice.after, tries_left });
        self.rehearsal.confirm_by = has_opened.then_some(now + PATIENCE);
    }

    pub fn is_lease_unconfirmed(&self) -> bool {
        self.rehearsal.is_lease_unconfirmed()
    }

    /// True if the feed shows that the lease was granted just as its notice said.
    pub fn confirm_lease(&mut self, feed: &Feed) -> bool {
        let is_as_said = self.rehearsal.expected.as_ref().is_some_and(|expected| {
            (feed.epoch, feed.after) == (self.epoch, expected.after)
                && matches!(feed.items.first(), Some(FeedItem::Event(event)) if *event == *expected.event)
        });
        self.rehearsal.confirm_by.take_if(|_| is_as_said).is_some()
    }

    pub(super) fn rehearse_if_due<R: Runner>(&mut self, cx: &mut Context, engine: &mut Engine<R>) {
        let is_unconfirmed = self.rehearsal.is_lease_unconfirmed();
        self.rehearsal.expected.take_if(|expected| self.seq > expected.after && !is_unconfirmed);
        let Some(expected) = &mut self.rehearsal.expected else { return };
        let is_free = self.opening.is_none() && self.jobs.is_empty() && self.loader.is_empty();
        if !is_free || self.seq != expected.after || expected.tries_left == 0 || !engine.runner.has_room() {
            return;
        }
        let (event, tries_left) = (expected.event.clone(), expected.tries_left - 1);
        // The job never waits, so nothing else comes to know of it.
        let id = self.spawn(Task::Handle(event.clone()), Losses::default(), true);
        self.ready_writers.pop_front();
        let wants = self.lacks_of(cx, engine, id, &event);
        if let Some(expected) = &mut self.rehearsal.expected {
            expected.tries_left = if wants.is_empty() { 0 } else { tries_left };
        }
        if !wants.is_empty() {
            mark!("a rehearsal starts a load");
            wants.into_iter().for_each(|want| self.load(want, Priority::Blocking(id), None));
            self.read_ahead_for_handler(id, &event.program);
        }
        self.remove_job(id);
    }

    fn lacks_of<R: Runner>(
        &mut self,
        cx: &mut Context,
        engine: &mut Engine<R>,
        id: JobId,
        event: &Event,
    ) -> Vec<Want> {
        let Some(program) = self.programs.get(&event.program) else { return Vec::new() };
        let (hash, config, space) = (program.code, program.config.clone(), self.name.clone());
        let Some(code) = cx.code(&engine.runner, &hash) else { return vec![Want::Code(hash)] };
        let entry = Entry::Handler(event);
        let spec = RunSpec { space: &space, program: &event.program, config: &config, code: &code, entry };
        let mut view = self.view(id);
        let step = engine.runner.start(spec, &mut view);
        let loads = view.lacks.loads;
        if matches!(step, Step::Preempted(_)) {
            self.rehearsal.rests_until = cx.now + REST;
        }
        loads
    }
}
