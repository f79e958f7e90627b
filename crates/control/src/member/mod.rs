//! A node's side of membership: finding or founding the cluster, reporting, and keeping the map.
//!
//! In a large cluster no node sends the map to many others. A seed refers each newcomer to a random
//! node, and the controller gives each node a relay to fetch changes from.

mod fencing;
mod founding;
mod joining;
mod map;

use std::collections::{BTreeMap, BTreeSet};

use rand::{Rng, SeedableRng};
use rand_chacha::ChaCha8Rng;
use tidewell_model::cluster::{Answer, MapChange, NodeInfo, Question};
use tidewell_model::{ApiError, BootId, ErrorCode, Message, Millis, Name, NodeId, ShardId};

use self::founding::Canvass;
use crate::atlas::Atlas;
use crate::badge::Badge;
use crate::pace::{SMALL_CLUSTER, report_interval};
use crate::protocol::{Activity, ShardReport, ToController, ToForeman, ToMember, Unmapped};
use crate::salvage::{Heir, Salvage};

/// After this many fetches without an answer, the controller is asked for the changes.
const SILENT_FETCHES: u32 = 6;
/// Waits for an answer double this many times.
const MAX_DOUBLINGS: u32 = 3;
const TRIES_AT_ONE_NODE: u32 = 2;
/// After this many reports without an answer, the control group may be on nodes that the map lacks.
const REPORTS_BEFORE_SEEDS: u32 = 8;

#[derive(Debug)]
pub enum MemberAction {
    Send(NodeId, Message),
    /// Messages are about to go to this node, which the map may lack.
    Meet(NodeInfo),
    /// A store saves the atlas before it goes on to the next action.
    Save,
    /// Links are checked against this from now on, also those that are open.
    Badge(Badge),
    Map(MapChange),
    Answer {
        number: u64,
        answer: Result<Answer, ApiError>,
    },
    /// An executor is to give up its leases.
    Drain,
    /// This node has left the cluster, and stops.
    Retired,
    /// The cluster has been recovered without this store, which must stop at once.
    Fenced,
    /// This node must stop, for the given reason.
    Stop(String),
}

/// What of a group the controller should hear without waiting for the next report.
type Gist = (ShardId, u64, u64, usize, usize);

fn gist(report: &ShardReport) -> Gist {
    let route = &report.route;
    (route.shard, route.generation, route.term, report.caught_up.len(), report.lost.len())
}

#[derive(Debug)]
pub struct Member {
    info: NodeInfo,
    atlas: Atlas,
    rng: ChaCha8Rng,
    seed_addresses: usize,
    /// The node at each seed address that has been reached.
    seeds: BTreeMap<usize, NodeId>,
    seeds_without_map: BTreeMap<NodeId, Unmapped>,
    /// Its disk had copies of groups at the start.
    holds_copies: bool,
    canvass: Option<Canvass>,
    shown_badge: Badge,
    /// The fences, by store and stamp, whose stores have since started empty.
    harmless: BTreeSet<(NodeId, u64)>,
    seek_at: Millis,
    controller: Option<NodeId>,
    /// Reports sent since `controller` was chosen or last answered.
    tries: u32,
    /// Greetings or reports sent since the last answer.
    unanswered: u32,
    send_at: Millis,
    /// From then on, a change in the led groups is reported at once.
    early_at: Millis,
    reported: Vec<Gist>,
    relay: Option<NodeId>,
    unanswered_fetches: u32,
    fetch_at: Millis,
    /// Tells the answers to this start's reports from late ones.
    boot: BootId,
    /// The controller's version at some moment after this start.
    current_version: Option<u64>,
    /// The last version that was announced as current and saved, or 0.
    vouched_version: u64,
    saved_version: u64,
    save_at: Millis,
    salvage: Option<Salvage>,
    actions: Vec<MemberAction>,
}

