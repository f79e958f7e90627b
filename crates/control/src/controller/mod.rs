//! The leader of the control group: it reads the nodes' reports, keeps the map and gives orders.
//!
//! The map is replicated. Who is up and what is planned are not, and a new leader works them out from
//! the next reports. The driver holds each message until the writes before it have committed, so no node
//! ever sees a version of the map that could be taken back. An answer that tells a node nothing new goes at
//! once, so that the group of an idle cluster can go quiet.

mod absences;
mod finalize;
mod give_up;
mod history;
mod retire;
mod settings;

use tidewell_model::cluster::{
    Answer, CONTROL_GROUP, ClusterId, ClusterStatus, MapChange, NodeInfo, NodeStatus, Question,
};
use tidewell_model::cluster_history::RecordKind;
use tidewell_model::era::Era;
use tidewell_model::routing::Route;
use tidewell_model::storage::{ReadError, Scan, Table, Txn};
use tidewell_model::version::SIXTH;
use tidewell_model::{BootId, HashMap, Message, Millis, NodeId, mark};

use self::finalize::Builds;
use self::history::History;
pub use self::history::OrderCounts;
use crate::atlas::{self, Atlas, Entry};
use crate::census::Census;
use crate::pace::{gap_between_answers, report_interval};
use crate::planner::{Planner, Policy};
use crate::protocol::{Letter, NodeReport, Order, ShardReport, Tidings, ToController, ToForeman, ToMember};
use crate::roll::Roll;
use crate::{COPIES, tree};

/// A term's versions begin at the term shifted by this.
const TERM_SHIFT: u32 = 24;
/// An answer is held at least this often, so that a leader finds out if it has been deposed.
const CONFIRM_EVERY: Millis = 5_000;

/// What a store that does not lead the control group answers to a message for the controller.
pub fn redirect(leader: Option<NodeId>) -> Message {
    ToMember::AskInstead(leader).into()
}

/// A change of the settings whose answer nobody awaits.
pub fn propose(settings: tidewell_model::settings::Settings) -> Message {
    ToController::Ask { number: u64::MAX, question: Question::Settings(Some(settings)) }.into()
}

/// Has the member of the store that sends it hear all others, and give the foreman a [`Census`].
pub fn call_roll() -> Message {
    ToMember::CallRoll.into()
}

#[derive(Debug)]
pub struct Controller {
    atlas: Atlas,
    /// Above every version that any node has. After a lost majority, that may be above the stored map's.
    next_version: u64,
    era: Era,
    roll: Roll,
    builds: Builds,
    /// Of each node's map, unless that is of a lost history.
    reported_versions: HashMap<NodeId, u64>,
    planner: Planner,
    history: History,
    amended_revision: u64,
    plan_at: Millis,
    send_at: Millis,
    confirm_at: Millis,
    outgoing: Vec<Letter>,
}

impl Controller {
    /// Reads the map. The first leader of a cluster stores `genesis`, its own copy of the first map. The first of an
    /// era gets `None` until it has a `census`.
    pub fn open(
        now: Millis,
        txn: &mut dyn Txn,
        term: u64,
        genesis: &MapChange,
        census: Option<&Census>,
        policy: Policy,
    ) -> Result<Option<Self>, ReadError> {
        let mut rows = Vec::new();
        txn.scan(
            Scan { table: Table::Control, start: &[], end: Some(history::LAST), reverse: false },
            &mut |_, row| {
                rows.push(atlas::decode::<(u64, Entry)>(row));
                true
            },
        )?;
        let mut atlas = Atlas::default();
        for row in rows {
            let (version, entry) = row.map_err(|error| ReadError(error.to_string()))?;
            atlas.insert(version, entry);
        }
        // Earlier releases stored no era, not even after a takeover. The version has the term of the map's last writer.
        let is_new_era = atlas.era().unwrap_or(Era::of(atlas.version() >> TERM_SHIFT)) != Era::of(term);
        let census = census.filter(|_| is_new_era);
        if is_new_era && census.is_none() {
            return Ok(None);
        }
        let known = atlas.version();
        for (version, entry) in census.iter().flat_map(|it| &it.map.entries).filter(|it| it.0 > known) {
            put(txn, &mut atlas, *version, entry.clone());
        }
        tracing::info!(term, nodes = atlas.node_count(), "leading the control group");
        let mut controller = Self {
            next_version: (atlas.version() + 1).max(term << TERM_SHIFT),
            era: Era::of(term),
            roll: Roll::new(now, atlas.node_count()),
            builds: Builds::default(),
            reported_versions: HashMap::default(),
            atlas,
            planner: Planner::new(now, policy),
            history: History::default(),
            amended_revision: 0,
            plan_at: now,
            send_at: now,
            confirm_at: now,
            outgoing: Vec::new(),
        };
        if controller.atlas.version() == 0 {
            controller.history.is_founding = true;
            let nodes = genesis.nodes.iter().map(|info| Entry::Node { info: info.clone(), draining: false });
            let shards = genesis.routes.iter().cloned().map(Entry::Shard);
            let entries = nodes.chain(shards).chain(genesis.control.clone().map(Entry::Control));
            let entries = entries.chain(Entry::founded_at(genesis.cluster_version));
            entries.for_each(|entry| controller.store(txn, entry));
        }
        // No node of an earlier release is linked to such a cluster.
        if controller.atlas.cluster_version() < crate::VERSIONS.oldest {
            controller.store(txn, Entry::ClusterVersion(crate::VERSIONS.oldest));
        }
        if let Some(Census { copies, fences, .. }) = census {
            mark!("a controller takes in what every store knows");
            let routes = copies.news_for(&controller.atlas).into_iter().map(Entry::Shard);
            let news = routes.chain(fences.iter().cloned().map(Entry::Fence));
            news.chain([Entry::Era(Era::of(term))]).for_each(|entry| controller.store(txn, entry));
            controller.renew_settings(txn);
        }
        Ok(Some(controller))
    }

