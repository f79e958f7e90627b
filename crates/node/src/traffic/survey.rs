//! Gathering what the nodes remember. It needs only this node's own map, and no leader.
//!
//! The nodes are divided into parties, and the first of each that answers asks the rest of it. So among a thousand
//! nodes none talks to more than some dozens, and the same links serve each time.

use std::sync::Arc;
use std::time::Duration;

use futures_util::future::{join, join_all};
use parking_lot::Mutex;
use tidewell_gateway::Survey;
use tidewell_model::traffic::{Findings, Topic, Traffic, TrafficMessage};
use tidewell_model::{HashMap, NodeId};
use tokio::sync::oneshot;
use tokio::task::spawn_blocking;
use tokio::time::{Instant, timeout};

use super::past::{Past, Step};
use crate::traces::Ring;

const PARTIES: usize = 32;
/// How many of a party are asked in each attempt to find one that answers. A node that is cut off dials no more.
const CANDIDATES: [usize; 3] = [1, 2, 4];
const ASK_AGAIN_AFTER: Duration = Duration::from_millis(500);
const ATTEMPTS: u32 = 3;
const WAIT_FOR_A_PARTY: Duration = Duration::from_secs(3);
/// Any number of consoles share one survey.
const FRESH_FOR: Duration = Duration::from_secs(1);

pub(crate) struct Surveyor {
    me: NodeId,
    send: Box<dyn Fn(NodeId, TrafficMessage) + Send + Sync>,
    past: Mutex<Past>,
    /// One search of it runs at a time.
    ring: Arc<tokio::sync::Mutex<Arc<Ring>>>,
    awaited: Mutex<HashMap<u64, oneshot::Sender<TrafficMessage>>>,
    last: tokio::sync::Mutex<Option<(Instant, Vec<NodeId>, Survey)>>,
}

impl Surveyor {
    pub fn new(
        me: NodeId,
        ring: Arc<Ring>,
        send: impl Fn(NodeId, TrafficMessage) + Send + Sync + 'static,
    ) -> Arc<Self> {
        let (past, awaited, last) = Default::default();
        Arc::new(Self { me, send: Box::new(send), past, ring: Arc::new(ring.into()), awaited, last })
    }

    pub fn add_step(&self, step: Step) {
        self.past.lock().add_step(step);
    }

    async fn own(&self, topic: &Topic) -> Findings {
        let search: Box<dyn FnOnce(&Ring) -> _ + Send> = match topic.clone() {
            Topic::Traffic | Topic::TrafficAndTroubles => return self.past.lock().findings(self.me),
            Topic::Steps(search) => Box::new(move |ring| ring.search(&search)),
            Topic::Offspring(search) => Box::new(move |ring| ring.offspring(&search)),
        };
        let ring = self.ring.clone().lock_owned().await;
        let steps = spawn_blocking(move || search(&ring)).await.unwrap_or_default();
        Findings { steps, ..Findings::default() }
    }

    pub async fn receive(self: Arc<Self>, from: NodeId, message: TrafficMessage) {
        let (number, topic, nodes) = match message {
            TrafficMessage::AskOwn(number) => (number, Topic::Traffic, Vec::new()),
            TrafficMessage::AskOthers(number, nodes) => (number, Topic::Traffic, nodes),
            TrafficMessage::Ask(number, topic, nodes) => (number, topic, nodes),
            TrafficMessage::Answer(number, _) | TrafficMessage::Tell(number, _) => {
                _ = self.awaited.lock().remove(&number).map(|asker| asker.send(message));
                return;
            }
        };
        let findings =
            if nodes.is_empty() { self.own(&topic).await } else { self.ask_each(&topic, &nodes).await };
        let answer = match topic {
            Topic::Traffic => TrafficMessage::Answer(number, findings.traffic),
            _ => TrafficMessage::Tell(number, findings.into()),
        };
        (self.send)(from, answer);
    }

    pub async fn survey(&self, topic: Topic, mut nodes: Vec<NodeId>) -> Survey {
        nodes.sort_unstable();
        if matches!(topic, Topic::Steps(_) | Topic::Offspring(_)) || nodes.len() == 1 {
            return self.ask_all(&topic, &nodes).await;
        }
        let mut last = self.last.lock().await;
        match &*last {
            Some((at, asked, survey)) if at.elapsed() < FRESH_FOR && *asked == nodes => survey.clone(),
            _ => {
                let survey = self.ask_all(&topic, &nodes).await;
                last.insert((Instant::now(), nodes, survey)).2.clone()
            }
        }
    }