impl Member {
    pub fn new(
        info: NodeInfo,
        seed_addresses: usize,
        saved: Atlas,
        holds_copies: bool,
        boot: BootId,
    ) -> Self {
        let mut member = Self {
            info,
            boot,
            current_version: None,
            vouched_version: 0,
            saved_version: saved.version(),
            atlas: saved,
            rng: ChaCha8Rng::seed_from_u64(boot),
            seed_addresses,
            seeds: BTreeMap::new(),
            seeds_without_map: BTreeMap::new(),
            holds_copies,
            canvass: None,
            shown_badge: Badge::default(),
            harmless: BTreeSet::new(),
            seek_at: 0,
            controller: None,
            tries: 0,
            unanswered: 0,
            send_at: 0,
            early_at: 0,
            reported: Vec::new(),
            relay: None,
            unanswered_fetches: 0,
            fetch_at: 0,
            save_at: 0,
            salvage: None,
            actions: Vec::new(),
        };
        member.shown_badge = member.badge();
        if member.has_map() {
            member.announce(0);
        }
        member
    }

    pub fn atlas(&self) -> &Atlas {
        &self.atlas
    }

    /// Whether the controller answers. If not, the seeds may be needed.
    pub fn is_in_touch(&self) -> bool {
        self.has_map() && self.unanswered < REPORTS_BEFORE_SEEDS / 2
    }

    pub fn take_actions(&mut self) -> Vec<MemberAction> {
        std::mem::take(&mut self.actions)
    }

    /// The question or its answer may be lost: ask again.
    pub fn ask(&mut self, now: Millis, number: u64, question: Question) {
        if question == Question::Found {
            self.canvass(now, number);
        } else if !self.has_map() {
            self.actions.push(MemberAction::Answer { number, answer: Err(self.lack_of_a_cluster()) });
        } else if let Question::Recover { lost, accepts_loss } = &question {
            self.survey(Salvage::new(now, number, lost, *accepts_loss), lost);
        } else if let Some(controller) = self.controller {
            self.send(controller, ToController::Ask { number, question });
        }
    }

    /// A question that is asked again joins the survey under way, and repeats its requests.
    fn survey(&mut self, new: Salvage, lost: &[Name]) {
        let number = new.number;
        if let Some(name) = lost.iter().find(|name| self.atlas.node(NodeId::of(name)).is_none()) {
            let error = ApiError::new(ErrorCode::NotFound, format!("the cluster has no node {name}"));
            return self.actions.push(MemberAction::Answer { number, answer: Err(error) });
        }
        let mut salvage = self.salvage.take().filter(|old| old.is_same(&new)).unwrap_or(new);
        salvage.number = number;
        let requests =
            salvage.unheard(&self.atlas).map(|to| MemberAction::Send(to, ToForeman::Survey.into()));
        self.actions.extend(requests);
        self.salvage = Some(salvage);
    }

    fn conclude_salvage(&mut self, now: Millis) {
        let Some(salvage) = self.salvage.take_if(|salvage| salvage.is_over(now)) else { return };
        let (number, mut heirs) = (salvage.number, Vec::new());
        let answer = salvage.conclude(&self.atlas, &mut heirs);
        if !heirs.is_empty() {
            self.fence(salvage.lost.into_iter());
        }
        for Heir { store, group, generation, survivors } in heirs {
            self.send(
                store,
                ToMember::TakeOver { fences: self.atlas.fences.clone(), group, generation, survivors },
            );
        }
        self.actions.push(MemberAction::Answer { number, answer });
    }

    pub fn tick(&mut self, now: Millis, activity: impl FnOnce() -> Activity) {
        self.save_if_due(now);
        self.vouch_for_map();
        self.conclude_canvass(now);
        self.conclude_salvage(now);
        self.seek_the_fenced(now);
        if let Some(relay) = self.relay.filter(|_| now >= self.fetch_at) {
            self.fetch(now, relay);
        }
        if !self.has_map() {
            if now >= self.send_at {
                self.greet_seeds();
                self.await_answer(now);
            }
        } else if now >= self.send_at {
            self.report(now, activity());
        } else if now >= self.early_at && self.unanswered == 0 {
            self.early_at = now + self.patience();
            let activity = activity();
            if activity.led.iter().any(|led| self.is_urgent(led) && !self.reported.contains(&gist(led))) {
                self.report(now, activity);
            }
        }
    }

