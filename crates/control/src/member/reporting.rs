//! Reporting: a beat to this node's relay or to the controller, with all that has gathered since the last.
//!
//! Reports are soft state. A newer one replaces one that waits, and a lost one is not sent again, so an overload
//! leaves no backlog behind.

use std::collections::{BTreeMap, BTreeSet};

use rand::Rng;
use tidewell_model::version::SIXTH;
use tidewell_model::{Millis, NodeId, ShardId, mark};

use super::Member;
use crate::pace::{BEAT, report_interval};
use crate::protocol::{Activity, Appetite, NodeReport, Remarks, ShardReport, Stamp, Tidings, ToMember};
use crate::tree;

/// Waits for an answer double this many times.
const MAX_DOUBLINGS: u32 = 3;
const TRIES_AT_A_CONTROLLER: u32 = 2;
const TRIES_AT_A_RELAY: u32 = 3;
/// After this many beats without an answer, the control group may be on nodes that the map lacks.
const BEATS_BEFORE_SEEDS: u32 = 6;
const PING_SHUNNED_EVERY: Millis = 10_000;

/// What of a group the controller should hear without waiting for the next report.
type Gist = (ShardId, u64, u64, usize, usize);

fn gist(report: &ShardReport) -> Gist {
    let route = &report.route;
    (route.shard, route.generation, route.term, report.caught_up.len(), report.lost.len())
}

#[derive(Debug, Default)]
pub(super) struct Uplink {
    /// `None` while it reports to the controller itself.
    relay: Option<NodeId>,
    /// Relays that fell silent, until they are heard again.
    pub shunned: BTreeSet<NodeId>,
    ping_shunned_at: Millis,
    /// Beats since the relay or the controller was chosen, or last answered.
    tries: u32,
    /// Beats since the controller last answered, or a relay that hears it.
    unanswered: u32,
    beat_at: Millis,
    /// From then on, a change in the led groups is reported at once.
    early_at: Millis,
    report_at: Millis,
    reported: Vec<Gist>,
    was_overloaded: bool,
    beats: u64,
    pub reports: BTreeMap<NodeId, NodeReport>,
    pub silent: BTreeMap<NodeId, Option<Stamp>>,
    pub pinged_by: BTreeSet<NodeId>,
}

impl Member {
    pub(super) fn has_lost_the_controller(&self) -> bool {
        self.uplink.unanswered >= BEATS_BEFORE_SEEDS
    }

    /// Sooner than that, and more than a redirect explains.
    pub(super) fn misses_the_controller(&self) -> bool {
        self.uplink.unanswered > TRIES_AT_A_CONTROLLER
    }

    /// The last one may be on its way still.
    pub(super) fn is_beat_unanswered(&self) -> bool {
        self.uplink.unanswered.max(self.uplink.tries) > 1
    }

    /// How long a first answer may take.
    pub(super) fn patience(&self) -> Millis {
        if self.is_small() { BEAT / 4 } else { BEAT }
    }

    pub(super) fn report_if_due(&mut self, now: Millis, activity: impl FnOnce() -> Activity) {
        let may_be_early = now >= self.uplink.early_at && self.uplink.tries + self.uplink.unanswered == 0;
        if now < self.uplink.beat_at && !may_be_early && self.uplink.pinged_by.is_empty() {
            return;
        }
        let activity = activity();
        for witness in std::mem::take(&mut self.uplink.pinged_by) {
            let (stamp, map_version) = (self.next_stamp(), self.atlas.version());
            let reports = vec![self.own_report(stamp, activity.clone())];
            let tidings = Tidings { map_version, map_digest: None, reports, silent: Vec::new() };
            self.send(witness, tidings.for_member(stamp, self.uplink.relay == Some(witness)));
        }
        self.uplink.early_at = now + self.patience();
        let gists = Vec::from_iter(activity.led.iter().filter(|led| self.is_urgent(led)).map(gist));
        let is_overloaded = activity.appetite() == Appetite::Overloaded;
        let is_urgent = gists.iter().any(|gist| !self.uplink.reported.contains(gist))
            || is_overloaded != self.uplink.was_overloaded;
        if now >= self.uplink.beat_at || may_be_early && is_urgent {
            (self.uplink.reported, self.uplink.was_overloaded) = (gists, is_overloaded);
            self.beat(now, activity, is_urgent);
        }
    }

    /// The steps of an order are not, but a new member waits for the map to name it.
    fn is_urgent(&self, led: &ShardReport) -> bool {
        !led.has_order || led.learners.iter().any(|node| !self.atlas.members(led.route.shard).contains(node))
    }

