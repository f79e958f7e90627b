//! One call for a party of topics that waited together.
//!
//! The call begins only when the party is complete, so it is as fresh for each as its own would be. A failure that
//! one of them may have caused is told to none. They try again in smaller parties, and at last alone.

use std::collections::{BTreeMap, BTreeSet};
use std::ops::Bound;
use std::pin::pin;
use std::sync::Arc;
use std::time::Duration;

use tidewell_model::caller::Call;
use tidewell_model::limits::NO_ROOM_TO_GROW;
use tidewell_model::message::Issued;
use tidewell_model::request::{Request, Response, Selection};
use tidewell_model::watch::{Position, Target};
use tidewell_model::wave::is_under;
use tidewell_model::{ApiError, DocId, ErrorCode, Name, Seq, Tenant, mark};
use tokio::sync::oneshot;
use tokio::time::{Instant, timeout, timeout_at};

use super::hub::Brief;
use super::line::{Admitted, CallLine, Member, Terms};
use super::topic::{Entry, ReaderId, too_large};
use super::{PATIENCE, out_of_touch};
use crate::Gateway;
use crate::calls::{Calls, wrong_response};

/// A party that fails is divided by this, so the third try at the latest is made alone.
const PARTS: usize = 16;
pub const MOST_TOPICS: usize = PARTS * PARTS;
/// Larger reads keep the store's readers from loads and from other spaces. See `journal/fan-out.md`.
pub const TOPICS_OF_A_READ: usize = PARTS;
/// A shared read that takes longer may be waiting for another copy of one topic's document.
const SHARED_READ_PATIENCE: Duration = Duration::from_secs(2);
/// A read of derived values that takes longer is waiting for the executor, and lets the next one begin.
const DERIVED_TURN: Duration = Duration::from_millis(100);

#[derive(Clone, Copy, PartialEq, Eq)]
pub enum Need {
    Subscription,
    Documents,
    DerivedValues,
}

#[derive(Clone)]
pub enum Answer {
    Watching(Position, Tenant),
    Read(Arc<State>),
    /// Try again, in a party of at most so many.
    Divide(usize),
}

pub struct Outcome {
    pub answer: Result<Answer, ApiError>,
    /// The newest seq that the topic knew when the call began.
    pub seen: Seq,
}

/// The documents of a whole party.
pub struct State {
    pub seq: Seq,
    /// The readers up to this one had come when the read began.
    pub last_reader: ReaderId,
    docs: BTreeMap<DocId, Entry>,
}

impl State {
    pub fn part(&self, targets: &[Target]) -> BTreeMap<DocId, Entry> {
        let selected = targets.iter().flat_map(|target| {
            let from = Bound::Included(target.as_str());
            let to = if matches!(target, Target::Id(_)) { from } else { Bound::Unbounded };
            let docs = self.docs.range::<str, _>((from, to));
            docs.take_while(|(id, _)| id.starts_with(target.as_str()))
                .filter(|(id, _)| is_under(id, target.as_str()))
        });
        selected.map(|(id, entry)| (id.clone(), entry.clone())).collect()
    }
}

/// `None` if `limit` has passed.
pub async fn call_in_turn(
    gateway: &Gateway,
    brief: &Brief,
    need: Need,
    terms: Terms,
    limit: &mut Instant,
) -> Option<Outcome> {
    let line = match need {
        Need::Subscription => &brief.lines.for_subscribing,
        Need::Documents => &brief.lines.for_store,
        Need::DerivedValues => &brief.lines.for_derived,
    };
    loop {
        let (outcome, told) = oneshot::channel();
        let member = Member { id: brief.id, targets: brief.targets.clone(), outcome };
        if let Admitted::Own(turn, party) = line.take_turn(member, terms, limit).await? {
            let call = call_for(gateway, &brief.space, need, terms, party, line);
            let mut call = pin!(timeout_at(*limit, call));
            let longest_turn = if need == Need::DerivedValues { DERIVED_TURN } else { PATIENCE };
            let in_turn = timeout(longest_turn, call.as_mut()).await;
            drop(turn);
            match in_turn {
                Ok(ended) => ended.ok()?,
                Err(_) => call.await.ok()?,
            }
        }
        // None comes if the topic that made the call has run out of patience, of which this one may have more.
        if let Ok(outcome) = timeout_at(*limit, told).await.ok()? {
            return Some(outcome);
        }
    }
}