    pub fn has_outgoing(&self, now: Millis) -> bool {
        now >= self.send_at && !self.outgoing.is_empty()
    }

    /// What is to be sent once the writes so far have committed.
    pub fn take_outgoing(&mut self, now: Millis) -> Vec<(NodeId, Message)> {
        if !self.has_outgoing(now) {
            return Vec::new();
        }
        self.send_at = now + gap_between_answers(self.atlas.node_count());
        self.confirm_at = now + CONFIRM_EVERY;
        tree::forward(std::mem::take(&mut self.outgoing))
    }

    /// Returns the answer if it need not be held.
    pub fn receive(&mut self, now: Millis, txn: &mut dyn Txn, from: NodeId, bytes: &[u8]) -> Option<Message> {
        self.handle(now, txn, from, crate::protocol::decode(from, bytes)?)
    }

    fn handle(
        &mut self,
        now: Millis,
        txn: &mut dyn Txn,
        from: NodeId,
        message: ToController,
    ) -> Option<Message> {
        let answer = match message {
            #[cfg(feature = "next")]
            ToController::TimedBeat { uptime, tidings } => {
                tracing::info!(?from, uptime, "got a message of the next version");
                return self.handle(now, txn, from, ToController::Beat(tidings));
            }
            ToController::RemarkedBeat(tidings, remarks) => {
                return self.handle(now, txn, from, ToController::Beat(tidings.with_remarks(remarks)));
            }
            // Groups that have no leader cannot move their copies.
            ToController::Ask { number, question: Question::Retire(name) }
                if !self.atlas.is_retired(NodeId::of(&name))
                    && self.awaited(now).contains(&NodeId::of(&name)) =>
            {
                ToMember::Awaiting {
                    number,
                    stores: vec![NodeId::of(&name)],
                    question: Question::Retire(name),
                }
            }
            ToController::Ask { number, question } => {
                let answer = match question {
                    Question::Status => {
                        // What has been reported since the last round may call for a move.
                        if self.planner.changing() == 0 {
                            self.give_orders(now, txn);
                        }
                        Ok(Answer::Status(self.status(now)))
                    }
                    // The node that is asked sees to this itself.
                    Question::Found
                    | Question::Recover { .. }
                    | Question::Resume { .. }
                    | Question::GiveUp { .. } => return None,
                    Question::Retire(name) => self.drain(now, txn, &name),
                    Question::Settings(proposal) => self.settle(txn, proposal),
                    Question::Finalize => self.finalize(now, txn),
                    Question::History { after, limit } => {
                        self.store_history(txn);
                        history::answer(txn, after, limit)
                    }
                };
                match answer {
                    Ok(Answer::Status(status)) if status.nodes.iter().any(|it| !it.cut_links.is_empty()) => {
                        let cut_links = status.nodes.iter().map(|it| it.cut_links.clone()).collect();
                        ToMember::Status { number, status, cut_links }
                    }
                    answer => ToMember::Answer { number, answer },
                }
            }
            ToController::GiveUp { shard, range, surveyed_at, heir, lost } => {
                self.give_up(txn, (shard, range), surveyed_at, heir, lost);
                return None;
            }
            ToController::Beat(Tidings { map_version, map_digest, reports, silent }) => {
                reports.into_iter().for_each(|report| self.hear(now, txn, report));
                for (node, since) in silent {
                    if let Some(info) = self.atlas.node(node)
                        && self.roll.hear_of_silence(now, node, since)
                    {
                        tracing::info!(node = %info.name, "down: it does not answer a witness");
                        self.note(now, RecordKind::Down, node);
                    }
                }
                let news = self.atlas.answer_to(map_version, map_digest);
                let is_level = news.is_none() && map_version == self.atlas.version();
                let answer = ToMember::Heard(news);
                if is_level && now < self.confirm_at {
                    return Some(answer.into());
                }
                answer
            }
        };
        self.post(vec![from], answer);
        None
    }