    pub fn receive(&mut self, now: Millis, from: NodeId, bytes: &[u8]) {
        let Ok(message) = postcard::from_bytes(bytes) else { return };
        match message {
            ToMember::Hello => self.welcome(from),
            ToMember::NoCluster(seed) => {
                self.seeds_without_map.insert(from, seed);
                self.redraw_lost_map();
            }
            ToMember::Referral(info) => {
                self.seeds_without_map.remove(&from);
                if now >= self.fetch_at {
                    let node = info.id();
                    self.actions.push(MemberAction::Meet(info));
                    self.fetch(now, node);
                }
            }
            ToMember::Fetch { since } => self.send(from, ToMember::News(self.atlas.news_for(since))),
            ToMember::News(news) => {
                self.unanswered_fetches = 0;
                self.learn(news);
            }
            ToMember::Heard { boot, .. } if boot != self.boot => {}
            ToMember::Heard { map_version, news, relay, report_after, .. } => {
                self.current_version.get_or_insert(map_version);
                (self.controller, self.tries, self.unanswered) = (Some(from), 0, 0);
                self.send_at = now + self.rng.random_range(report_after * 3 / 4..=report_after);
                self.learn(news);
                self.set_relay(relay);
            }
            ToMember::Denied(reason) => self.actions.push(MemberAction::Stop(reason)),
            ToMember::AskInstead(leader) if self.controller == Some(from) => {
                (self.controller, self.tries) = (leader.or_else(|| self.next_controller()), 0);
                if leader.is_some() {
                    self.send_at = self.send_at.min(now + self.rng.random_range(0..self.patience()));
                }
            }
            ToMember::AskInstead(_) => {}
            ToMember::Fences(fences) => self.hear_of_fences(&fences),
            ToMember::TakeOver { fences, group, generation, survivors } => {
                self.take_over(&fences, group, generation, survivors)
            }
            ToMember::Holdings(holdings) => self.salvage.as_mut().map_or((), |it| it.hear(from, holdings)),
            ToMember::Answer { number, answer } => self.actions.push(MemberAction::Answer { number, answer }),
        }
    }

    fn has_map(&self) -> bool {
        self.atlas.version() > 0
    }

    fn is_small(&self) -> bool {
        self.atlas.node_count() <= SMALL_CLUSTER
    }

    /// The steps of an order are not, but a new member waits for the map to name it.
    fn is_urgent(&self, led: &ShardReport) -> bool {
        !led.has_order || led.learners.iter().any(|node| !self.atlas.members(led.route.shard).contains(node))
    }

    /// How long a first answer may take.
    fn patience(&self) -> Millis {
        report_interval(self.atlas.node_count()) / 4
    }

    fn await_answer(&mut self, now: Millis) {
        let wait = self.patience() << self.unanswered.min(MAX_DOUBLINGS);
        self.send_at = now + self.rng.random_range(wait..=wait * 3 / 2);
        self.unanswered = self.unanswered.saturating_add(1);
    }

    fn report(&mut self, now: Millis, activity: Activity) {
        if self.controller.is_none() || self.tries >= TRIES_AT_ONE_NODE {
            (self.controller, self.tries) = (self.next_controller(), 0);
        }
        self.tries += 1;
        if self.unanswered > 0 && self.unanswered.is_multiple_of(REPORTS_BEFORE_SEEDS) {
            self.greet_seeds();
        }
        self.await_answer(now);
        self.early_at = now + self.patience();
        self.reported = activity.led.iter().filter(|led| self.is_urgent(led)).map(gist).collect();
        let Some(controller) = self.controller else { return };
        let (info, boot, map_version) = (self.info.clone(), self.boot, self.atlas.version());
        let relay_is_silent = self.unanswered_fetches >= SILENT_FETCHES;
        let (cluster, is_first) = (self.atlas.cluster(), self.current_version.is_none());
        self.send(
            controller,
            ToController::Report { info, boot, cluster, is_first, map_version, relay_is_silent, activity },
        );
    }

    fn next_controller(&self) -> Option<NodeId> {
        let members = self.atlas.control();
        let next = members.iter().position(|&member| Some(member) == self.controller).map_or(0, |at| at + 1);
        members.iter().cycle().nth(next).copied()
    }

    fn send(&mut self, to: NodeId, message: impl Into<Message>) {
        self.actions.push(MemberAction::Send(to, message.into()));
    }
}
