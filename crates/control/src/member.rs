//! A node's side of membership: finding or founding the cluster, reporting, and keeping the map.
//!
//! A store that finds itself among its seeds, with no saved map, founds a cluster only once every
//! seed has said that it knows of none. So a founder whose disk was lost joins the cluster that the
//! others still know, and never starts a second one.

use std::collections::BTreeMap;
use std::sync::Arc;

use tidewell_model::cluster::{ClusterMap, ClusterStatus, NodeInfo, Role};
use tidewell_model::{Message, Millis, NodeId};

use crate::atlas::{Atlas, Delta};
use crate::genesis;
use crate::protocol::{Activity, ToController, ToMember};

/// How long an unanswered greeting or report waits to be sent again, at first and at most.
const RETRY_MIN: Millis = 100;
const RETRY_MAX: Millis = 3_000;

#[derive(Debug)]
pub enum MemberAction {
    Send(NodeId, Message),
    /// The map changed. A store saves the atlas before it acts on the map.
    Map,
    Status {
        question: u64,
        status: ClusterStatus,
    },
    /// This node must stop, for the given reason.
    Stop(String),
}

#[derive(Debug)]
pub struct Member {
    info: NodeInfo,
    atlas: Atlas,
    seed_addresses: usize,
    /// The node at each seed address that has been reached.
    seeds: BTreeMap<usize, NodeId>,
    seeds_without_map: BTreeMap<NodeId, NodeInfo>,
    controller: Option<NodeId>,
    /// Greetings or reports sent since the last answer.
    unanswered: u32,
    send_at: Millis,
    actions: Vec<MemberAction>,
}

impl Member {
    pub fn new(info: NodeInfo, seed_addresses: usize, saved: Atlas) -> Self {
        let actions = if saved.version() > 0 { vec![MemberAction::Map] } else { Vec::new() };
        Self {
            info,
            atlas: saved,
            seed_addresses,
            seeds: BTreeMap::new(),
            seeds_without_map: BTreeMap::new(),
            controller: None,
            unanswered: 0,
            send_at: 0,
            actions,
        }
    }

    pub fn atlas(&self) -> &Atlas {
        &self.atlas
    }

    pub fn map(&self) -> &Arc<ClusterMap> {
        self.atlas.map()
    }

    pub fn take_actions(&mut self) -> Vec<MemberAction> {
        std::mem::take(&mut self.actions)
    }

    /// Tells which node listens at one of the seed addresses. It may be this one.
    pub fn seed_found(&mut self, address_index: usize, node: NodeId) {
        self.seeds.insert(address_index, node);
        if self.atlas.version() == 0 {
            self.send(node, ToMember::Hello);
            self.found_if_all_are_new();
        }
    }

    /// Asks the controller for the cluster's status. The question may be lost: ask again.
    pub fn ask_status(&mut self, question: u64) {
        if let Some(controller) = self.controller {
            self.send(controller, ToController::AskStatus { question });
        }
    }

    pub fn tick(&mut self, now: Millis, activity: impl FnOnce() -> Activity) {
        if now < self.send_at {
            return;
        }
        self.send_at = now + RETRY_MAX.min(RETRY_MIN << (self.unanswered / 3).min(8));
        if self.atlas.version() == 0 {
            self.greet_seeds();
        } else {
            if self.controller.is_none() || self.unanswered % 3 == 2 {
                self.try_another_controller();
            }
            self.report(activity());
        }
        self.unanswered = self.unanswered.saturating_add(1);
    }

    pub fn receive(&mut self, now: Millis, from: NodeId, bytes: &[u8]) {
        let Ok(message) = postcard::from_bytes(bytes) else { return };
        match message {
            ToMember::Hello => {
                let map = (self.atlas.version() > 0).then(|| self.atlas.since(0));
                self.send(from, ToMember::Welcome { info: self.info.clone(), map });
            }
            ToMember::Welcome { map: Some(map), .. } => self.learn(map),
            ToMember::Welcome { info, map: None } => {
                self.seeds_without_map.insert(from, info);
                self.found_if_all_are_new();
            }
            ToMember::Heard { news, report_after } => {
                self.controller = Some(from);
                self.unanswered = 0;
                self.send_at = now + report_after;
                news.into_iter().for_each(|news| self.learn(news));
            }
            ToMember::Denied(reason) => self.actions.push(MemberAction::Stop(reason)),
            ToMember::AskInstead(leader) => {
                if self.controller == Some(from) {
                    match leader {
                        Some(leader) => self.controller = Some(leader),
                        None => self.try_another_controller(),
                    }
                }
            }
            ToMember::Status { question, status } => {
                self.actions.push(MemberAction::Status { question, status })
            }
        }
    }

    fn greet_seeds(&mut self) {
        for seed in self.seeds.values().copied().collect::<Vec<_>>() {
            self.send(seed, ToMember::Hello);
        }
    }

    fn report(&mut self, activity: Activity) {
        let Some(controller) = self.controller else { return };
        let (info, map_version) = (self.info.clone(), self.atlas.version());
        self.send(controller, ToController::Report { info, map_version, activity });
    }

    fn try_another_controller(&mut self) {
        let members = &self.atlas.map().control;
        let next = members.iter().position(|&member| Some(member) == self.controller).map_or(0, |at| at + 1);
        self.controller = members.iter().cycle().nth(next).copied();
        // The control group may have moved to nodes that this map does not know.
        if self.unanswered % 24 == 23 {
            self.greet_seeds();
        }
    }

    fn found_if_all_are_new(&mut self) {
        let me = self.info.id();
        let may_found = self.atlas.version() == 0
            && self.info.role == Role::Store
            && self.seeds.len() == self.seed_addresses
            && self.seeds.values().any(|&seed| seed == me);
        let info_of =
            |seed: &NodeId| if *seed == me { Some(&self.info) } else { self.seeds_without_map.get(seed) };
        let Some(seeds) = self.seeds.values().map(info_of).collect::<Option<Vec<_>>>() else { return };
        if may_found {
            let founders: Vec<_> =
                seeds.into_iter().filter(|seed| seed.role == Role::Store).cloned().collect();
            self.learn(genesis::lay_out(&founders).since(0));
        }
    }

    fn learn(&mut self, news: Delta) {
        let had_map = self.atlas.version() > 0;
        if self.atlas.apply(news) {
            self.actions.push(MemberAction::Map);
            if !had_map {
                (self.unanswered, self.send_at) = (0, 0);
            }
        }
    }

    fn send(&mut self, to: NodeId, message: impl Into<Message>) {
        self.actions.push(MemberAction::Send(to, message.into()));
    }
}
