//! Adding up the nodes' histories. It needs only this node's own map, and no leader.
//!
//! The nodes are divided into parties, and the first of each that answers asks the rest of it. So among a thousand
//! nodes none talks to more than some dozens, and the same links serve each time.

use std::collections::VecDeque;
use std::sync::Arc;
use std::time::Duration;

use futures_util::future::join_all;
use parking_lot::Mutex;
use tidewell_gateway::TrafficSurvey;
use tidewell_model::traffic::{STEPS, Tally, Traffic, TrafficMessage};
use tidewell_model::{HashMap, NodeId};
use tokio::sync::oneshot;
use tokio::time::{Instant, timeout};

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
    history: Mutex<VecDeque<Tally>>,
    awaited: Mutex<HashMap<u64, oneshot::Sender<Traffic>>>,
    last: tokio::sync::Mutex<Option<(Instant, TrafficSurvey)>>,
}

impl Surveyor {
    pub fn new(me: NodeId, send: impl Fn(NodeId, TrafficMessage) + Send + Sync + 'static) -> Arc<Self> {
        let (history, awaited, last) = Default::default();
        Arc::new(Self { me, send: Box::new(send), history, awaited, last })
    }

    pub fn add_step(&self, step: Tally) {
        let mut history = self.history.lock();
        history.truncate(STEPS - 1);
        history.push_front(step);
    }

    fn own(&self) -> Traffic {
        Traffic { steps: self.history.lock().clone(), ..Traffic::default() }
    }

    pub async fn receive(self: Arc<Self>, from: NodeId, message: TrafficMessage) {
        match message {
            TrafficMessage::AskOwn(number) => (self.send)(from, TrafficMessage::Answer(number, self.own())),
            TrafficMessage::AskOthers(number, nodes) => {
                let sum = self.ask_each(&nodes).await;
                (self.send)(from, TrafficMessage::Answer(number, sum));
            }
            TrafficMessage::Answer(number, traffic) => {
                if let Some(asker) = self.awaited.lock().remove(&number) {
                    _ = asker.send(traffic);
                }
            }
        }
    }

    pub async fn survey(&self, mut nodes: Vec<NodeId>) -> TrafficSurvey {
        let mut last = self.last.lock().await;
        if let Some((_, survey)) = last.as_ref().filter(|(at, _)| at.elapsed() < FRESH_FOR) {
            return survey.clone();
        }
        nodes.retain(|&node| node != self.me);
        nodes.sort_unstable();
        let mut traffic = self.own();
        let parties = nodes.chunks(nodes.len().div_ceil(PARTIES).max(1));
        join_all(parties.map(|party| self.ask_party(party)))
            .await
            .into_iter()
            .for_each(|it| traffic.merge(it));
        let survey = TrafficSurvey { asker: self.me, nodes: nodes.len() + 1, traffic };
        last.insert((Instant::now(), survey)).1.clone()
    }

    async fn ask_party(&self, mut rest: &[NodeId]) -> Traffic {
        let (mut sum, mut relay) = (Traffic::default(), None);
        for count in CANDIDATES {
            let candidates;
            (candidates, rest) = rest.split_at(count.min(rest.len()));
            sum.merge(self.ask_each(candidates).await);
            relay = candidates.iter().find(|node| !sum.silent.contains(node));
            if relay.is_some() {
                break;
            }
        }
        let of_rest = match relay {
            Some(&relay) if !rest.is_empty() => {
                self.ask(
                    relay,
                    |number| TrafficMessage::AskOthers(number, rest.to_vec()),
                    1,
                    WAIT_FOR_A_PARTY,
                )
                .await
            }
            _ => None,
        };
        sum.merge(of_rest.unwrap_or_else(|| Traffic { unasked: rest.to_vec(), ..Traffic::default() }));
        sum
    }

    async fn ask_each(&self, nodes: &[NodeId]) -> Traffic {
        let answers =
            nodes.iter().map(|&node| self.ask(node, TrafficMessage::AskOwn, ATTEMPTS, ASK_AGAIN_AFTER));
        let mut sum = Traffic::default();
        for (answer, &node) in join_all(answers).await.into_iter().zip(nodes) {
            match answer {
                Some(traffic) => sum.merge(traffic),
                None => sum.silent.push(node),
            }
        }
        sum
    }

    async fn ask(
        &self,
        node: NodeId,
        question: impl Fn(u64) -> TrafficMessage,
        attempts: u32,
        patience: Duration,
    ) -> Option<Traffic> {
        let (number, (sender, mut answer)) = (rand::random(), oneshot::channel());
        self.awaited.lock().retain(|_, asker| !asker.is_closed());
        self.awaited.lock().insert(number, sender);
        for _ in 0..attempts {
            (self.send)(node, question(number));
            if let Ok(answer) = timeout(patience, &mut answer).await {
                return answer.ok();
            }
        }
        None
    }
}

#[cfg(test)]
mod tests {
    use std::collections::{BTreeMap, BTreeSet};
    use std::sync::OnceLock;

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
                let surveyor = Surveyor::new(me, move |to, message| {
                    fleet.dialled.lock().entry(me).or_default().insert(to);
                    if !is_lost(to.0) {
                        tokio::spawn(fleet.nodes.wait()[to.0 as usize].clone().receive(me, message));
                    }
                });
                let latencies = std::array::from_fn(|bucket| u64::from(bucket as u64 == number % 10));
                surveyor.add_step(Tally { requests: 1, latencies, ..Tally::default() });
                surveyor
            };
            fleet.nodes.get_or_init(|| (0..size).map(node).collect());
            fleet
        }

        async fn survey(&self) -> Traffic {
            let nodes = self.nodes.wait();
            nodes[0].survey(nodes.iter().map(|node| node.me).collect()).await.traffic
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
        (1..=200).for_each(|requests| fleet.nodes.wait()[1].add_step(Tally { requests, ..Tally::default() }));
        let requests = Vec::from_iter(fleet.survey().await.steps.iter().map(|step| step.requests));
        assert_eq!(requests, Vec::from_iter([201].into_iter().chain((21..200).rev())));
    }
}
