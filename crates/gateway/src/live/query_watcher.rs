//! One client's watch of a query, as a chain of long polls.
//!
//! Only the executor knows what a query has read, so it holds each poll until the result differs from the last.
//! Each poll begins at the store, so a watch finds a new holder, and never goes backwards.

use std::sync::Arc;
use std::time::Duration;

use bytes::Bytes;
use tidewell_model::message::Issued;
use tidewell_model::request::{Docs, QueryCall, Selection};
use tidewell_model::{ApiError, ErrorCode, Name};
use tokio::task::JoinSet;
use tokio::time::{Instant, sleep, sleep_until};

use super::topic::{Entry, Update};
use super::watcher::{Framing, hold_rendered};
use super::{PATIENCE, name_a_deletion};
use crate::Gateway;
use crate::calls::{unavailable, wrong_response};

/// The least time between two polls, and between two that an executor was too busy to hold.
const AFTER_NEWS: Duration = Duration::from_millis(20);
const AFTER_NONE: Duration = Duration::from_secs(1);
const FIRST_RETRY: Duration = Duration::from_millis(100);
/// How long a watch that has begun goes on asking an executor that is too busy for it.
const BUSY_PATIENCE: Duration = Duration::from_secs(30);

pub struct QueryWatcher {
    gateway: Arc<Gateway>,
    space: Name,
    call: QueryCall,
    issued: Option<Issued>,
    next_poll: Instant,
}

impl QueryWatcher {
    pub fn new(gateway: &Arc<Gateway>, space: Name, call: QueryCall, issued: Option<Issued>) -> Self {
        Self { gateway: gateway.clone(), space, call, issued, next_poll: Instant::now() }
    }

    pub async fn next(&mut self, framing: Framing) -> Result<Bytes, ApiError> {
        let mut patience = PATIENCE;
        loop {
            sleep_until(self.next_poll).await;
            // In a task of its own: this future is not polled while its client is slow, and a poll holds one
            // of the space's turns to read.
            let (began, mut task) = (Instant::now(), JoinSet::new());
            task.spawn(poll(self.gateway.clone(), self.space.clone(), self.call.clone(), self.issued));
            let polled = task.join_next().await.and_then(Result::ok);
            let mut docs = polled.unwrap_or_else(|| Err(unavailable("the node is stopping")))?;
            // The admin's token outlasts a deletion, but the watch must not.
            self.issued.get_or_insert(Issued::AtSeq(docs.seq));
            let Some((id, Some(found))) = docs.docs.pop() else { return Err(wrong_response()) };
            let digest = Some(QueryCall::digest(&found.value));
            self.next_poll = began + AFTER_NONE;
            if digest == self.call.unless {
                continue;
            }
            let update =
                Update { seq: docs.seq, reset: true, docs: [Entry::new(&id, Some(&found)).text].into() };
            match hold_rendered(&self.gateway, &self.space, &update, framing) {
                Err(_) if !patience.is_zero() => patience = patience.saturating_sub(AFTER_NONE),
                held => {
                    (self.call.unless, self.next_poll) = (digest, began + AFTER_NEWS);
                    return held;
                }
            }
        }
    }
}

async fn poll(
    gateway: Arc<Gateway>,
    space: Name,
    mut call: QueryCall,
    issued: Option<Issued>,
) -> Result<Docs, ApiError> {
    let (began, has_begun, mut pause) = (Instant::now(), call.unless.is_some(), FIRST_RETRY);
    let held_for = Duration::from_millis(Selection::Query(Box::new(call.clone())).wait());
    let mut out_of_touch_at = began + held_for + PATIENCE;
    loop {
        match gateway.calls.select(&space, Selection::Query(Box::new(call.clone())), issued).await {
            Err(error) if error.code == ErrorCode::Unavailable && Instant::now() < out_of_touch_at => {}
            Err(error)
                if error.code == ErrorCode::Overloaded && has_begun && began.elapsed() < BUSY_PATIENCE =>
            {
                out_of_touch_at = Instant::now() + PATIENCE;
            }
            Err(error) if matches!(issued, Some(Issued::AtSeq(_))) => return Err(name_a_deletion(error)),
            outcome => return outcome,
        }
        // A call that is not held shows at once whether the executor is back.
        call.unless = None;
        sleep(pause).await;
        pause = AFTER_NONE.min(2 * pause);
    }
}
