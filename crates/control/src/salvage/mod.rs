//! The operator's remedy for groups that have lost their majority. It needs no control group: the node
//! that was asked surveys all stores, and tells one survivor of each such group to take over.
//!
//! A group is taken over only if it has no leader with a majority left, and every store that any node knows of has answered or been named
//! as lost. A copy's own list of members would not do, since the group may have moved on without that copy.

mod advice;
mod give_up;
mod resume;
mod revision;
mod splits;

use std::cmp::Reverse;
use std::collections::{BTreeMap, BTreeSet};

use tidewell_model::cluster::{CONTROL_GROUP, NodeInfo, Stranded};
use tidewell_model::{ApiError, ErrorCode, Millis, Name, NodeId, ShardId};

pub use self::advice::name_the_awaited;
pub(crate) use self::advice::why_awaited;
pub(crate) use self::give_up::named_heir;
use self::splits::bequeath_part;
use crate::atlas::{Atlas, Entry};
use crate::census::Copies;
use crate::protocol::{Bequest, Holding};

/// How long stores have to answer.
const SURVEY_TIME: Millis = 2_000;
/// How long after its end a survey may be acted on. No other can begin and end in less.
const FRESH_FOR: Millis = SURVEY_TIME;

#[derive(Clone, Debug, PartialEq, Eq)]
pub(crate) enum Remedy {
    /// Only finds out which of the others would help, and says so in an error.
    Advise(ErrorCode),
    TakeOver,
    Resume,
    GiveUp(BTreeSet<ShardId>),
}

#[derive(Clone, Debug)]
pub(crate) struct Salvage {
    /// Of all questions that have joined it. One that got no answer would be repeated, and begin another survey.
    pub numbers: Vec<u64>,
    pub lost: BTreeSet<NodeId>,
    named: Vec<Name>,
    pub remedy: Remedy,
    /// Otherwise it only says what it would do.
    pub acts: bool,
    planned_from: Option<u64>,
    deadline: Millis,
    holdings: BTreeMap<NodeId, Vec<Holding>>,
    /// For an executor: the newest map among the stores.
    pub map: Atlas,
    /// The nodes whose maps it has seen.
    pub shown: BTreeSet<NodeId>,
    /// Stores that have called on this node, or that an executor knows. The stores' maps may lack them.
    pub hearsay: BTreeMap<NodeId, NodeInfo>,
    /// That of this node's map when it began.
    pub first_version: u64,
}

impl Salvage {
    pub fn new(now: Millis, number: u64, lost: &[Name], remedy: Remedy, acts: bool) -> Self {
        Self {
            numbers: vec![number],
            lost: lost.iter().map(NodeId::of).collect(),
            named: lost.to_vec(),
            remedy,
            acts,
            planned_from: None,
            deadline: now + SURVEY_TIME,
            holdings: BTreeMap::new(),
            map: Atlas::default(),
            shown: BTreeSet::new(),
            hearsay: BTreeMap::new(),
            first_version: 0,
        }
    }

    pub fn is_same(&self, other: &Self) -> bool {
        (&self.remedy, self.acts, self.planned_from) == (&other.remedy, other.acts, other.planned_from)
            && (self.advises() || self.lost == other.lost)
    }

    /// Whoever keeps asking for the status must not hold up a remedy.
    pub fn displaces(&self, other: &Self) -> bool {
        self.acts || other.advises() && !self.advises()
    }

    fn advises(&self) -> bool {
        matches!(self.remedy, Remedy::Advise(_))
    }

    /// For an executor: what it need not be shown again. The late answers to a dry run must do for the next survey too.
    pub fn known_version(&self) -> u64 {
        if self.acts { self.map.version() } else { 0 }
    }

