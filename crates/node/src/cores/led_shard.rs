//! One lane's part of a shard that this node leads: its rules, on top of what they have written ahead of the log.

use std::sync::Arc;

use tidewell_model::budget::Budget;
use tidewell_model::load::Versioned;
use tidewell_model::near::{IfQuick, Standpoint};
use tidewell_model::request::Request;
use tidewell_model::routing::Route;
use tidewell_model::settings::Settings;
use tidewell_model::storage::View;
use tidewell_model::time::TICK;
use tidewell_model::version::Version;
use tidewell_model::{DocId, Millis, Name, Now};
use tidewell_replica::{Claim, Draft, FULL_ENTRY_BYTES, Packer, Pending};
use tidewell_store::{Action, Admission, Context, Executors, Layers, Output, Shard};

use super::backlog_of_writes::BacklogOfWrites;
use super::delegation::{Layer, Proposal, Session};
use super::disk_waits::is_in_memory;

/// With this many layers in flight, further writes gather in one, since a read may have to look into each.
const MAX_LAYERS_IN_FLIGHT: usize = 8;
/// Back-pressure sets in above this many held actions.
const MAX_HELD: usize = 1 << 14;
/// A layer starts with room for so many at most.
const USUAL_HELD: usize = 16;

/// What all of a lane's shards work with.
pub(super) struct Surroundings<S> {
    pub lane: usize,
    /// `None` until the Raft thread has had news.
    pub applied: Option<Arc<S>>,
    pub executors: Executors,
    pub admission: Admission,
    pub now: Now,
    /// Back-pressure sets in above this much that one shard has written here and not applied.
    pub pending_bytes: usize,
    pub budget: Budget,
    pub packer: Packer,
    pub proposals: Vec<Proposal>,
}

pub(super) struct LedShard {
    pub session: Session,
    pub rules: Shard,
    pub route: Route,
    pub out: Output,
    pub pending: Pending,
    /// As the Raft thread last said.
    pub is_group_congested: bool,
    pub outruns_a_copy: bool,
    /// The Raft thread waits to hear that no attempt at a request is under way.
    pub is_winding_down: bool,
    layers: Layers,
    backlog: BacklogOfWrites,
    /// Since when something has been written, if it has not been sealed.
    written_at: Option<Millis>,
    /// What those writes assume about the time.
    claim: Option<Claim>,
}

impl LedShard {
    pub fn new(session: Session, rules: Shard, route: Route, budget: &Budget) -> Self {
        let (out, pending) = Default::default();
        Self {
            backlog: BacklogOfWrites::new(budget, route.range.first),
            session,
            rules,
            route,
            out,
            pending,
            is_group_congested: false,
            outruns_a_copy: false,
            is_winding_down: false,
            layers: Layers { open: 1, committed: 0 },
            written_at: None,
            claim: None,
        }
    }

    pub fn run<S: View>(
        &mut self,
        around: &mut Surroundings<S>,
        step: impl FnOnce(&mut Shard, &mut Context),
    ) {
        self.write(around, step);
        if self.pending.open_bytes() >= FULL_ENTRY_BYTES {
            self.propose(around, false);
        }
    }

    pub fn raise_version<S: View>(&mut self, around: &mut Surroundings<S>, version: Version) {
        if version > self.rules.version() {
            self.run(around, |rules, context| rules.raise_version(context, version));
        }
    }

    pub fn take_settings<S: View>(&mut self, around: &mut Surroundings<S>, settings: &Arc<Settings>) {
        self.run(around, |rules, context| rules.take_settings(context, settings));
    }

    pub fn close_edits<S: View>(&mut self, around: &mut Surroundings<S>) {
        if self.rules.has_open_edits() {
            self.write(around, Shard::close_edits);
        }
    }