    fn post(&mut self, path: Vec<NodeId>, message: impl Into<Message>) {
        self.outgoing.push(Letter { path, message: message.into() });
    }

    /// The operator has said that these are gone for good, so no repair waits for their return.
    pub fn write_off(&mut self, stores: &[NodeId]) {
        self.planner.write_off(stores);
    }

    pub fn is_due(&self, now: Millis) -> bool {
        now >= self.plan_at
    }

    pub fn plan(&mut self, now: Millis, txn: &mut dyn Txn) {
        self.plan_at = now + (self.roll.interval / 8).max(200);
        self.roll.interval = report_interval(self.atlas.node_count());
        self.give_orders(now, txn);
        for (witness, node) in self.roll.assign_witnesses(now, &self.atlas) {
            self.post(self.roll.path_to(witness), ToMember::Check(node, self.roll.stamp(node)));
        }
        self.retire_drained(now, txn);
        self.note_absences(txn);
        self.store_history(txn);
    }

    fn give_orders(&mut self, now: Millis, txn: &mut dyn Txn) {
        for (store, team) in self.planner.observe(now, &self.atlas, &self.roll) {
            self.store(txn, Entry::Team(store, team));
        }
        for decision in self.planner.plan(now, &self.atlas, &self.roll) {
            self.note_order(now, &decision);
            if let Some(leader) = decision.route.leader {
                self.post(self.roll.path_to(leader), ToForeman::Order(decision.route.shard, decision.order));
            }
        }
    }

    /// Adds the orders since the last call.
    pub fn count_orders(&mut self, counts: &mut OrderCounts) {
        self.history.orders.drain(..).for_each(|order| *counts.entry(order).or_default() += 1);
    }

    /// The first report brings the id that was proposed at the founding. Without one, its boot id is random enough.
    fn settle_id(&mut self, txn: &mut dyn Txn, proposed: Option<ClusterId>, boot: BootId) {
        if self.atlas.cluster().is_none() {
            let id = proposed.unwrap_or(ClusterId::of_an_old_cluster(boot));
            tracing::info!(%id, "the cluster has an id");
            self.store(txn, Entry::Cluster(id));
        }
    }

    fn objection_to(&self, info: &NodeInfo) -> Option<String> {
        match self.atlas.node(info.id()) {
            Some(known) if known.role.stores() != info.role.stores() => {
                Some(format!("the cluster knows {} in another role; give this node a new name", info.name))
            }
            // Its lone founder, if it lost its disk, could not tell that the cluster lives on.
            None if info.role.stores() && self.store_machines(|_| true) == 1 => Some(
                "this cluster has one copy of its data and takes no more stores; \
                 found a cluster with three stores on three machines as its seeds"
                    .into(),
            ),
            _ => None,
        }
    }

    fn hear(&mut self, now: Millis, txn: &mut dyn Txn, report: NodeReport) {
        let NodeReport {
            info,
            stamp,
            relays,
            cluster,
            is_first,
            map_version,
            build,
            cluster_version,
            activity,
        } = report;
        let node = info.id();
        let path = [vec![node], relays].concat();
        self.next_version = self.next_version.max(map_version.saturating_add(1));
        self.reported_versions
            .insert(node, if map_version <= self.atlas.version() { map_version } else { 0 });
        if let Some(reason) = self.objection_to(&info) {
            return self.post(path, ToMember::Denied(reason));
        }
        self.settle_id(txn, cluster, stamp.boot);
        // A map of a lost history is given up only for a later one.
        if let Some(id) = self.atlas.cluster().filter(|_| map_version > self.atlas.version()) {
            self.store(txn, Entry::Cluster(id));
        }
        if self.atlas.is_retired(node) {
            return;
        } else if self.roll.stamp(node).is_some_and(|last| last.covers(stamp)) {
            return mark!("a report comes after a later one");
        } else if self.roll.has_later_start(now, node, stamp, &activity) {
            return tracing::debug!(node = %info.name, "ignored a report from a start that was replaced");
        }
        let is_new = self.atlas.node(node).is_none();
        if self.atlas.node(node) != Some(&info) {
            self.store(txn, Entry::Node { info, draining: self.atlas.is_draining(node) });
        }
        self.end_absence(txn, node);
        self.note_disk(txn, node, activity.remarks.disk_bytes);
        self.note_report(now, node, is_first.then_some((stamp.boot, is_new)), &activity);
        if activity.remarks.wall > 0 && activity.led.iter().any(|it| it.route.shard == CONTROL_GROUP) {
            self.history.set_clock(now, activity.remarks.wall);
        }
        for report in activity.led.iter().cloned() {
            self.hear_of_group(now, txn, &path, report);
        }
        if is_first {
            self.post(
                path.clone(),
                ToMember::Admitted { boot: stamp.boot, map_version: self.atlas.version() },
            );
        }
        self.builds.hear(now, node, build, cluster_version);
        self.roll.hear(now, node, stamp, path, activity);
    }

