//! One client's watch of a query, as a chain of long polls.
//!
//! Only the executor knows what a query has read, so it holds each poll until the result differs from the last.
//! Each poll begins at the store, so a watch finds a new holder, and never goes backwards.

use std::sync::Arc;
use std::time::Duration;

use bytes::Bytes;
use tidewell_model::message::Issued;
use tidewell_model::request::{QueryCall, Selection};
use tidewell_model::{ApiError, Name};
use tokio::time::{Instant, sleep_until};

use super::topic::{Entry, Update};
use super::watcher::{Framing, hold_rendered};
use crate::Gateway;
use crate::calls::wrong_response;

/// The least time between two polls, and between two that an executor was too busy to hold.
const AFTER_NEWS: Duration = Duration::from_millis(20);
const AFTER_NONE: Duration = Duration::from_secs(1);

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
        loop {
            sleep_until(self.next_poll).await;
            let (began, selection) = (Instant::now(), Selection::Query(Box::new(self.call.clone())));
            let mut docs = self.gateway.calls.select(&self.space, selection, self.issued).await?;
            let Some((id, Some(found))) = docs.docs.pop() else { return Err(wrong_response()) };
            let digest = Some(QueryCall::digest(&found.value));
            self.next_poll = began + AFTER_NONE;
            if digest == self.call.unless {
                continue;
            }
            let update =
                Update { seq: docs.seq, reset: true, docs: [Entry::new(&id, Some(&found)).text].into() };
            if let Some(text) = hold_rendered(&self.gateway, &self.space, &update, framing) {
                (self.call.unless, self.next_poll) = (digest, began + AFTER_NEWS);
                return Ok(text);
            }
        }
    }
}