    fn beat(&mut self, now: Millis, activity: Activity, is_urgent: bool) {
        let was_unanswered = self.uplink.tries > 0;
        let has_moved = self.choose_relay(now);
        if self.controller.is_none()
            || self.uplink.relay.is_none() && self.uplink.tries >= TRIES_AT_A_CONTROLLER
        {
            (self.controller, self.uplink.tries) = (self.next_controller(), 0);
        }
        let (stamp, relay) = (self.next_stamp(), self.uplink.relay);
        if is_urgent || was_unanswered || has_moved || relay.is_none() || now >= self.uplink.report_at {
            self.uplink.report_at = now + self.jittered(report_interval(self.atlas.node_count()) - BEAT);
            self.uplink.reports.insert(self.info.id(), self.own_report(stamp, activity));
        }
        let doublings = if relay.is_some() { self.uplink.tries } else { self.uplink.unanswered };
        let wait = self.patience() << doublings.min(MAX_DOUBLINGS);
        self.uplink.beat_at = now + self.rng.random_range(wait..=wait * 3 / 2);
        self.uplink.tries += 1;
        let tidings = Tidings {
            map_version: self.atlas.version(),
            map_digest: self.digest_to_check(),
            reports: std::mem::take(&mut self.uplink.reports).into_values().collect(),
            silent: std::mem::take(&mut self.uplink.silent).into_iter().collect(),
        };
        if let Some(relay) = relay {
            self.send(relay, tidings.for_member(stamp, true));
        } else if let Some(controller) = self.controller {
            self.uplink.unanswered = self.uplink.unanswered.saturating_add(1);
            #[cfg(feature = "next")]
            if self.atlas.cluster_version() >= crate::VERSIONS.newest {
                return self
                    .send(controller, crate::protocol::ToController::TimedBeat { uptime: now, tidings });
            }
            self.send(controller, tidings.for_controller());
        }
    }

    /// Says whether it has changed.
    fn choose_relay(&mut self, now: Millis) -> bool {
        if let Some(relay) = self.uplink.relay.filter(|_| self.uplink.tries >= TRIES_AT_A_RELAY) {
            mark!("a relay is silent, and is passed over");
            tracing::info!(?relay, "passing over a silent relay");
            // The others may have stopped with it, so each counts as silent until it has answered a ping.
            let mut next = Some(relay);
            while let Some(relay) = next {
                self.uplink.shunned.insert(relay);
                next = tree::relay_for(&self.atlas, &self.info, |node| !self.uplink.shunned.contains(&node));
            }
            self.uplink.ping_shunned_at = now;
        }
        if now >= self.uplink.ping_shunned_at {
            self.uplink.ping_shunned_at = now + PING_SHUNNED_EVERY;
            self.uplink.shunned.retain(|&node| self.atlas.node(node).is_some());
            self.uplink.shunned.clone().into_iter().for_each(|node| self.send(node, ToMember::Ping));
        }
        let relay = tree::relay_for(&self.atlas, &self.info, |node| !self.uplink.shunned.contains(&node));
        let has_moved = std::mem::replace(&mut self.uplink.relay, relay) != relay;
        if has_moved {
            self.uplink.tries = 0;
        }
        has_moved
    }

    fn next_stamp(&mut self) -> Stamp {
        self.uplink.beats += 1;
        Stamp { boot: self.boot, beat: self.uplink.beats }
    }

    fn own_report(&self, stamp: Stamp, mut activity: Activity) -> NodeReport {
        activity.remarks = match self.atlas.cluster_version() >= SIXTH {
            true => Remarks { wall: self.fencing.wall, ..activity.remarks },
            false => Remarks::default(),
        };
        NodeReport {
            info: self.info.clone(),
            stamp,
            relays: Vec::new(),
            cluster: self.atlas.cluster(),
            is_first: self.current_version.is_none(),
            map_version: self.atlas.version(),
            build: crate::versions::own_build(),
            cluster_version: self.atlas.cluster_version(),
            activity,
        }
    }

    fn jittered(&mut self, time: Millis) -> Millis {
        self.rng.random_range(time * 3 / 4..=time)
    }

    /// `relay` has answered, or else the controller. A relay names no controller while it misses one itself.
    pub(super) fn answered(&mut self, now: Millis, relay: Option<NodeId>, controller: Option<NodeId>) {
        if relay != self.uplink.relay {
            return;
        }
        self.uplink.tries = 0;
        self.uplink.beat_at = now + self.jittered(BEAT);
        if controller.is_some() {
            (self.controller, self.uplink.unanswered) = (controller, 0);
            self.reset_greetings();
        } else {
            self.uplink.unanswered = self.uplink.unanswered.saturating_add(1);
        }
    }

    pub(super) fn redirected(&mut self, now: Millis, leader: Option<NodeId>) {
        self.controller = leader.or_else(|| self.next_controller());
        if self.uplink.relay.is_none() {
            self.uplink.tries = 0;
            let soon = leader.map(|_| now + self.rng.random_range(0..self.patience()));
            self.uplink.beat_at = self.uplink.beat_at.min(soon.unwrap_or(Millis::MAX));
        }
    }

    fn next_controller(&self) -> Option<NodeId> {
        let mut members = self.atlas.control().to_vec();
        // The group may have been given up, and have begun again here.
        let is_named_as_lost = |member: &NodeId| self.atlas.fenced_stores().any(|store| store == *member);
        if self.info.role.stores()
            && !members.contains(&self.info.id())
            && members.iter().all(is_named_as_lost)
        {
            members.push(self.info.id());
        }
        let next = members.iter().position(|&member| Some(member) == self.controller).map_or(0, |at| at + 1);
        members.iter().cycle().nth(next).copied()
    }
}