    async fn ask_all(&self, topic: &Topic, nodes: &[NodeId]) -> Survey {
        let others = Vec::from_iter(nodes.iter().copied().filter(|&node| node != self.me));
        let own =
            async { if others.len() < nodes.len() { self.own(topic).await } else { Findings::default() } };
        let parties = others.chunks(others.len().div_ceil(PARTIES).max(1));
        let began = Instant::now().into_std();
        let (mut findings, rest) =
            join(own, join_all(parties.map(|party| self.ask_party(topic, party)))).await;
        rest.into_iter().for_each(|it| findings.merge(it));
        Survey { asker: self.me, nodes: nodes.len(), began, findings }
    }

    async fn ask_party(&self, topic: &Topic, mut rest: &[NodeId]) -> Findings {
        let (mut sum, mut relay) = (Findings::default(), None);
        for count in CANDIDATES {
            let candidates;
            (candidates, rest) = rest.split_at(count.min(rest.len()));
            sum.merge(self.ask_each(topic, candidates).await);
            relay = candidates.iter().find(|node| !sum.traffic.silent.contains(node));
            if relay.is_some() {
                break;
            }
        }
        let of_rest = match relay {
            Some(&relay) if !rest.is_empty() => self.ask(relay, topic, rest).await,
            _ => None,
        };
        let unasked = || Findings::of_nodes(0, Traffic { unasked: rest.to_vec(), ..Traffic::default() });
        sum.merge(of_rest.unwrap_or_else(unasked));
        sum
    }

    async fn ask_each(&self, topic: &Topic, nodes: &[NodeId]) -> Findings {
        let answers = nodes.iter().map(|&node| self.ask(node, topic, &[]));
        let mut sum = Findings::default();
        for (answer, &node) in join_all(answers).await.into_iter().zip(nodes) {
            match answer {
                Some(findings) => sum.merge(findings),
                None => sum.traffic.silent.push(node),
            }
        }
        sum
    }

    /// For what `others` have to tell, or without any, the node itself.
    async fn ask(&self, node: NodeId, topic: &Topic, others: &[NodeId]) -> Option<Findings> {
        let (number, (sender, mut answer)) = (rand::random(), oneshot::channel());
        let question = match (topic, others) {
            (Topic::Traffic, []) => TrafficMessage::AskOwn(number),
            (Topic::Traffic, _) => TrafficMessage::AskOthers(number, others.to_vec()),
            _ => TrafficMessage::Ask(number, topic.clone(), others.to_vec()),
        };
        let (attempts, patience) =
            if others.is_empty() { (ATTEMPTS, ASK_AGAIN_AFTER) } else { (1, WAIT_FOR_A_PARTY) };
        self.awaited.lock().retain(|_, asker| !asker.is_closed());
        self.awaited.lock().insert(number, sender);
        for _ in 0..attempts {
            (self.send)(node, question.clone());
            match timeout(patience, &mut answer).await {
                Ok(Ok(TrafficMessage::Tell(_, findings))) => return Some(*findings),
                Ok(Ok(TrafficMessage::Answer(_, traffic))) => {
                    let count = others.len().max(1).saturating_sub(traffic.silent.len());
                    return Some(Findings::of_nodes(count, traffic));
                }
                Ok(_) => break,
                Err(_) => {}
            }
        }
        None
    }
}

#[cfg(test)]
mod tests {
    use std::collections::{BTreeMap, BTreeSet};
    use std::sync::OnceLock;

    use tidewell_model::traffic::{Sign, SignKind, Tally};

    use super::*;

    #[derive(Default)]
    struct Fleet {
        nodes: OnceLock<Vec<Arc<Surveyor>>>,
        dialled: Mutex<BTreeMap<NodeId, BTreeSet<NodeId>>>,
    }

