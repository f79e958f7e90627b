//! A node's side of membership: finding or founding the cluster, reporting, and keeping the map.
//!
//! In a large cluster no node talks to many others. A seed refers each newcomer to a random node, and reports and
//! the map pass through the [`tree`].

mod fencing;
mod founding;
mod joining;
mod leaving;
mod map;
mod relaying;
mod reporting;
mod roll_call;
mod surveying;
mod whereabouts;

use std::collections::BTreeMap;

use rand::SeedableRng;
use rand_chacha::ChaCha8Rng;
use tidewell_model::cluster::{Answer, ClusterId, MapChange, NodeInfo, Question};
use tidewell_model::version::SIXTH;
use tidewell_model::{ApiError, BootId, ErrorCode, Message, Millis, NodeId};

use self::fencing::Fencing;
use self::founding::Canvass;
use self::joining::Greetings;
pub use self::joining::Seed;
pub(crate) use self::leaving::FAREWELLS;
use self::leaving::{Leaving, concerns_the_retired};
use self::relaying::Watch;
use self::reporting::Uplink;
use self::roll_call::RollCall;
use self::whereabouts::Whereabouts;
use crate::atlas::Atlas;
use crate::badge::Badge;
use crate::pace::SMALL_CLUSTER;
use crate::protocol::{Activity, Holding, ToController, ToMember, Unmapped};
use crate::salvage::{Remedy, Salvage};
use crate::tree;

#[derive(Debug)]
pub enum MemberAction {
    Send(NodeId, Message),
    /// Messages are about to go to this node, which the map may lack, or have at another address.
    Meet(NodeInfo),
    /// The driver dials the seed address with this index once, and calls `seeds_found` or `seed_missed`.
    FindSeed(usize),
    /// The link to this node is no longer needed.
    HangUp(NodeId),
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
    /// This store's disk is of a history that the cluster has lost. It must stop, and can only start empty.
    Forked,
    /// This node must stop, for the given reason.
    Stop(String),
}

#[derive(Debug)]
pub struct Member {
    info: NodeInfo,
    atlas: Atlas,
    rng: ChaCha8Rng,
    seed_addresses: usize,
    /// What has been reached at each seed address.
    seeds: BTreeMap<usize, Seed>,
    seeds_without_map: BTreeMap<NodeId, Unmapped>,
    /// Its disk had copies of groups at the start.
    holds_copies: bool,
    cluster_of_copies: Option<ClusterId>,
    canvass: Option<Canvass>,
    shown_badge: Badge,
    fencing: Fencing,
    controller: Option<NodeId>,
    greetings: Greetings,
    whereabouts: Whereabouts,
    uplink: Uplink,
    /// The nodes that beat to this one, and those that the controller has asked about.
    watched: BTreeMap<NodeId, Watch>,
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
    roll_call: Option<RollCall>,
    /// The stores that a roll call may do without, and when the operator said so.
    excused: BTreeMap<NodeId, Millis>,
    leaving: Option<Leaving>,
    actions: Vec<MemberAction>,
    /// For a cluster that it founds.
    pub shards_per_store: usize,
}

