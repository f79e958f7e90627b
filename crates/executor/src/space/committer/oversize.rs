//! What is too much for one commit.
//!
//! Only the store knows what a write's `onChange` events weigh, since they hold the value that it replaces.
//! It refuses such a wave whole, and the next is smaller, until one run is left. That fails.
//!
//! A derived value is judged as it is computed, by its own size and its triggers, so no one sees one that is too large.
//! So its triggers are like an input: a deploy that may change the judgement makes it dirty.

use std::collections::BTreeSet;
use std::sync::Arc;

use tidewell_model::wave::{DerivedUpdate, DerivedValue, IdRange, Verdict, Wave};
use tidewell_model::{DocId, EventError, EventErrorCode, Seq, Text, limits, mark};

use crate::cache::span::Span;
use crate::cache::{CellIx, Edge};
use crate::context::Context;
use crate::space::{Cause, Committer, Space};

/// A prefix that no derived value has, and that each deploy disturbs. As an input it is stored with a value that is too
/// large, so that a later holder tries the value again too.
const TRIGGERS: &str = "@/triggers";

#[derive(Default)]
pub struct Oversize {
    /// How many derived values a wave may change. It grows back with each commit.
    fewer_values: Option<usize>,
    /// The same for all its updates and logs of derived values.
    fewer_items: Option<usize>,
    /// The number of the last wave that had too many runs, and how many the one after it may have.
    next_runs: Option<(u64, usize)>,
    /// The last deploy that may have made a value too large.
    outgrown_at: Seq,
}

impl Oversize {
    pub fn on_committed(&mut self) {
        for fewer in [&mut self.fewer_values, &mut self.fewer_items] {
            *fewer = fewer.and_then(|count| count.checked_add(count / 8 + 1));
        }
    }
}

fn too_many_triggers(what: &str) -> Box<EventError> {
    let limit = limits::TRIGGER_BYTES >> 20;
    let message = format!("the onChange events of this {what} would exceed the limit of {limit} MiB");
    Box::new(EventError::new(EventErrorCode::LimitExceeded, message))
}

impl Committer {
    /// How many values, and how many items in all. A wave without runs has room for one at least.
    pub fn room_for_derived(&self) -> (usize, usize) {
        let room =
            |fewer: Option<usize>| fewer.unwrap_or(usize::MAX).max(self.journal.open.is_empty().into());
        (room(self.oversize.fewer_values), room(self.oversize.fewer_items))
    }
}

impl Space {
    /// The wave's runs and values are back among the unsent.
    pub(super) fn send_less(&mut self, cx: &mut Context, wave: &Wave, verdict: Verdict) {
        match verdict {
            Verdict::TooLarge => {
                mark!("a wave is too large");
                let half = (wave.handled.len() / 2).max(1);
                self.committer.oversize.next_runs = Some((wave.number, half));
                self.keep_first_runs(cx, half);
                if let [only] = &wave.handled[..] {
                    mark!("a run fires too many triggers");
                    self.fail_only_run(cx, only.seq, too_many_triggers("run"));
                }
            }
            Verdict::TooManyValues { fitting } => {
                let fitting = wave.derived.iter().take(fitting as usize);
                self.committer.oversize.fewer_values =
                    Some(fitting.filter_map(DerivedUpdate::written).count());
            }
            Verdict::TooMuchDerived => self.committer.oversize.fewer_items = Some(wave.derived_items() / 2),
            _ => {}
        }
        if wave.seen < self.committer.oversize.outgrown_at {
            self.keep_first_runs(cx, 0);
        }
    }

    /// A run that was under way at a refusal must not make the next wave as large again.
    pub(in crate::space) fn withdraw_latecomer(&mut self, cx: &mut Context) {
        if let Some((refused, most)) = self.committer.oversize.next_runs
            && refused == self.committer.waves.last_number
            && self.committer.journal.open.len() > most
        {
            mark!("a run ends between a wave that was too large and the next");
            self.keep_first_runs(cx, most);
        }
    }

    /// The value, or the error that stands for it, which also depends on the space's triggers.
    pub(in crate::space) fn judge(
        &mut self,
        cx: &Context,
        ix: CellIx,
        value: DerivedValue,
        inputs: &mut Vec<Edge>,
    ) -> DerivedValue {
        let (id, length) = (&self.view.cache[ix].id, value.as_ref().map_err(Box::clone)?.byte_len());
        if self.is_too_large(cx, id, length) {
            inputs.push(Edge::Range(Arc::new(IdRange::under(TRIGGERS))));
            return Err(too_many_triggers("value"));
        }
        if let Some(node) = self.view.cache.node(ix) {
            node.longest = node.longest.max(length as u32);
        }
        value
    }

    fn is_too_large(&self, cx: &Context, id: &DocId, length: usize) -> bool {
        self.graph.followers().audience(id).weight_of_value(&self.name, id, length) > cx.config.trigger_bytes
    }

    /// Triggers may have gone.
    pub(in crate::space) fn retry_large_values(&mut self) {
        self.disturb(&DocId::new(TRIGGERS).expect("it is an id"), Cause::Client);
    }

    /// Makes dirty the values that may be too large for new triggers on these prefixes. True if there are any.
    pub(in crate::space) fn doubt_values_under(&mut self, cx: &Context, prefixes: BTreeSet<Text>) -> bool {
        let mut has_doubts = false;
        for prefix in prefixes {
            let members = self.graph.members().range::<str, _>(Span::of(&IdRange::under(prefix)).bounds());
            for ix in Vec::from_iter(members.map(|(_, ix)| *ix)) {
                let cell = &self.view.cache[ix];
                let longest = cell.node.as_ref().map_or(0, |node| node.longest as usize);
                if longest > 0 && self.is_too_large(cx, &cell.id, longest) {
                    self.view.cache.node(ix).into_iter().for_each(|node| node.longest = 0);
                    self.make_dirty(ix);
                    has_doubts = true;
                }
            }
        }
        has_doubts
    }

    /// The deploy at `seq` has added triggers on these prefixes.
    pub(in crate::space) fn judge_again(&mut self, cx: &mut Context, prefixes: BTreeSet<Text>, seq: Seq) {
        if !self.doubt_values_under(cx, prefixes) {
            return;
        }
        // Any run may have read it, or made it for itself. Those in flight follow when their wave is refused.
        for job in self.scheduler.jobs_where(|job| job.attempt.overlay.is_some()) {
            self.lose(job, Cause::Client);
        }
        self.withdraw_queries(None);
        self.keep_first_runs(cx, 0);
        self.committer.oversize.outgrown_at = seq;
    }
}
