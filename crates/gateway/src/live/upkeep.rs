//! The calls that keep topics and channels going. They all run in one future, so they end with it.

use std::pin::pin;
use std::sync::Arc;
use std::task::Poll;
use std::time::Duration;

use futures_util::{StreamExt, stream};
use tidewell_model::caller::Call;
use tidewell_model::message::Issued;
use tidewell_model::request::{Request, Response, Selection};
use tidewell_model::watch::ChannelId;
use tidewell_model::{ApiError, ErrorCode, Millis, Seq, mark};
use tokio::time::{Instant, sleep, timeout, timeout_at};

use super::hub::{Chore, Errand};
use super::topic::{Entry, Topic, too_large};
use super::writers::wake_for;
use super::{PATIENCE, name_a_deletion, out_of_touch};
use crate::Gateway;
use crate::calls::wrong_response;

const RENEW_EVERY: Duration = Duration::from_secs(1);
const RENEW_PATIENCE: Millis = 3_000;
/// How long writes wait for their derived values to follow by themselves, before a read asks for them.
const SETTLING: Duration = Duration::from_millis(20);
const RETRY_PAUSE: Duration = Duration::from_millis(100);
/// A read of derived values that takes longer is waiting for the executor, and lets the next one begin.
const DERIVED_TURN: Duration = Duration::from_millis(100);

/// Never ends.
pub async fn keep_up(gateway: &Gateway) {
    let chores = stream::poll_fn(|context| {
        gateway
            .watches
            .0
            .lock()
            .take_chore(context.waker())
            .map_or(Poll::Pending, |chore| Poll::Ready(Some(chore)))
    });
    let run = |chore| async move {
        match chore {
            Chore::Topic(errand) => keep_topic(gateway, errand).await,
            Chore::Channel(id) => Box::pin(keep_channel(gateway, id)).await,
        }
    };
    chores.for_each_concurrent(None, run).await;
}

/// The answer comes only from a leader that a quorum has confirmed, so one that is cut off, paused or
/// dead cannot leave its watchers waiting.
async fn keep_channel(gateway: &Gateway, id: ChannelId) {
    loop {
        sleep(RENEW_EVERY).await;
        let Some(space) = gateway.watches.0.lock().space_to_renew(id) else { return };
        let deadline = gateway.backend.now().mono + RENEW_PATIENCE;
        let position = match gateway.calls.call(Call::Space(space, Request::RenewChannel), deadline).await {
            Ok(Response::Channel(position)) => Some(position),
            _ => None,
        };
        gateway.watches.0.lock().on_renewed(id, position);
    }
}

enum Step {
    Remove,
    Subscribe,
    Read,
    /// Gives the writes up to this seq a moment to settle.
    Settle(Seq),
    Rest,
}

fn next_step(gateway: &Gateway, errand: &Errand, overdue: Seq) -> Step {
    let mut hub = gateway.watches.0.lock();
    let slot = hub.slot(errand.id);
    let topic = &slot.topic;
    match topic.held_through() {
        _ if topic.reader_count() == 0 => Step::Remove,
        _ if topic.has_ended() => Step::Rest,
        _ if slot.channel.is_none() => Step::Subscribe,
        _ if topic.needs_read() || slot.is_in_doubt => Step::Read,
        Some(_) if topic.seq() < overdue => Step::Read,
        Some(seq) => Step::Settle(seq),
        None => Step::Rest,
    }
}

async fn keep_topic(gateway: &Gateway, errand: Arc<Errand>) {
    let (mut overdue, mut give_up_at) = (0, None);
    loop {
        let subscribes = match next_step(gateway, &errand, overdue) {
            Step::Remove => return Box::pin(remove(gateway, &errand)).await,
            Step::Subscribe => true,
            Step::Read => false,
            Step::Settle(seq) => {
                sleep(SETTLING).await;
                overdue = seq;
                continue;
            }
            Step::Rest => {
                errand.nudge.notified().await;
                continue;
            }
        };
        let limit = give_up_at.get_or_insert_with(|| Instant::now() + PATIENCE);
        // Boxed, so that a topic at rest stays small.
        let called = Box::pin(call_in_turn(gateway, &errand, subscribes, limit)).await;
        match called.ok_or_else(out_of_touch) {
            Ok(Ok(true)) => give_up_at = None,
            Ok(Ok(false)) => {}
            // A leader that has no room for the targets will have none in a moment either.
            Ok(Err(error))
                if error.code == ErrorCode::Unavailable || (error.code.is_retryable() && !subscribes) =>
            {
                sleep(RETRY_PAUSE).await;
            }
            Ok(Err(error)) | Err(error) => {
                let mut hub = gateway.watches.0.lock();
                hub.slot(errand.id).topic.end(name_a_deletion(error));
                hub.account(errand.id);
            }
        }
    }
}

