//! The calls that keep subscriptions to queries going.
//!
//! Each order begins at the store, which names the holder and a seq that has committed. So a subscription finds a new
//! holder, ends with its tenant, and never goes backwards. A holder that does not answer an order is given up.

use std::sync::Arc;
use std::task::Poll;
use std::time::Duration;

use futures_util::{StreamExt, stream};
use tidewell_model::caller::Call;
use tidewell_model::message::Issued;
use tidewell_model::request::{Request, Response};
use tidewell_model::{ApiError, ErrorCode, Millis, mark};
use tokio::sync::Notify;
use tokio::time::{Instant, sleep, timeout, timeout_at};

use super::query_hub::GroupId;
use super::{PATIENCE, out_of_touch};
use crate::Gateway;
use crate::calls::wrong_response;

const ORDER_EVERY: Duration = Duration::from_secs(1);
const ORDER_PATIENCE: Millis = 2_000;
pub const RETRY_PAUSE: Duration = Duration::from_millis(100);
/// How long watches that have begun bear with a store that is too busy for them.
const BUSY_PATIENCE: Duration = Duration::from_secs(30);

/// Never ends.
pub async fn keep_subscribed(gateway: &Gateway) {
    let groups = stream::poll_fn(|context| {
        let group = gateway.watches.queries().lock().take_new_group(context.waker());
        group.map_or(Poll::Pending, |group| Poll::Ready(Some(group)))
    });
    groups.for_each_concurrent(None, |(group, nudge)| keep_group(gateway, group, nudge)).await;
}

async fn keep_group(gateway: &Gateway, group: GroupId, nudge: Arc<Notify>) {
    let hub = gateway.watches.queries();
    // Since when it has had no answer, and none but that the store is too busy.
    let (mut lost_at, mut refused_at) = (None, None);
    while !hub.lock().remove_if_done(&group) {
        let limit = *lost_at.get_or_insert_with(Instant::now) + PATIENCE;
        let ordered = timeout_at(limit, Box::pin(order(gateway, &group))).await;
        let error = match ordered.unwrap_or_else(|_| Err(out_of_touch())) {
            Ok(true) => {
                (lost_at, refused_at) = (None, None);
                _ = timeout(ORDER_EVERY, nudge.notified()).await;
                continue;
            }
            Ok(false) if Instant::now() < limit => {
                _ = timeout(RETRY_PAUSE, nudge.notified()).await;
                continue;
            }
            Ok(false) => out_of_touch(),
            Err(error) => error,
        };
        let may_pass = match error.code {
            ErrorCode::Unavailable => Instant::now() < limit,
            ErrorCode::Overloaded => {
                lost_at = None;
                hub.lock().end_watches(&group, &error, true);
                refused_at.get_or_insert_with(Instant::now).elapsed() < BUSY_PATIENCE
            }
            _ => false,
        };
        if !may_pass {
            (lost_at, refused_at) = (None, None);
            let mut hub = hub.lock();
            hub.end_watches(&group, &error, false);
            hub.break_subscription(&group);
        }
        sleep(RETRY_PAUSE).await;
    }
}

/// False if that has not shown the watches to be in touch with their space.
async fn order(gateway: &Gateway, group @ (space, tenant): &GroupId) -> Result<bool, ApiError> {
    let (hub, calls) = (gateway.watches.queries(), &gateway.calls);
    let asked_at = hub.lock().next_number();
    let found = calls.ask_as(space, Request::FindHolder, Some(Issued::For(*tenant))).await?;
    let Response::AskExecutor(holder) = found else { return Err(wrong_response()) };
    let Some(order) = hub.lock().next_order(group, calls.boot, holder, asked_at) else { return Ok(false) };
    let deadline = gateway.backend.now().mono + ORDER_PATIENCE;
    match calls.call(Call::Order(Arc::new(order)), deadline).await {
        Ok(Response::Ordered { pushed, is_behind }) => {
            hub.lock().on_ordered(group, pushed);
            Ok(!is_behind)
        }
        answer => {
            mark!("a holder does not take an order");
            hub.lock().break_subscription(group);
            Err(answer.err().unwrap_or_else(wrong_response))
        }
    }
}
