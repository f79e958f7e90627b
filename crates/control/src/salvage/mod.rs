//! The operator's remedy for groups that have lost their majority. It needs no control group: the node
//! that was asked surveys all stores, and tells one survivor of each such group to take over.
//!
//! A group is taken over only if it has no leader and each of its members has either answered or been
//! named as lost. So no copy that still runs is left out, and the choice of survivor is the same each time.

mod resume;

use std::cmp::Reverse;
use std::collections::{BTreeMap, BTreeSet};

use tidewell_model::cluster::{Answer, CONTROL_GROUP, Stranded};
use tidewell_model::{ApiError, ErrorCode, Millis, Name, NodeId, ShardId};

pub(crate) use self::resume::awaiting;
pub use self::resume::name_the_awaited;
use crate::atlas::Atlas;
use crate::protocol::Holding;

/// How long stores have to answer.
const SURVEY_TIME: Millis = 2_000;

/// A survivor that is to take a group over.
pub(crate) struct Heir {
    pub store: NodeId,
    pub group: ShardId,
    pub generation: u64,
    pub survivors: Vec<NodeId>,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) enum Remedy {
    TakeOver,
    Resume,
}

#[derive(Debug)]
pub(crate) struct Salvage {
    /// The number of the latest question, which is the one to answer.
    pub number: u64,
    pub lost: BTreeSet<NodeId>,
    pub remedy: Remedy,
    /// Otherwise it only says what it would do.
    acts: bool,
    deadline: Millis,
    holdings: BTreeMap<NodeId, Vec<Holding>>,
}

impl Salvage {
    pub fn new(now: Millis, number: u64, lost: &[Name], remedy: Remedy, acts: bool) -> Self {
        let lost = lost.iter().map(NodeId::of).collect();
        Self { number, lost, remedy, acts, deadline: now + SURVEY_TIME, holdings: BTreeMap::new() }
    }

    pub fn is_same(&self, other: &Self) -> bool {
        (&self.lost, self.remedy, self.acts) == (&other.lost, other.remedy, other.acts)
    }

    /// The stores that have yet to answer. Lost ones are asked too, in case they are not.
    pub fn unheard<'a>(&'a self, atlas: &'a Atlas) -> impl Iterator<Item = NodeId> {
        let stores = atlas.nodes().filter(|(info, _)| info.role.stores()).map(|(info, _)| info.id());
        stores.filter(|store| !self.holdings.contains_key(store))
    }

    pub fn hear(&mut self, store: NodeId, holdings: Vec<Holding>) {
        self.holdings.insert(store, holdings);
    }

    pub fn is_over(&self, now: Millis) -> bool {
        now >= self.deadline
    }

    fn check_the_lost_are_silent(&self, atlas: &Atlas) -> Result<(), ApiError> {
        if let Some(running) = self.lost.iter().find(|node| self.holdings.contains_key(node)) {
            let running = names(atlas, &[*running]);
            let message =
                format!("{} is running, so it is not lost", running.first().map_or("a store", |it| it));
            return Err(ApiError::new(ErrorCode::BadRequest, message));
        }
        Ok(())
    }

    pub fn plan_take_over(&self, atlas: &Atlas, heirs: &mut Vec<Heir>) -> Result<Answer, ApiError> {
        self.check_the_lost_are_silent(atlas)?;
        let mut stranded = Vec::new();
        for (group, mut copies) in self.copies_by_group(atlas) {
            copies.sort_by_key(|(node, copy)| (Reverse(copy.route.generation), *node));
            let best = copies.first().map(|(_, copy)| &copy.route);
            let newest = best.into_iter().chain(atlas.route(group)).max_by_key(|route| route.generation);
            let members = newest.map_or(atlas.control(), |route| &route.replicas);
            let is_missing = |member: &NodeId| copies.iter().all(|(node, _)| node != member);
            // Copies from snapshots wait for ever to be shown the members that the map remembers.
            let mapped = if group == CONTROL_GROUP {
                Some(atlas.control_generation())
            } else {
                atlas.route(group).map(|it| it.generation)
            };
            let is_behind_map = best.map(|it| it.generation) < mapped;
            if copies.iter().any(|(_, copy)| copy.leads) || !(is_behind_map || members.iter().any(is_missing))
            {
                continue;
            }
            // A copy that has missed a split would claim spaces that another group serves.
            let is_usable = best.map(|it| it.range) == newest.map(|it| it.range);
            let survivors: Vec<_> = copies.iter().filter(|_| is_usable).map(|(node, _)| *node).collect();
            let is_silent = |node: &NodeId| !self.lost.contains(node) && !self.holdings.contains_key(node);
            let silent: Vec<_> =
                members.iter().copied().filter(|it| is_silent(it) && !atlas.is_retired(*it)).collect();
            stranded.push(Stranded {
                group,
                survivors: names(atlas, &survivors),
                silent: names(atlas, &silent),
            });
            if let Some(&store) = survivors.first().filter(|_| self.acts && silent.is_empty()) {
                heirs.push(Heir { store, group, generation: copies[0].1.route.generation, survivors });
            }
        }
        Ok(Answer::Stranded(stranded))
    }

    fn copies_by_group(&self, atlas: &Atlas) -> BTreeMap<ShardId, Vec<(NodeId, &Holding)>> {
        let mapped = atlas.routes().map(|route| route.shard).chain([CONTROL_GROUP]);
        let mut groups: BTreeMap<_, _> = mapped.map(|group| (group, Vec::new())).collect();
        for (&store, holdings) in &self.holdings {
            holdings.iter().for_each(|copy| groups.entry(copy.route.shard).or_default().push((store, copy)));
        }
        groups
    }
}

fn names(atlas: &Atlas, nodes: &[NodeId]) -> Vec<Name> {
    nodes.iter().filter_map(|&it| Some(atlas.node(it)?.name.clone())).collect()
}