    /// The stores that have yet to answer. Lost ones are asked too, in case they are not. So are the control
    /// group's again, since one that has just started cannot tell yet whom its roll call waits for.
    pub fn to_ask<'a>(&'a self, atlas: &'a Atlas) -> impl Iterator<Item = NodeId> {
        self.stores(atlas).into_iter().filter(|&store| !self.has_heard(store)).chain(self.control_copies())
    }

    /// All that it knows of.
    fn stores(&self, atlas: &Atlas) -> BTreeSet<NodeId> {
        let heard_of = self.hearsay.keys().copied().filter(|&store| !atlas.is_retired(store));
        atlas.stores().chain(self.map.stores()).chain(heard_of).collect()
    }

    pub fn has_holdings_of(&self, store: NodeId) -> bool {
        self.holdings.contains_key(&store)
    }

    fn has_heard(&self, store: NodeId) -> bool {
        self.has_holdings_of(store) && self.shown.contains(&store)
    }

    /// Among the stores.
    pub fn newest_map<'a>(&'a self, own: &'a Atlas) -> &'a Atlas {
        if self.map.version() > 0 { &self.map } else { own }
    }

    /// The same, with the stores of which there is only hearsay.
    pub fn widest_map(&self, own: &Atlas) -> Atlas {
        let mut map = self.newest_map(own).clone();
        let own_stores = own.stores().filter_map(|store| own.node(store));
        for info in own_stores.chain(self.hearsay.values()) {
            if map.node(info.id()).is_none() && !map.is_retired(info.id()) {
                map.insert(map.version(), Entry::Node { info: info.clone(), draining: false });
            }
        }
        map
    }

    /// The stores that have neither answered nor been named. Any of them may have a newer copy of any group.
    fn silent(&self, atlas: &Atlas) -> Vec<Name> {
        let is_silent = |store: &NodeId| !self.lost.contains(store) && !self.has_heard(*store);
        names(atlas, &Vec::from_iter(atlas.stores().filter(is_silent)))
    }

    /// A later answer only tells of the roll call: between answers of different moments, a leader could be missed.
    pub fn hear(&mut self, store: NodeId, mut holdings: Vec<Holding>) {
        // A leader takes seconds to notice that it has lost its majority.
        for Holding { leads, voters, .. } in &mut holdings {
            *leads &= 2 * voters.iter().filter(|it| !self.lost.contains(it)).count() > voters.len();
        }
        let absent = Vec::from_iter(holdings.iter().flat_map(|copy| copy.absent.iter().copied()));
        let first = self.holdings.entry(store).or_insert(holdings);
        if let Some(copy) = first.iter_mut().find(|copy| copy.route.shard == CONTROL_GROUP) {
            copy.absent = absent;
        }
    }

    pub fn is_over(&self, now: Millis) -> bool {
        now >= self.deadline
    }

    /// After a stall of this node, the recovery may have been done elsewhere, and the lost stores may be back.
    pub fn check_is_fresh(&self, now: Millis) -> Result<(), ApiError> {
        if now >= self.deadline + FRESH_FOR {
            let message = "this node stalled while it asked the stores, and has changed nothing: ask again";
            return Err(ApiError::new(ErrorCode::Unavailable, message));
        }
        Ok(())
    }

    /// A recovery lets a lost store's removal end, so its repeat passes over that name.
    pub fn check_names(&mut self, atlas: &Atlas) -> Result<(), ApiError> {
        if self.remedy == Remedy::TakeOver {
            self.named.retain(|name| !atlas.is_retired(NodeId::of(name)));
            self.lost.retain(|&store| !atlas.is_retired(store));
        }
        match self.named.iter().find(|name| atlas.node(NodeId::of(name)).is_none()) {
            Some(name) => Err(ApiError::new(ErrorCode::NotFound, format!("the cluster has no node {name}"))),
            None => Ok(()),
        }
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

    pub fn control_copies(&self) -> Vec<NodeId> {
        let has_copy = |all: &[Holding]| all.iter().any(|copy| copy.route.shard == CONTROL_GROUP);
        self.holdings.iter().filter(|(_, all)| has_copy(all)).map(|(&store, _)| store).collect()
    }

    /// Whether the control group waits for one of the lost stores to answer its roll call.
    fn holds_up_roll_call(&self) -> bool {
        self.holdings.values().flatten().flat_map(|copy| &copy.absent).any(|store| self.lost.contains(store))
    }

    pub fn ends_roll_call(&self) -> bool {
        self.acts && self.holds_up_roll_call()
    }

    /// The named stores that the map still has as members of a shard with no copy. None in a dry run.
    pub fn last_holders(&self, atlas: &Atlas, stranded: &[Stranded]) -> BTreeSet<NodeId> {
        let gone = stranded.iter().filter(|it| self.acts && it.survivors.is_empty());
        gone.flat_map(|it| atlas.members(it.group)).copied().filter(|it| self.lost.contains(it)).collect()
    }

    /// `heirs` gets the stores that are to take something over.
    pub fn plan_take_over(
        &self,
        atlas: &Atlas,
        heirs: &mut Vec<(NodeId, Bequest)>,
    ) -> Result<Vec<Stranded>, ApiError> {
        self.check_the_lost_are_silent(atlas)?;
        let (atlas, mut stranded) = (&self.with_later_routes(atlas), Vec::new());
        let silent = self.silent(atlas);
        for (group, mut copies) in self.copies_by_group(atlas) {
            copies.sort_by_key(|(node, copy)| {
                (Reverse(copy.route.generation), !copy.voters.contains(node), *node)
            });
            let leads = copies.iter().any(|(_, copy)| copy.leads);
            let best = copies.first().map(|(_, copy)| *copy);
            let mapped = (atlas.generation(group), atlas.members(group).to_vec());
            let rumoured = copies.iter().map(|(_, copy)| copy.rumour.clone()).fold(mapped, Ord::max);
            // Copies from snapshots wait for ever to be shown the members that a map remembers.
            let current = best.filter(|copy| copy.route.generation >= rumoured.0);
            let members = current.map_or(&rumoured.1, |copy| &copy.route.replicas);
            let is_missing = |member: &NodeId| copies.iter().all(|(node, _)| node != member);
            let can_go_on =
                current.is_some_and(|it| it.voters == [copies[0].0] || !members.iter().any(is_missing));
            let mut survivors = Vec::from_iter(copies.iter().map(|(node, _)| *node));
            if leads || can_go_on {
                if group != CONTROL_GROUP || !self.holds_up_roll_call() {
                    continue;
                }
            } else if let Some(route) =
                atlas.route(group).filter(|it| best.is_none_or(|best| best.route.range != it.range))
            {
                let ancestors = self.ancestors(route);
                if ancestors.iter().any(|(_, copy)| copy.leads) {
                    continue;
                }
                survivors = ancestors.iter().map(|(node, _)| *node).collect();
                if self.acts && silent.is_empty() {
                    bequeath_part(&ancestors, route, &self.lost, heirs);
                }
            } else if let Some(best) = best.filter(|_| self.acts && silent.is_empty()) {
                let (generation, survivors) = (best.route.generation, survivors.clone());
                let running = self.holdings.keys().copied().collect();
                let lost = self.lost.iter().copied().collect();
                heirs.push((
                    copies[0].0,
                    Bequest { group, generation, survivors, parts: Vec::new(), running, lost },
                ));
            }
            stranded.push(Stranded { group, survivors: names(atlas, &survivors), silent: silent.clone() });
        }
        if stranded.is_empty() && self.is_unfinished(atlas) {
            let survivors = names(atlas, &self.control_copies());
            stranded.push(Stranded { group: CONTROL_GROUP, survivors, silent: Vec::new() });
        }
        Ok(stranded)
    }

    /// After a takeover, a reboot would wait for the lost stores until the map has them as absent.
    pub fn is_unfinished(&self, atlas: &Atlas) -> bool {
        atlas.fenced_stores().any(|store| self.lost.contains(&store))
            && atlas.stores().any(|store| self.lost.contains(&store) && atlas.open_absence(store).is_none())
    }

    fn with_later_routes(&self, atlas: &Atlas) -> Atlas {
        let (mut later, mut copies) = (atlas.clone(), Copies::default());
        self.holdings.iter().for_each(|(&store, holdings)| copies.hear(store, holdings));
        copies
            .news_for(atlas)
            .into_iter()
            .for_each(|route| later.insert(atlas.version(), Entry::Shard(route)));
        later
    }

    fn copies_by_group(&self, atlas: &Atlas) -> BTreeMap<ShardId, Vec<(NodeId, &Holding)>> {
        let mapped = atlas.routes().map(|route| route.shard).chain([CONTROL_GROUP]);
        let mut groups: BTreeMap<_, _> = mapped.map(|group| (group, Vec::new())).collect();
        let is_forsaken = atlas.forsakes();
        for (&store, holdings) in &self.holdings {
            for copy in holdings.iter().filter(|copy| !is_forsaken(&copy.route)) {
                groups.entry(copy.route.shard).or_default().push((store, copy));
            }
        }
        groups
    }
}