    fn write<S: View>(&mut self, around: &mut Surroundings<S>, step: impl FnOnce(&mut Shard, &mut Context)) {
        let applied = around.applied.as_deref().expect("a session begins with news");
        let (group, range) = (self.session.group, self.route.range);
        let txn = &mut Draft { group, range, applied, pending: &mut self.pending };
        let (now, executors, admission) = (around.now, &around.executors, &mut around.admission);
        step(
            &mut self.rules,
            &mut Context {
                now,
                txn,
                executors,
                admission,
                route: &self.route,
                layers: self.layers,
                out: &mut self.out,
            },
        );
        self.backlog.count(self.pending.bytes(), now.mono);
        let needs_referees = std::mem::take(&mut self.out.needs_referees);
        if self.pending.open_bytes() > 0 || self.rules.has_open_edits() {
            if let Some(stamp) = now.stamp() {
                let origin = stamp as i64 - now.moment.ms as i64;
                self.claim = Some(Claim::new(origin, needs_referees).and(self.claim));
            }
            self.written_at.get_or_insert(now.mono);
        }
    }

    pub fn load_at_once<S: View>(
        &mut self,
        applied: &S,
        at: Standpoint<'_>,
        id: &DocId,
    ) -> Option<Option<Versioned>> {
        let (group, range) = (self.session.group, self.route.range);
        self.rules.load_at_once(&Draft { group, range, applied, pending: &mut self.pending }, at, id)
    }

    pub fn has_rows_for<S: View>(
        &mut self,
        applied: &S,
        if_quick: &IfQuick,
        space: &Name,
        request: &Request,
    ) -> bool {
        let (group, range) = (self.session.group, self.route.range);
        let view = &Draft { group, range, applied, pending: &mut self.pending };
        is_in_memory(view, if_quick, |view| self.rules.try_first_reads(view, space, request))
    }

    /// Whether the next tick is to take a proposal. Writes that nobody waits for go with the next that somebody does,
    /// such as an acceptance with its wave, but not much later.
    pub fn wants_tick(&self, now: Millis) -> bool {
        let has_lingered = self.written_at.is_some_and(|at| now >= at + TICK.as_millis() as Millis);
        (!self.out.held.is_empty() || self.rules.has_fresh_effects() || has_lingered)
            && self.pending.sealed_count() < MAX_LAYERS_IN_FLIGHT
    }

    pub fn has_unsealed(&self) -> bool {
        self.written_at.is_some() || !self.out.held.is_empty()
    }

    pub fn propose<S: View>(&mut self, around: &mut Surroundings<S>, is_last: bool) {
        self.close_edits(around);
        let number = self.layers.open;
        self.layers.open += 1;
        self.written_at = None;
        let rows = match self.route.replicas.len() {
            ..=1 => self.pending.seal(number),
            _ => self.pending.seal_and_pack(number, &mut around.packer),
        };
        let next = Vec::with_capacity((2 * self.out.held.len()).min(USUAL_HELD));
        let mut held = std::mem::replace(&mut self.out.held, next);
        held.extend((self.out.notes.count > 0).then(|| Action::Keep(self.out.notes.take())));
        let is_awaited = self.pending.sealed_count() >= MAX_LAYERS_IN_FLIGHT / 2
            || !around.admission.is_empty()
            || self.pending.bytes() >= around.pending_bytes / 2
            || self.backlog.is_heavy();
        let layer = Layer { session: self.session, lane: around.lane, number, is_awaited };
        let (claim, sealed_at) = (self.claim.take(), around.now.mono);
        let terms = self.rules.change_log_terms();
        around.proposals.push(Proposal { rows, terms, claim, held, layer, is_last, sealed_at });
    }

    pub fn on_applied(&mut self, layer: u64, now: Millis) {
        assert_eq!(layer, self.layers.committed + 1, "layers commit in order");
        self.layers.committed = layer;
        self.pending.drop_applied(layer);
        self.backlog.count(self.pending.bytes(), now);
    }

    pub fn is_congested(&self, pending_bytes: usize) -> bool {
        self.is_group_congested
            || self.pending.bytes() >= pending_bytes
            || self.out.held.len() >= MAX_HELD
            || !self.backlog.has_room()
    }

    /// Between rounds.
    pub fn check_invariants<S: View>(&mut self, applied: &S) {
        let Layers { open, committed } = self.layers;
        assert!(
            committed + (self.pending.sealed_count() as u64) < open,
            "only uncommitted layers are pending"
        );
        assert!(self.pending.open_bytes() == 0 || self.written_at.is_some(), "every write awaits a tick");
        let (group, range) = (self.session.group, self.route.range);
        self.rules.check_invariants(&Draft { group, range, applied, pending: &mut self.pending });
    }
}
