//! The calls that keep topics and channels going. They all run in one future, so they end with it.

use std::sync::Arc;
use std::task::Poll;
use std::time::Duration;

use futures_util::{StreamExt, stream};
use tidewell_model::caller::Call;
use tidewell_model::request::{Request, Response};
use tidewell_model::watch::ChannelId;
use tidewell_model::{ApiError, ErrorCode, Millis, Seq, mark};
use tokio::time::{Instant, sleep};

use super::hub::{Brief, Chore};
use super::line::Terms;
use super::party::{Answer, MOST_TOPICS, Need, Outcome, State, TOPICS_OF_A_READ, call_in_turn};
use super::topic::Topic;
use super::writers::wake_for;
use super::{PATIENCE, out_of_touch};
use crate::Gateway;

/// A node has a channel to each lane of each shard. All are renewed at the same moment, so that they share packets.
const RENEW_EVERY: Millis = 1_000;
const RENEW_PATIENCE: Millis = 3_000;
/// How long writes wait for their derived values to follow by themselves, before a read asks for them.
const SETTLING: Duration = Duration::from_millis(20);
const RETRY_PAUSE: Duration = Duration::from_millis(100);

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
            Chore::Topic(brief) => keep_topic(gateway, brief).await,
            Chore::Channel(id) => Box::pin(keep_channel(gateway, id)).await,
        }
    };
    chores.for_each_concurrent(None, run).await;
}

/// The answer comes only from a leader that a quorum has confirmed, so one that is cut off, paused or
/// dead cannot leave its watchers waiting.
async fn keep_channel(gateway: &Gateway, id: ChannelId) {
    loop {
        sleep(Duration::from_millis(RENEW_EVERY - gateway.backend.mono() % RENEW_EVERY)).await;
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

fn next_step(gateway: &Gateway, brief: &Brief, overdue: Seq) -> Step {
    let mut hub = gateway.watches.0.lock();
    let slot = hub.slot(brief.id);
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

async fn keep_topic(gateway: &Gateway, brief: Arc<Brief>) {
    let (mut overdue, mut give_up_at, mut most_topics) = (0, None, MOST_TOPICS);
    let mut last_refusal = None;
    loop {
        let subscribes = match next_step(gateway, &brief, overdue) {
            Step::Remove => return Box::pin(remove(gateway, &brief)).await,
            Step::Subscribe => true,
            Step::Read => false,
            Step::Settle(seq) => {
                sleep(SETTLING).await;
                overdue = seq;
                continue;
            }
            Step::Rest => {
                brief.nudge.notified().await;
                continue;
            }
        };
        let limit = give_up_at.get_or_insert_with(|| Instant::now() + PATIENCE);
        let (need, terms) = wish(&gateway.watches.0.lock().slot(brief.id).topic, subscribes, most_topics);
        let newest_reader = || gateway.watches.0.lock().slot(brief.id).topic.newest_reader();
        let asked_for = newest_reader();
        // Boxed, so that a topic at rest stays small.
        let Some(Outcome { answer, seen }) =
            Box::pin(call_in_turn(gateway, &brief, need, terms, limit)).await
        else {
            end(gateway, &brief, last_refusal.take().map_or_else(out_of_touch, |it: Box<ApiError>| *it));
            continue;
        };
        if !subscribes && !matches!(answer, Ok(Answer::Read(_))) {
            gateway.watches.0.lock().slot(brief.id).is_in_doubt = true;
        }
        match answer {
            Ok(Answer::Watching(position, tenant)) => {
                let mut hub = gateway.watches.0.lock();
                hub.slot(brief.id).topic.tenant = Some(tenant);
                hub.attach(brief.id, &position);
            }
            Ok(Answer::Read(state)) => {
                if take_state(gateway, &brief, &state, seen) {
                    (give_up_at, most_topics, last_refusal) = (None, MOST_TOPICS, None);
                }
            }
            Ok(Answer::Divide(topics)) => most_topics = topics,
            // A leader that has no room for the targets will have none in a moment either.
            Err(error)
                if error.code == ErrorCode::Unavailable || (error.code.is_retryable() && !subscribes) =>
            {
                last_refusal = (error.code == ErrorCode::Overloaded).then(|| Box::new(error));
                sleep(RETRY_PAUSE).await;
            }
            // The fault may have ended before the newest reader came. Further ones must not put the failure off.
            Err(error) if error.code == ErrorCode::LoadFailed && newest_reader() > asked_for => {
                gateway.watches.0.lock().close_to_newcomers(brief.id);
                (give_up_at, last_refusal) = (None, Some(Box::new(error)));
            }
            Err(error) => end(gateway, &brief, error),
        }
    }
}

fn end(gateway: &Gateway, brief: &Brief, error: ApiError) {
    let mut hub = gateway.watches.0.lock();
    hub.slot(brief.id).topic.end(error);
    hub.account(brief.id);
}

fn wish(topic: &Topic, subscribes: bool, most_topics: usize) -> (Need, Terms) {
    let (need, most_topics) = match (subscribes, topic.has_derived) {
        (true, _) => (Need::Subscription, most_topics),
        (_, false) => (Need::Documents, most_topics.min(TOPICS_OF_A_READ)),
        _ if topic.needs_read() => (Need::DerivedValues, most_topics.min(TOPICS_OF_A_READ)),
        // The store's values are probably behind, and only the store answers a party.
        _ => (Need::DerivedValues, 1),
    };
    (need, Terms { tenant: topic.tenant, most_topics })
}

/// True if the topic has got a state.
fn take_state(gateway: &Gateway, brief: &Brief, read: &State, seen: Seq) -> bool {
    let docs = read.part(&brief.targets);
    let mut hub = gateway.watches.0.lock();
    if read.seq < seen {
        mark!("a read is older than what a topic had seen before it");
        // Commits were lost. The leader learns that as the topic subscribes again, and leaps over their seqs.
        hub.detach(brief.id);
        return false;
    }
    let slot = hub.slot(brief.id);
    if !slot.topic.has_ended() {
        wake_for(brief.space.space_hash());
        // The state is good even if the channel has broken meanwhile. It just cannot be followed.
        slot.topic.on_read(read.seq, docs, read.last_reader);
        if slot.channel.is_none() {
            mark!("a channel breaks during a read");
            slot.topic.stop_following();
        }
    }
    hub.account(brief.id);
    true
}

/// A new watcher never joins a topic that has lost its last one, so none can have come meanwhile.
async fn remove(gateway: &Gateway, brief: &Brief) {
    let request = {
        let mut hub = gateway.watches.0.lock();
        let targets = hub.remove_topic(brief.id);
        (!targets.is_empty()).then(|| Request::Unwatch { targets, stamp: hub.next_number() })
    };
    if let Some(request) = request {
        // If this fails, the leader pushes more than is needed until the channel ends.
        let _ = gateway.calls.ask(&brief.space, request).await;
    }
}