fn label(group: ShardId) -> String {
    if group == CONTROL_GROUP { "the control group".into() } else { format!("shard {group}") }
}

fn names(atlas: &Atlas, nodes: &[NodeId]) -> Vec<Name> {
    nodes.iter().filter_map(|&it| Some(atlas.node(it)?.name.clone())).collect()
}

#[cfg(test)]
pub(crate) mod tests {
    use tidewell_model::cluster::Role;
    use tidewell_model::routing::Route;

    use super::*;

    pub fn store(name: &str) -> NodeInfo {
        let (name, machine) = (name.parse().unwrap(), name.into());
        NodeInfo { name, role: Role::Store, machine, zone: None, address: "".into(), url: "".into() }
    }

    fn stores() -> [NodeInfo; 4] {
        ["a", "b", "c", "d"].map(store)
    }

    pub fn copy_of(route: &Route) -> Holding {
        Holding {
            route: route.clone(),
            voters: route.replicas.clone(),
            rumour: Default::default(),
            leads: false,
            is_recovering: false,
            absent: Vec::new(),
            awaited: Vec::new(),
            seems_sound: true,
            boot: 1,
            proposals: None,
        }
    }

    #[test]
    fn a_recovery_passes_over_a_removed_store_but_no_unknown_one() {
        let mut atlas = crate::genesis::lay_out(&stores(), None);
        atlas.insert(atlas.version() + 1, Entry::Retired(store("gone").id()));
        let asking =
            |other: &str| Salvage::new(0, 1, &[store("a").name, store(other).name], Remedy::TakeOver, true);
        let mut salvage = asking("gone");
        salvage.check_names(&atlas).unwrap();
        assert_eq!(Vec::from_iter(salvage.lost), [store("a").id()]);
        assert!(asking("typo").check_names(&atlas).is_err());
    }