    impl Fleet {
        /// Each node has served one request, in the bucket of its number's last digit.
        fn new(size: u64, is_lost: fn(u64) -> bool) -> Arc<Self> {
            let fleet = Arc::<Self>::default();
            let node = |number| {
                let (me, fleet) = (NodeId(number), fleet.clone());
                let surveyor = Surveyor::new(me, Ring::new(me, 0, false).into(), move |to, message| {
                    fleet.dialled.lock().entry(me).or_default().insert(to);
                    if !is_lost(to.0) {
                        tokio::spawn(fleet.nodes.wait()[to.0 as usize].clone().receive(me, message));
                    }
                });
                let latencies = std::array::from_fn(|bucket| u64::from(bucket as u64 == number % 10));
                surveyor.add_step(Step {
                    traffic: Tally { requests: 1, latencies, ..Tally::default() },
                    ..Step::default()
                });
                surveyor
            };
            fleet.nodes.get_or_init(|| (0..size).map(node).collect());
            fleet
        }

        async fn findings(&self, topic: Topic) -> Findings {
            let nodes = self.nodes.wait();
            nodes[0].survey(topic, nodes.iter().map(|node| node.me).collect()).await.findings
        }

        async fn survey(&self) -> Traffic {
            self.findings(Topic::TrafficAndTroubles).await.traffic
        }

        fn most_links(&self) -> usize {
            self.dialled.lock().values().map(BTreeSet::len).max().unwrap_or(0)
        }
    }

    #[tokio::test(start_paused = true)]
    async fn each_node_counts_once_and_none_has_many_links() {
        for size in [1, 2, 33, 34, 100, 1_000] {
            let fleet = Fleet::new(size, |_| false);
            for _ in 0..2 {
                let Traffic { steps, silent, unasked } = fleet.survey().await;
                assert_eq!((steps[0].requests, steps[0].latencies[9]), (size, size / 10));
                assert_eq!((silent, unasked), (vec![], vec![]));
                tokio::time::sleep(FRESH_FOR).await;
            }
            assert!(fleet.most_links() <= 32, "{}", fleet.most_links());
        }
    }

    #[tokio::test(start_paused = true)]
    async fn version_5_gets_the_same_sums_and_a_fleets_troubles_are_bounded() {
        let fleet = Fleet::new(1_000, |node| node == 500);
        for node in fleet.nodes.wait() {
            node.add_step(Step {
                signs: vec![Sign { kind: SignKind::Disk, amount: node.me.0, event: None }],
                ..Step::default()
            });
        }
        let old = fleet.findings(Topic::Traffic).await;
        tokio::time::sleep(FRESH_FOR).await;
        let new = fleet.findings(Topic::TrafficAndTroubles).await;
        assert_eq!((&old.traffic, &old.counted), (&new.traffic, &vec![999; 2]));
        assert_eq!(new.counted, old.counted);
        assert_eq!(
            Vec::from_iter(new.troubles.iter().map(|it| it.node.0)),
            Vec::from_iter((960..1_000).rev())
        );
    }

    #[tokio::test(start_paused = true)]
    async fn a_lost_third_hides_no_other_node() {
        let fleet = Fleet::new(1_000, |node| matches!(node % 9, 1..=3));
        let Traffic { steps, silent, unasked } = fleet.survey().await;
        assert_eq!(silent, Vec::from_iter((0..1_000).filter(|node| matches!(node % 9, 1..=3)).map(NodeId)));
        assert_eq!((steps[0].requests, unasked), (667, vec![]));
        assert!(fleet.most_links() < 100, "{}", fleet.most_links());
    }

    #[tokio::test(start_paused = true)]
    async fn a_node_that_is_cut_off_accounts_for_all_without_dialling_them() {
        let fleet = Fleet::new(1_000, |_| true);
        let Traffic { steps, silent, unasked } = fleet.survey().await;
        assert_eq!((steps[0].requests, silent.len(), unasked.len(), fleet.most_links()), (1, 224, 775, 224));
    }

    #[tokio::test(start_paused = true)]
    async fn a_second_console_costs_no_message() {
        let fleet = Fleet::new(3, |_| false);
        let first = fleet.survey().await;
        fleet.dialled.lock().clear();
        assert_eq!((fleet.survey().await, fleet.most_links()), (first, 0));
    }

    #[tokio::test(start_paused = true)]
    async fn histories_are_bounded_and_meet_at_their_newest_steps() {
        let fleet = Fleet::new(2, |_| false);
        (1..=200).for_each(|requests| {
            fleet.nodes.wait()[1]
                .add_step(Step { traffic: Tally { requests, ..Tally::default() }, ..Step::default() })
        });
        let requests = Vec::from_iter(fleet.survey().await.steps.iter().map(|step| step.requests));
        assert_eq!(requests, Vec::from_iter([201].into_iter().chain((21..200).rev())));
    }
}
