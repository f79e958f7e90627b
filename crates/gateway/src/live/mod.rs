//! Watches.
//!
//! Watchers of the same targets share a *topic*, which holds their state once, rendered. A topic first
//! has the shard's leader push it the writes to its targets, then reads them, and from there on applies
//! the pushes that are newer than its state. The read is issued only while the channel is known to have
//! no gap, so each commit is in the read or in a push. A gap or a lost leader starts this over.
//!
//! Stored derived values may trail their documents. A topic that has any shows a state only if the
//! leader called it settled, or if it comes from a read, which brings them up to date.
//!
//! `topic` is the state and its readers, `hub` routes pushes to topics, and `upkeep` makes the calls, which
//! wait in a `line`. Topics that wait together make one call, as a `party`.
//!
//! Results of queries come from the space's holder instead. `query_hub` takes them in, and `subscriber` makes the calls.
//!
//! Pushes and results wait in the `inbox` for the first of the `writers`, which also makes all those calls.

mod goals;
mod hub;
mod inbox;
mod line;
mod party;
mod query_hub;
mod query_memory;
mod query_watcher;
mod subscriber;
mod targets;
mod topic;
mod upkeep;
mod watcher;
mod writers;

use std::future::poll_fn;
use std::sync::Arc;
use std::task::Poll;
use std::time::Duration;

use futures_util::future::join3;
use parking_lot::Mutex;
use tidewell_model::message::Issued;
use tidewell_model::subscription::WatchId;
use tidewell_model::{ApiError, ErrorCode, Name, Seq};

use crate::Gateway;
use crate::bounds::{Bounds, Use};
use crate::calls::{Calls, unavailable};
pub use inbox::News;
pub use query_watcher::QueryWatcher;
pub use targets::{require_rights, targets};
pub use watcher::{Framing, HEARTBEAT, Watcher};
pub use writers::{Writers, shared_with_writers};

/// How long a watch may be out of touch with its space, or without room for an update, before it ends.
const PATIENCE: Duration = Duration::from_secs(10);

fn out_of_touch() -> ApiError {
    unavailable(format!("the space could not be reached for {PATIENCE:?}"))
}

/// What a watcher is told of the error that ended its watch. One of another tenant is refused as any of its requests
/// would be, and the admin's may begin again with the present one.
async fn explain(calls: &Calls, space: &Name, issued: Option<Issued>, error: ApiError) -> ApiError {
    if error.code == ErrorCode::Unavailable {
        return error;
    }
    match calls.check_issued(space, issued).await {
        Err(refusal) => refusal,
        Ok(()) if error.code == ErrorCode::WrongTenant => {
            unavailable("the space has been deleted or restored since the watch began")
        }
        Ok(()) => error,
    }
}

/// How a watcher is given a seq to reach while it waits for an update. It must not be used after the watcher.
pub enum Reach {
    Topic(hub::TopicId, topic::ReaderId),
    Query(WatchId),
}

/// Takes in the news, and makes the calls that keep watches going. Never ends.
pub async fn keep_up(gateway: Arc<Gateway>) {
    let take_in = poll_fn(|context| {
        let news = gateway.watches.2.lock().take(context.waker());
        news.into_iter().for_each(|news| gateway.watches.on_news(news, &gateway.calls));
        Poll::<()>::Pending
    });
    join3(take_in, upkeep::keep_up(&gateway), subscriber::keep_subscribed(&gateway)).await;
}

pub struct Watches(Mutex<hub::Hub>, Mutex<query_hub::QueryHub>, Mutex<inbox::Inbox>);

impl Watches {
    pub fn within(bounds: &Bounds) -> Self {
        let queries = query_hub::QueryHub::within(bounds.shared_with(Use::Queries));
        Self(hub::Hub::within(bounds.shared_with(Use::Watches)).into(), queries.into(), Mutex::default())
    }

    pub fn tell(&self, news: News) {
        let waker = self.2.lock().add(news);
        waker.into_iter().for_each(std::task::Waker::wake);
    }

    fn on_news(&self, news: News, calls: &Calls) {
        match news {
            News::Push(from, push) => {
                let docs =
                    push.docs.iter().map(|(id, doc)| (id.clone(), topic::Entry::new(id, doc.as_ref())));
                let docs = docs.collect();
                writers::wake_for(push.space.space_hash());
                self.0.lock().on_push(from, &push, docs);
            }
            News::Continuation(from, it) => self.0.lock().on_continuation(from, &it),
            News::Results(results) => {
                writers::wake_for(results.subscription.number);
                self.queries().lock().on_results(results);
            }
            News::Tally(id, answer) => calls.on_reply(id, Ok(*answer)),
            News::Unreachable(node) => {
                self.0.lock().on_unreachable(node);
                self.queries().lock().on_unreachable(node);
            }
        }
    }

    fn queries(&self) -> &Mutex<query_hub::QueryHub> {
        &self.1
    }

    /// Asks for an update at `seq` or later, which is empty if nothing has changed.
    pub fn reach(&self, watcher: &Reach, seq: Seq) {
        match watcher {
            Reach::Topic(topic, reader) => self.0.lock().reach(*topic, *reader, seq),
            Reach::Query(watch) => self.queries().lock().reach(*watch, seq),
        }
    }

    pub fn counts(&self) -> hub::Counts {
        let (of_targets, of_queries) = (self.0.lock().counts, self.queries().lock().counts);
        hub::Counts {
            watchers: of_targets.watchers + of_queries.watchers,
            bytes: of_targets.bytes + of_queries.bytes,
            pushes: of_targets.pushes + of_queries.pushes,
            broken_channels: of_targets.broken_channels + of_queries.broken_channels,
            ..of_targets
        }
    }
}