    /// Three copies of a shard agree with the map, know no leader, and have heard of a generation that is
    /// `ahead` of theirs. That one is on a fourth store.
    fn heirs(ahead: u64, does_fourth_answer: bool) -> usize {
        let stores = stores();
        let atlas = crate::genesis::lay_out(&stores, None);
        let route = Route { generation: 7, ..atlas.routes().next().unwrap().clone() };
        let fourth = stores.iter().map(NodeInfo::id).find(|it| !route.replicas.contains(it)).unwrap();
        let copy = Holding { rumour: (route.generation + ahead, vec![fourth]), ..copy_of(&route) };
        let (mut salvage, mut heirs) = (Salvage::new(0, 1, &[], Remedy::TakeOver, true), Vec::new());
        route.replicas.iter().for_each(|&store| salvage.hear(store, vec![copy.clone()]));
        if does_fourth_answer {
            salvage.hear(fourth, Vec::new());
        }
        salvage.shown.extend(atlas.stores());
        salvage.plan_take_over(&atlas, &mut heirs).unwrap();
        heirs.iter().filter(|(_, bequest)| bequest.group == route.shard).count()
    }

    #[test]
    fn copies_that_wait_for_a_generation_which_no_map_has_any_more_are_taken_over() {
        assert_eq!(heirs(2, true), 1);
        assert_eq!(heirs(0, true), 0);
        assert_eq!(heirs(2, false), 0);
    }

    #[test]
    fn an_empty_learner_keeps_one_of_two_voters_from_resuming_only_if_it_may_have_voted() {
        let resumes = |is_recovering, awaited: &[usize]| {
            let atlas = crate::genesis::lay_out(&stores()[..3], None);
            let ids = stores().map(|it| it.id());
            let mut salvage = Salvage::new(0, 1, &[store("b").name], Remedy::Resume, true);
            let control = Route { shard: CONTROL_GROUP, ..atlas.routes().next().unwrap().clone() };
            let copy = |route| Holding {
                voters: ids[..2].to_vec(),
                awaited: awaited.iter().map(|&it| ids[it]).collect(),
                is_recovering,
                ..copy_of(route)
            };
            salvage.hear(ids[0], atlas.routes().chain([&control]).map(copy).collect());
            salvage.hear(ids[2], Vec::new());
            salvage.shown.extend(ids);
            let mut heirs = Vec::new();
            let resumes = salvage.plan_resumption(&atlas, &mut BTreeMap::new(), &mut heirs).is_ok();
            assert_eq!([!heirs.is_empty(), salvage.advice(&atlas).contains("resume")], [resumes; 2]);
            assert_eq!(salvage.advice(&atlas).contains("recover"), !resumes && !awaited.is_empty());
            resumes
        };
        assert!(resumes(false, &[1]));
        assert!(!resumes(false, &[1, 2]) && !resumes(true, &[1]) && !resumes(false, &[]));
    }

