//! The line in which one space's topics wait to call the cluster. The one whose turn it is takes others along.

use std::collections::BTreeMap;
use std::pin::pin;
use std::sync::Arc;

use parking_lot::Mutex;
use tidewell_model::watch::Target;
use tidewell_model::{Tenant, limits};
use tokio::sync::{Semaphore, SemaphorePermit, oneshot};
use tokio::task::yield_now;
use tokio::time::{Instant, timeout_at};

use super::hub::TopicId;
use super::party::Outcome;

const READS_AT_ONCE: usize = 16;
/// They take up no reader, and their answers are small.
const SUBSCRIPTIONS_AT_ONCE: usize = 32;

/// Only topics that agree in this share a call.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
pub struct Terms {
    pub tenant: Option<Tenant>,
    pub most_topics: usize,
}

pub struct Member {
    pub id: TopicId,
    pub targets: Arc<[Target]>,
    pub outcome: oneshot::Sender<Outcome>,
}

struct Waiting {
    member: Member,
    /// Its end tells the topic that it has been taken along.
    _place: oneshot::Sender<()>,
}

pub enum Admitted<'a> {
    /// The topic makes the call for these, of which it is one.
    Own(SemaphorePermit<'a>, Vec<Member>),
    TakenAlong,
}

pub struct CallLine {
    turns: Semaphore,
    waiting: Mutex<BTreeMap<(Terms, TopicId), Waiting>>,
    answered_at: Mutex<Option<Instant>>,
    is_stalled: Mutex<bool>,
}

impl CallLine {
    fn new(at_once: usize) -> Self {
        let (waiting, answered_at, is_stalled) = Default::default();
        Self { turns: Semaphore::new(at_once), waiting, answered_at, is_stalled }
    }

    /// `None` once `limit` has passed.
    pub async fn take_turn(&self, member: Member, terms: Terms, limit: &mut Instant) -> Option<Admitted<'_>> {
        let (key, (_place, taken_along)) = ((terms, member.id), oneshot::channel());
        self.waiting.lock().insert(key, Waiting { member, _place });
        let permit = self.wait(limit, async {
            // Lets those that were woken with it join the line.
            yield_now().await;
            tokio::select! {
                biased;
                _ = taken_along => None,
                permit = self.turns.acquire() => permit.ok(),
            }
        });
        let permit = permit.await.flatten();
        let Some(first) = self.waiting.lock().remove(&key) else { return Some(Admitted::TakenAlong) };
        Some(Admitted::Own(permit?, self.gather(first.member, terms)))
    }

    /// Together they have no more targets than one watch may have.
    fn gather(&self, first: Member, terms: Terms) -> Vec<Member> {
        if *self.is_stalled.lock() {
            return vec![first];
        }
        let mut waiting = self.waiting.lock();
        let mut targets = first.targets.len();
        let others = waiting.range((terms, 0)..=(terms, TopicId::MAX)).take(terms.most_topics - 1);
        let others = others.take_while(|(_, other)| {
            targets += other.member.targets.len();
            targets <= limits::WATCH_TARGETS
        });
        let keys: Vec<_> = others.map(|(key, _)| *key).collect();
        keys.iter().filter_map(|key| waiting.remove(key)).map(|other| other.member).chain([first]).collect()
    }

    /// Puts `limit` off for as long as the calls ahead get answers, since the space is then within reach,
    /// however long the line.
    async fn wait<T>(&self, limit: &mut Instant, turn: impl Future<Output = T>) -> Option<T> {
        let (came, first_limit, mut turn) = (Instant::now(), *limit, pin!(turn));
        loop {
            let turn = timeout_at(*limit, turn.as_mut()).await;
            *limit = first_limit + self.answered_at.lock().unwrap_or(came).saturating_duration_since(came);
            if turn.is_ok() || *limit <= Instant::now() {
                return turn.ok();
            }
        }
    }

    /// Topics call alone until the next answer. Otherwise a slow store would be given up on by party after party.
    pub fn on_party_gave_up(&self) {
        *self.is_stalled.lock() = true;
    }

    pub fn on_answer(&self) {
        *self.is_stalled.lock() = false;
        *self.answered_at.lock() = Some(Instant::now());
    }
}

pub struct Lines {
    pub for_subscribing: CallLine,
    pub for_store: CallLine,
    /// Reads of derived values, which may have to wait for an executor and its loads.
    pub for_derived: CallLine,
}

impl Default for Lines {
    fn default() -> Self {
        Self {
            for_subscribing: CallLine::new(SUBSCRIPTIONS_AT_ONCE),
            for_store: CallLine::new(READS_AT_ONCE),
            for_derived: CallLine::new(READS_AT_ONCE),
        }
    }
}
