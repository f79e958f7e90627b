//! What joins an attempt under way to its shard, in both directions.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering::Relaxed};

use parking_lot::Mutex;
use tidewell_model::storage::HashRange;
use tidewell_store::{AttemptId, HttpAnswer, HttpNews, HttpTicket};
use tokio::sync::Notify;

use crate::store::inbox::{Input, StoreInbox};

pub struct Reins {
    id: AttemptId,
    is_limited: bool,
    inbox: Arc<StoreInbox>,
    has_left: AtomicBool,
    go_on: Notify,
    stop: Notify,
}

impl Reins {
    fn report(&self, news: HttpNews) {
        self.inbox.mailbox.put(Input::Http(news.into()));
    }

    /// Comes just before the request is handed to a connection.
    pub fn note_leaving(&self) {
        if !self.has_left.swap(true, Relaxed) && self.is_limited {
            self.report(HttpNews::Left(self.id.clone()));
        }
    }

    pub fn has_left(&self) -> bool {
        self.has_left.load(Relaxed)
    }

    /// Ends once the part has committed.
    pub async fn hand_over(&self, part: String) {
        self.report(HttpNews::Part(self.id.clone(), part));
        self.go_on.notified().await;
    }

    pub async fn stopped(&self) {
        self.stop.notified().await;
    }
}

#[derive(Default)]
pub struct UnderWay(Mutex<BTreeMap<AttemptId, Arc<Reins>>>);

impl UnderWay {
    pub fn begin(&self, ticket: &HttpTicket, inbox: &Arc<StoreInbox>) -> Arc<Reins> {
        let (has_left, go_on, stop) = Default::default();
        let (id, is_limited, inbox) = (ticket.id(), ticket.is_limited, inbox.clone());
        let reins = Arc::new(Reins { id, is_limited, inbox, has_left, go_on, stop });
        self.0.lock().insert(ticket.id(), reins.clone());
        reins
    }

    pub fn end(&self, reins: &Reins, answer: HttpAnswer) {
        self.0.lock().remove(&reins.id);
        reins.report(answer.having_left(reins.has_left()).into());
    }

    pub fn go_on(&self, id: &AttemptId) {
        self.0.lock().get(id).inspect(|reins| reins.go_on.notify_one());
    }

    pub fn stop(&self, id: &AttemptId) {
        self.0.lock().get(id).inspect(|reins| reins.stop.notify_one());
    }

    pub fn stop_all(&self, range: HashRange) {
        let all = self.0.lock();
        all.values()
            .filter(|it| range.contains(it.id.space.space_hash()))
            .for_each(|it| it.stop.notify_one());
    }
}