async fn call_for(
    gateway: &Gateway,
    space: &Name,
    need: Need,
    terms: Terms,
    party: Vec<Member>,
    line: &CallLine,
) {
    let ((stamp, seen), began) = (begin(gateway, need, &party), Instant::now());
    let targets: BTreeSet<_> = party.iter().flat_map(|member| member.targets.iter()).collect();
    let targets = targets.into_iter().cloned().collect();
    let (calls, issued, topics) = (&gateway.calls, terms.tenant.map(Issued::For), party.len());
    let (answer, concerns_all) = if need == Need::Subscription {
        let request = Request::Watch { targets, stamp, seen: seen.iter().copied().max().unwrap_or(0) };
        let answer = calls.ask_as(space, request, issued).await.and_then(|response| match response {
            Response::Watching(position, tenant) => Ok(Answer::Watching(position, tenant)),
            _ => Err(wrong_response()),
        });
        (answer, ErrorCode::Unavailable)
    } else {
        (read(calls, space, Selection::Targets(targets), issued, topics, stamp).await, ErrorCode::Overloaded)
    };
    if !answer.as_ref().is_err_and(|error| error.code.is_retryable()) {
        line.on_answer();
    } else if topics > 1 && need != Need::Subscription && began.elapsed() >= SHARED_READ_PATIENCE {
        line.on_party_gave_up();
    }
    let answer = match answer {
        Err(error) if topics > 1 && error.code != concerns_all => Ok(Answer::Divide(topics.div_ceil(PARTS))),
        answer => answer,
    };
    for (member, seen) in party.into_iter().zip(seen) {
        let _ = member.outcome.send(Outcome { answer: answer.clone(), seen });
    }
}

/// The call's number, and what each topic has seen.
fn begin(gateway: &Gateway, need: Need, party: &[Member]) -> (u64, Vec<Seq>) {
    let mut hub = gateway.watches.0.lock();
    if need != Need::Subscription {
        hub.counts.reads += party.len() as u64;
        party.iter().for_each(|member| hub.slot(member.id).is_in_doubt = false);
    }
    (hub.next_number(), party.iter().map(|member| hub.slot(member.id).topic.seen()).collect())
}

async fn read(
    calls: &Calls,
    space: &Name,
    selection: Selection,
    issued: Option<Issued>,
    topics: usize,
    last_reader: ReaderId,
) -> Result<Answer, ApiError> {
    let read = if topics == 1 {
        let read = calls.select(space, selection, issued).await;
        let is_too_large =
            |it: &ApiError| it.code == ErrorCode::LimitExceeded && !it.message.ends_with(NO_ROOM_TO_GROW);
        read.map_err(|error| if is_too_large(&error) { too_large() } else { error })?
    } else {
        mark!("topics share a read");
        let read =
            calls.read(space, Call::to_space(space, Request::Read(selection), issued), calls.deadline());
        match timeout(SHARED_READ_PATIENCE, read).await.map_err(|_| out_of_touch())?? {
            Response::Docs(read) => read,
            // There, one slow value would hold up all.
            Response::AskExecutor(_) => return Ok(Answer::Divide(1)),
            _ => return Err(wrong_response()),
        }
    };
    if read.more {
        return Err(too_large());
    }
    let docs = read.docs.iter().map(|(id, doc)| (id.clone(), Entry::new(id, doc.as_ref()))).collect();
    Ok(Answer::Read(Arc::new(State { seq: read.seq, last_reader, docs })))
}