fn new_in_sixth(question: &Question) -> Option<&'static str> {
    match question {
        Question::History { .. } => Some("a history"),
        Question::Settings(_) => Some("releases, feeds and issuers"),
        _ => None,
    }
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
            cluster_of_copies: None,
            canvass: None,
            shown_badge: Badge::default(),
            fencing: Fencing::default(),
            controller: None,
            greetings: Greetings::default(),
            whereabouts: Whereabouts::default(),
            uplink: Uplink::default(),
            watched: BTreeMap::new(),
            fetch_at: 0,
            save_at: 0,
            salvage: None,
            roll_call: None,
            excused: BTreeMap::new(),
            leaving: None,
            actions: Vec::new(),
            shards_per_store: crate::Policy::default().shards_per_store,
        };
        member.fencing.has_past = holds_copies || member.has_map();
        // A founder has copies that no controller gave it.
        member.atlas.is_newcomer &= member.atlas.version() > crate::atlas::GENESIS_VERSION;
        member.atlas.is_newcomer |= !member.fencing.has_past && member.info.role.stores();
        member.shown_badge = member.badge();
        if member.has_map() && !member.stop_if_unsupported() {
            member.announce(0);
        }
        member
    }

    pub fn atlas(&self) -> &Atlas {
        &self.atlas
    }

    pub fn take_actions(&mut self) -> Vec<MemberAction> {
        std::mem::take(&mut self.actions)
    }

    /// The question or its answer may be lost: ask again.
    pub fn ask(&mut self, now: Millis, number: u64, question: Question) {
        if self.is_retired() {
            let answer = Err(ApiError::new(ErrorCode::Unavailable, "this node is retired: ask another"));
            self.actions.push(MemberAction::Answer { number, answer });
        } else if question == Question::Found {
            self.canvass(now, number);
        } else if !self.has_map() {
            self.actions.push(MemberAction::Answer { number, answer: Err(self.lack_of_a_cluster()) });
        } else if let Question::Recover { lost, accepts_loss, revision } = &question {
            self.survey(Salvage::new(now, number, lost, Remedy::TakeOver, *accepts_loss).at(*revision));
        } else if let Question::Resume { without, is_attested, revision } = &question {
            self.survey(Salvage::new(now, number, without, Remedy::Resume, *is_attested).at(*revision));
        } else if let Question::GiveUp { shards, lost, accepts_loss, revision } = &question {
            let remedy = Remedy::GiveUp(shards.iter().copied().collect());
            self.survey(Salvage::new(now, number, lost, remedy, *accepts_loss).at(*revision));
        } else if let Some(what) = new_in_sixth(&question).filter(|_| self.atlas.cluster_version() < SIXTH) {
            let message = format!(
                "the cluster keeps {what} only once its upgrade has ended: run `tidewell cluster finalize`"
            );
            self.actions.push(MemberAction::Answer {
                number,
                answer: Err(ApiError::new(ErrorCode::BadRequest, message)),
            });
        } else if self.is_beat_unanswered() {
            // Any of them may know what the group is waiting for.
            for member in self.atlas.control().to_vec() {
                self.send(member, ToController::Ask { number, question: question.clone() });
            }
        } else if let Some(controller) = self.controller {
            self.send(controller, ToController::Ask { number, question });
        }
    }

    pub fn tick(&mut self, now: Millis, activity: impl FnOnce() -> Activity) {
        self.save_if_due(now);
        if self.is_retired() {
            return self.ask_to_leave(now);
        }
        self.vouch_for_map();
        self.conclude_canvass(now);
        self.conclude_salvage(now);
        self.tend_fences(now);
        self.greet_if_due(now);
        if self.has_map() {
            self.call_on_stores(now);
            self.ping_the_overdue(now);
            self.report_if_due(now, activity);
        }
    }

    pub fn receive(&mut self, now: Millis, from: NodeId, bytes: &[u8]) {
        let Some(message) = crate::protocol::decode(from, bytes) else { return };
        if self.is_retired() && !concerns_the_retired(&message) {
            return;
        }
        self.excused.remove(&from);
        self.note_sender(now, from);
        self.greetings.unanswered.remove(&from);
        self.handle(now, from, message);
    }

    fn handle(&mut self, now: Millis, from: NodeId, message: ToMember) {
        match message {
            ToMember::RemarkedBeat { stamp, stays, tidings, remarks } => {
                self.handle(
                    now,
                    from,
                    ToMember::Beat { stamp, stays, tidings: tidings.with_remarks(remarks) },
                );
            }
            ToMember::Status { number, mut status, cut_links } => {
                status.nodes.iter_mut().zip(cut_links).for_each(|(node, links)| node.cut_links = links);
                self.actions.push(MemberAction::Answer { number, answer: Ok(Answer::Status(status)) });
            }
            ToMember::Leaving { version } => self.see_off(from, version),
            ToMember::Farewell => self.leave(from),
            ToMember::Hello(role) => self.welcome(now, from, role),
            ToMember::NoCluster(seed, crowd) => {
                self.seeds_without_map.insert(from, seed);
                self.redraw_lost_map();
                self.told_to_wait(now, from, crowd);
            }
            ToMember::Seeking(info) => self.tell_whereabouts(now, info),
            ToMember::Moved(stores) => self.hear_of_moves(stores),
            ToMember::Later(crowd) => self.told_to_wait(now, from, crowd),
            ToMember::Referral(other) => self.referred(now, from, other),
            ToMember::Fetch { since, role } => self.give_map(from, since, role),
            ToMember::News(news) => self.learn(news),
            ToMember::Beat { .. } | ToMember::Ping if !self.has_map() => self.contacted_by(now, from),
            ToMember::Beat { stamp, stays, tidings } => {
                self.uplink.shunned.remove(&from);
                self.relay(now, from, stamp, stays, tidings);
            }
            ToMember::Relayed { news, controller } => {
                self.uplink.shunned.remove(&from);
                self.answered(now, Some(from), controller);
                self.learn(news);
            }
            ToMember::Heard(news) => {
                self.answered(now, None, Some(from));
                self.learn(news);
            }
            ToMember::Admitted { boot, map_version } => {
                self.current_version = self.current_version.or((boot == self.boot).then_some(map_version));
            }
            ToMember::Letters(letters) => {
                tree::forward(letters).into_iter().for_each(|(to, message)| self.send(to, message));
            }
            ToMember::Check(node, since) => self.check_on(now, node, since),
            ToMember::Ping => drop(self.uplink.pinged_by.insert(from)),
            ToMember::Denied(reason) => self.actions.push(MemberAction::Stop(reason)),
            ToMember::AskInstead(leader) if self.controller == Some(from) => self.redirected(now, leader),
            ToMember::AskInstead(_) => {}
            ToMember::Knock => {}
            ToMember::ShowFences => self.show_fences(from),
            ToMember::Fences(standing) => self.keep_fences(from, &standing),
            ToMember::Held(ground) => self.note_held(ground),
            // Without a map it could neither draw nor save one.
            ToMember::Fence { .. } if !self.has_map() => {}
            ToMember::Fence { stamp, lost, once_saved } => {
                self.make_fences(stamp, &lost);
                self.send(from, once_saved);
            }
            ToMember::Excuse(stores) => self.excused.extend(stores.into_iter().map(|store| (store, now))),
            ToMember::CallRoll => self.call_roll(now),
            ToMember::Awaiting { number, question, stores } => {
                self.survey(Salvage::for_advice(now, number, &question, stores));
            }
            ToMember::Holdings(holdings) => self.surveyed(from, holdings),
            ToMember::HoldingsAndProposals(all) => {
                let holdings = all.into_iter().map(|(copy, proposals)| Holding { proposals, ..copy });
                self.surveyed(from, holdings.collect())
            }
            ToMember::ShowMap { since } => self.send(from, ToMember::Shown(self.atlas.news_for(since))),
            ToMember::Shown(news) => self.shown_map(from, news),
            ToMember::Answer { number, answer } => self.actions.push(MemberAction::Answer { number, answer }),
        }
    }

    fn has_map(&self) -> bool {
        self.atlas.version() > 0
    }

    fn is_small(&self) -> bool {
        self.atlas.node_count() <= SMALL_CLUSTER
    }

    fn send(&mut self, to: NodeId, message: impl Into<Message>) {
        self.actions.push(MemberAction::Send(to, message.into()));
    }
}