    #[test]
    fn one_of_two_voters_resumes_without_an_empty_learner_unless_some_log_proposes_it() {
        let resumes = |by_voter: &[(u64, usize)], by_woken: &[(u64, usize)]| {
            let (atlas, ids) = (crate::genesis::lay_out(&stores()[..3], None), stores().map(|it| it.id()));
            let mut salvage = Salvage::new(0, 1, &[store("b").name], Remedy::Resume, true);
            let control = Route { shard: CONTROL_GROUP, ..atlas.routes().next().unwrap().clone() };
            for (store, proposed) in [(ids[0], by_voter), (ids[2], by_woken)] {
                let copy = |route: &Route| Holding {
                    route: Route { replicas: ids[..4].to_vec(), generation: 5, ..route.clone() },
                    voters: ids[..2].to_vec(),
                    proposals: Some(proposed.iter().map(|&(at, it)| (at, vec![ids[1], ids[it]])).collect()),
                    ..copy_of(route)
                };
                salvage.hear(store, atlas.routes().chain([&control]).map(copy).collect());
            }
            salvage.hear(ids[3], Vec::new());
            salvage.shown.extend(ids);
            salvage.try_resumption(&atlas, &mut BTreeMap::new(), &mut BTreeSet::new()).is_ok()
        };
        assert!(resumes(&[], &[]) && resumes(&[(6, 2)], &[(6, 2)]));
        assert!(resumes(&[(6, 2)], &[(4, 3)]), "a later layout has replaced that one");
        assert!(!resumes(&[(6, 3)], &[]) && !resumes(&[(6, 2)], &[(6, 2), (7, 3)]));
    }

    #[test]
    fn a_copy_is_superseded_once_all_of_its_range_is_led() {
        let route = crate::genesis::lay_out(&stores(), None).routes().next().unwrap().clone();
        let copy = |shard, first, last, leads: bool| {
            let route =
                Route { shard, range: tidewell_model::storage::HashRange { first, last }, ..route.clone() };
            Holding { leads, is_recovering: !leads, ..copy_of(&route) }
        };
        let superseded = |acts, leaders: &[(ShardId, u64, u64)]| {
            let mut salvage = Salvage::new(0, 1, &[], Remedy::TakeOver, acts);
            salvage.hear(NodeId(1), vec![copy(1, 0, u64::MAX, false)]);
            salvage.hear(
                NodeId(2),
                leaders.iter().map(|&(id, first, last)| copy(id, first, last, true)).collect(),
            );
            salvage.superseded_copies()
        };
        let (low, middle, high) = ((1, 0, 9), (3, 10, 19), (2, 20, u64::MAX));
        assert_eq!(superseded(true, &[high, low, middle]), [(NodeId(1), 1)]);
        assert_eq!(superseded(false, &[high, low, middle]), []);
        for some in [[low, middle], [low, high], [middle, high], [low, (CONTROL_GROUP, 0, u64::MAX)]] {
            assert_eq!(superseded(true, &some), []);
        }
    }

    #[test]
    fn a_roll_call_that_begins_during_the_survey_is_heard_of() {
        let (name, survivor) = ("lost".parse().unwrap(), NodeId(1));
        let atlas = crate::genesis::lay_out(&stores(), None);
        let route = Route { shard: CONTROL_GROUP, ..atlas.routes().next().unwrap().clone() };
        let copy = Holding { leads: true, ..copy_of(&route) };
        let mut salvage = Salvage::new(0, 1, std::slice::from_ref(&name), Remedy::TakeOver, true);
        salvage.hear(survivor, vec![copy.clone()]);
        assert!(!salvage.ends_roll_call() && salvage.to_ask(&atlas).any(|store| store == survivor));
        salvage.hear(survivor, vec![Holding { absent: vec![NodeId::of(&name)], leads: false, ..copy }]);
        assert!(salvage.ends_roll_call() && salvage.holdings[&survivor][0].leads);
    }
}