    /// The size of some file systems wavers, which must not keep changing the map.
    fn note_disk(&mut self, txn: &mut dyn Txn, store: NodeId, bytes: u64) {
        let is_news = self.atlas.disk_bytes(store).is_none_or(|known| known.abs_diff(bytes) > known / 32);
        if bytes > 0 && is_news && self.atlas.cluster_version() >= SIXTH {
            self.store(txn, Entry::Disk(store, bytes));
        }
    }

    fn hear_of_group(&mut self, now: Millis, txn: &mut dyn Txn, path: &[NodeId], report: ShardReport) {
        let (mut route, mapped) = (report.route.clone(), self.atlas.route(report.route.shard));
        let is_outdated = mapped.is_some_and(|it| (it.generation, it.term) > (route.generation, route.term));
        // Only its term shows that a shard has run between two outages, if the same store has led it again.
        let state_of = |it: &Route| (it.generation, it.term, it.leader);
        let is_news = mapped.is_none_or(|it| state_of(it) != state_of(&route));
        let is_unordered = self.planner.order_for(route.shard).is_none_or(|it| matches!(it, Order::Split(_)));
        let ousted = mapped.filter(|it| is_unordered && it.leader != route.leader).and_then(|it| it.leader);
        if is_outdated || !self.planner.hear(now, report, mapped.is_none()) {
            mark!("a former leader reports its group");
            return;
        }
        ousted.into_iter().for_each(|old| self.note_leader(now, route.shard, old, &route));
        if let Some(order) = self.planner.order_for(route.shard) {
            self.post(path.to_vec(), ToForeman::Order(route.shard, order.clone()));
        }
        // A late order may add a node just as it retires. Unless the map names it, it never gets a vote.
        route.replicas.retain(|&node| !self.atlas.is_retired(node));
        if route.shard != CONTROL_GROUP && is_news {
            self.store(txn, Entry::Shard(route));
        } else if route.shard == CONTROL_GROUP && self.atlas.control_generation() < route.generation {
            self.store(txn, Entry::Control(route.replicas));
            self.store(txn, Entry::ControlGeneration(route.generation));
        }
    }

    fn store(&mut self, txn: &mut dyn Txn, entry: Entry) {
        // Without that entry the next controller goes by the version, which a lost history's map may have raised.
        let is_misleading =
            Era::of(self.next_version >> TERM_SHIFT) != self.era && self.atlas.era().is_none();
        if is_misleading && !matches!(entry, Entry::Era(_)) {
            self.store(txn, Entry::Era(self.era));
        }
        let version = self.next_version;
        self.next_version = version.saturating_add(1);
        put(txn, &mut self.atlas, version, entry);
    }

    /// How many machines have a store that passes the test, counted no further than a shard needs.
    fn store_machines(&self, counts: impl Fn(NodeId) -> bool) -> usize {
        let mut machines = Vec::new();
        for (info, _) in self.atlas.nodes().filter(|(info, _)| info.role.stores()) {
            if !machines.contains(&&info.machine) && counts(info.id()) {
                machines.push(&info.machine);
            }
            if machines.len() == COPIES {
                break;
            }
        }
        machines.len()
    }