/// True if the topic has got a state. `None` if `limit` has passed.
async fn call_in_turn(
    gateway: &Gateway,
    errand: &Errand,
    subscribes: bool,
    limit: &mut Instant,
) -> Option<Result<bool, ApiError>> {
    let reads_derived = !subscribes && gateway.watches.0.lock().slot(errand.id).topic.has_derived;
    let line = match (subscribes, reads_derived) {
        (true, _) => &errand.lines.for_subscribing,
        (_, true) => &errand.lines.for_derived,
        _ => &errand.lines.for_store,
    };
    let turn = line.take_turn(limit).await?;
    let mut call = pin!(timeout_at(*limit, async {
        if subscribes {
            subscribe(gateway, errand).await.map(|()| false)
        } else {
            read(gateway, errand).await
        }
    }));
    let outcome = match timeout(if reads_derived { DERIVED_TURN } else { PATIENCE }, call.as_mut()).await {
        Ok(outcome) => outcome,
        Err(_) => {
            drop(turn);
            call.await
        }
    };
    let outcome = outcome.ok()?;
    if !outcome.as_ref().is_err_and(|error| error.code.is_retryable()) {
        line.on_answer();
    }
    Some(outcome)
}

fn known_by(topic: &Topic) -> (Seq, Option<Issued>) {
    (topic.seen(), topic.tenant.map(Issued::For))
}

async fn subscribe(gateway: &Gateway, errand: &Errand) -> Result<(), ApiError> {
    let (stamp, (seen, issued)) = {
        let mut hub = gateway.watches.0.lock();
        (hub.next_number(), known_by(&hub.slot(errand.id).topic))
    };
    let request = Request::Watch { targets: errand.targets.to_vec(), stamp, seen };
    let Response::Watching(position, tenant) = gateway.calls.ask_as(&errand.space, request, issued).await?
    else {
        return Err(wrong_response());
    };
    let mut hub = gateway.watches.0.lock();
    hub.slot(errand.id).topic.tenant = Some(tenant);
    hub.attach(errand.id, &position);
    Ok(())
}

async fn read(gateway: &Gateway, errand: &Errand) -> Result<bool, ApiError> {
    let (last_reader, (seen, issued)) = {
        let mut hub = gateway.watches.0.lock();
        hub.counts.reads += 1;
        hub.slot(errand.id).is_in_doubt = false;
        (hub.next_number(), known_by(&hub.slot(errand.id).topic))
    };
    let read = gateway.calls.select(&errand.space, Selection::Targets(errand.targets.to_vec()), issued).await;
    let read = match read {
        Ok(read) if read.more => return Err(too_large()),
        Err(error) if error.code == ErrorCode::LimitExceeded => return Err(too_large()),
        read => read.inspect_err(|_| gateway.watches.0.lock().slot(errand.id).is_in_doubt = true)?,
    };
    let docs = read.docs.iter().map(|(id, doc)| (id.clone(), Entry::new(id, doc.as_ref()))).collect();
    let mut hub = gateway.watches.0.lock();
    if read.seq < seen {
        mark!("a read is older than what a topic had seen before it");
        // Commits were lost. The leader learns that as the topic subscribes again, and leaps over their seqs.
        hub.detach(errand.id);
        return Ok(false);
    }
    let slot = hub.slot(errand.id);
    if !slot.topic.has_ended() {
        wake_for(errand.space.space_hash());
        // The state is good even if the channel has broken meanwhile. It just cannot be followed.
        slot.topic.on_read(read.seq, docs, last_reader);
        if slot.channel.is_none() {
            mark!("a channel breaks during a read");
            slot.topic.stop_following();
        }
    }
    hub.account(errand.id);
    Ok(true)
}

/// A new watcher never joins a topic that has lost its last one, so none can have come meanwhile.
async fn remove(gateway: &Gateway, errand: &Errand) {
    let request = {
        let mut hub = gateway.watches.0.lock();
        let targets = hub.remove_topic(errand.id);
        (!targets.is_empty()).then(|| Request::Unwatch { targets, stamp: hub.next_number() })
    };
    if let Some(request) = request {
        // If this fails, the leader pushes more than is needed until the channel ends.
        let _ = gateway.calls.ask(&errand.space, request).await;
    }
}