    fn status(&self, now: Millis) -> ClusterStatus {
        let mut leads = HashMap::<NodeId, u64>::default();
        self.atlas
            .routes()
            .filter_map(|route| route.leader)
            .for_each(|it| *leads.entry(it).or_default() += 1);
        let awaited = self.awaited(now);
        let node_status = |(info, draining): (&NodeInfo, bool)| {
            let activity = self.roll.activity(now, info.id());
            NodeStatus {
                info: info.clone(),
                liveness: self.roll.liveness(now, info.id()),
                build: self.builds.of(info.id()).cloned(),
                draining,
                awaited: awaited.contains(&info.id()),
                control: self.atlas.control().contains(&info.id()),
                shards: activity.map_or(0, |activity| activity.copies),
                leads: activity.and(leads.get(&info.id())).copied().unwrap_or(0),
                spaces: activity.map_or(0, |activity| activity.spaces),
                secrets: activity.map(|activity| activity.secrets.clone()).unwrap_or_default(),
                cut_links: activity.map(|activity| activity.remarks.cut_links.clone()).unwrap_or_default(),
            }
        };
        let is_whole = |group| self.planner.sound_copies(now, &self.atlas, &self.roll, group) >= COPIES;
        let groups = self.atlas.routes().map(|route| route.shard).chain([CONTROL_GROUP]);
        let doubtful = Vec::from_iter(groups.filter(|&group| !is_whole(group)));
        let is_short = |&&group: &&_| {
            self.planner.is_reported_short(now, &self.atlas, &self.roll, group)
                || self.atlas.members(group).iter().any(|&node| self.roll.is_down(node))
        };
        let under_replicated = (doubtful.len() + self.atlas.seams()) as u64;
        ClusterStatus {
            id: self.atlas.cluster(),
            version: self.atlas.cluster_version(),
            nodes: self.atlas.nodes().map(node_status).collect(),
            shards: self.atlas.routes().count() as u64,
            under_replicated,
            unreported: under_replicated - doubtful.iter().filter(is_short).count() as u64,
            changing: self.planner.changing() as u64,
            spaces_to_reencrypt: self.spaces_to_reencrypt(now),
        }
    }

    fn spaces_to_reencrypt(&self, now: Millis) -> Option<u64> {
        let of_shard = |route: &Route| {
            self.roll.activity(now, route.leader?)?.spaces_to_reencrypt.get(&route.shard).copied()
        };
        self.atlas.routes().map(of_shard).sum::<Option<_>>().filter(|_| self.atlas.seams() == 0)
    }
}

fn put(txn: &mut dyn Txn, atlas: &mut Atlas, version: u64, entry: Entry) {
    txn.put(Table::Control, &atlas::encode(&entry.key()), &atlas::encode(&(version, &entry)));
    atlas.insert(version, entry);
}

#[cfg(test)]
mod tests {
    use tidewell_model::era::FORCED_LEAP;
    use tidewell_model::storage::MemoryTables;

    use super::*;

    /// Whether a controller needs a census for a map whose entries were stored in these terms.
    fn needs_census(stored: &[(u64, Entry)], term: u64) -> bool {
        let (mut tables, mut atlas) = (MemoryTables::default(), Atlas::default());
        for (term, entry) in stored {
            put(&mut tables, &mut atlas, term << TERM_SHIFT, entry.clone());
        }
        Controller::open(0, &mut tables, term, &MapChange::default(), None, Policy::default())
            .unwrap()
            .is_none()
    }

    #[test]
    fn a_takeover_by_an_earlier_release_needs_no_census_but_each_later_era_does() {
        let taken_over = FORCED_LEAP + 3;
        let stored = [(taken_over, Entry::Control(vec![NodeId(1)]))];
        assert!(!needs_census(&stored, taken_over + 1));
        assert!(needs_census(&stored, Era::after(taken_over).start()));
        assert!(needs_census(&stored, taken_over + FORCED_LEAP));
        assert!(needs_census(&[(3, Entry::Control(vec![NodeId(1)]))], taken_over));
    }

    #[test]
    fn a_version_that_is_raised_in_the_first_era_makes_the_next_controller_call_no_roll() {
        let open = |tables: &mut MemoryTables, term| {
            Controller::open(0, tables, term, &MapChange::default(), None, Policy::default()).unwrap()
        };
        let mut tables = MemoryTables::default();
        let mut controller = open(&mut tables, 3).unwrap();
        controller.next_version = (FORCED_LEAP + 3) << TERM_SHIFT;
        controller.store(&mut tables, Entry::Control(vec![NodeId(1)]));
        assert!(open(&mut tables, 4).is_some() && open(&mut tables, FORCED_LEAP + 4).is_none());
    }

    /// An executor that outlives a restore raises the version to that of the lost history.
    #[test]
    fn a_stored_era_counts_and_not_the_version() {
        let (era, lost) = (Era::after(3), FORCED_LEAP + 3);
        let stored = [(era.start(), Entry::Era(era)), (lost, Entry::Control(vec![NodeId(1)]))];
        assert!(!needs_census(&stored, era.start() + 1) && needs_census(&stored, lost));
    }
}
