//! Calls to the cluster, as futures.
//!
//! Threads keep to lanes of their own, so that only a reply ever contends with a request. No lock is
//! held while a message is sent, because its reply may arrive within that call.

use std::num::NonZero;
use std::sync::Arc;
use std::sync::atomic::{AtomicUsize, Ordering};
use std::time::Duration;

use futures_util::future::join_all;
use parking_lot::Mutex;
use smallvec::SmallVec;
use tidewell_model::caller::{Call, Caller, TURNED_AWAY};
use tidewell_model::feed::Holder;
use tidewell_model::message::{CallId, Issued};
use tidewell_model::request::{Docs, Refusal, Request, Response, Selection};
use tidewell_model::routing::Route;
use tidewell_model::storage::HashRange;
use tidewell_model::time::TICK;
use tidewell_model::version::SEVENTH;
use tidewell_model::{
    ApiError, BootId, ErrorCode, Message, Millis, Name, NodeId, Seq, SpaceHash, Tenant, Text,
};
use tokio::sync::{Notify, OwnedSemaphorePermit, oneshot};

use crate::roll_call::RollCall;
use crate::turns::Turns;
use crate::{Backend, FIRST_LANE};

/// How long a request is tried before the client gets 503.
pub const PATIENCE: Millis = 5_000;
/// Before the store is asked again who holds the lease.
const RETRY_PAUSE: Duration = Duration::from_millis(10);
/// The same while a holder has not answered.
const HOLDER_CHECKS: Duration = Duration::from_millis(700);
/// How many reads one space may have at the stores at once, whose reader threads all spaces share.
const READS_OF_A_SPACE: usize = 64;
const MAX_LANES: usize = 8;
/// How often the calls of clients that have left are dropped, with the payloads that they hold, and
/// those for shards that are out of reach are refused.
const SWEEP_TICKS: usize = 5;
/// A sweep looks at every call, so a backlog makes sweeps rarer.
const CALLS_SWEPT_PER_TICK: usize = 16;
const MOST_SWEEP_TICKS: usize = 25;
/// The number of such a call is the node that it went to.
const ROLL_CALL_LANE: u16 = u16::MAX;

struct Waiter {
    answer: oneshot::Sender<Result<Response, ApiError>>,
    since: Millis,
    /// A store works on a read also after its client has left.
    turn: Option<OwnedSemaphorePermit>,
}

struct Lane {
    caller: Mutex<Caller<Waiter>>,
    /// Wakes the lane's clock, which stands still while no call is pending.
    busy: Notify,
}

pub struct Calls {
    backend: Arc<dyn Backend>,
    lanes: Vec<Lane>,
    reads: Turns,
    pub boot: BootId,
    roll_call: Mutex<RollCall>,
}

impl Calls {
    pub fn new(boot: BootId, backend: Arc<dyn Backend>) -> Self {
        let count = std::thread::available_parallelism().map_or(1, NonZero::get).min(MAX_LANES);
        let lane = |lane| Lane { caller: Mutex::new(Caller::new(boot, lane)), busy: Notify::new() };
        let lanes = (FIRST_LANE..).take(count).map(lane).collect();
        Self { backend, lanes, reads: Turns::new(READS_OF_A_SPACE), boot, roll_call: Mutex::default() }
    }

    /// When a request that starts now is given up.
    pub fn deadline(&self) -> Millis {
        self.backend.mono() + PATIENCE
    }

    fn is_past(&self, deadline: Millis) -> bool {
        self.backend.mono() >= deadline
    }

    /// Makes a call again and again, for as long as one may take, while it is refused with this message.
    pub async fn outwait<T, Attempt: Future<Output = Result<T, ApiError>>>(
        &self,
        message: &str,
        attempt: impl Fn() -> Attempt,
    ) -> Result<T, ApiError> {
        self.repeat_while(|error| error.message == message, HOLDER_CHECKS, attempt).await
    }

    /// The same, for any refusal that may pass.
    pub async fn repeat_while<T, Attempt: Future<Output = Result<T, ApiError>>>(
        &self,
        may_pass: impl Fn(&ApiError) -> bool,
        longest_pause: Duration,
        attempt: impl Fn() -> Attempt,
    ) -> Result<T, ApiError> {
        let (deadline, mut pause) = (self.deadline(), RETRY_PAUSE);
        loop {
            match attempt().await {
                Err(error) if may_pass(&error) && !self.is_past(deadline) => {
                    tokio::time::sleep(pause).await;
                    pause = longest_pause.min(2 * pause);
                }
                answer => return answer,
            }
        }
    }

    /// Asks the leader of a space's shard.
    pub fn ask(
        &self,
        space: &Name,
        request: Request,
    ) -> impl Future<Output = Result<Response, ApiError>> + use<> {
        self.ask_as(space, request, None)
    }

    /// The same, for one tenant only.
    pub fn ask_as(
        &self,
        space: &Name,
        request: Request,
        issued: Option<Issued>,
    ) -> impl Future<Output = Result<Response, ApiError>> + use<> {
        self.call(Call::to_space(space, request, issued), self.deadline())
    }

    /// The space's tenant, and the seq from which it has been that.
    pub async fn tenancy(&self, space: &Name, issued: Option<Issued>) -> Result<(Tenant, Seq), ApiError> {
        match self.ask_as(space, Request::CheckIssued, issued).await? {
            Response::Tenancy { tenant, since } => Ok((tenant, since)),
            _ => Err(wrong_response()),
        }
    }

    /// For what does not pass the space's leader in the asker's name, such as an update that watchers share.
    pub async fn check_issued(&self, space: &Name, issued: Option<Issued>) -> Result<(), ApiError> {
        match issued {
            Some(_) => self.tenancy(space, issued).await.map(drop),
            None => Ok(()),
        }
    }

    /// Asks the store, and the lease's holder if the store's derived values may be out of date.
    pub async fn select(
        &self,
        space: &Name,
        selection: Selection,
        issued: Option<Issued>,
    ) -> Result<Docs, ApiError> {
        let deadline = self.deadline();
        let ask_store =
            || self.read(space, Call::to_space(space, Request::Read(selection.clone()), issued), deadline);
        let (mut answer, mut is_repeat) = (Ok(ask_store().await?), false);
        loop {
            answer = match answer {
                Ok(Response::Docs(docs)) => return Ok(docs),
                Ok(Response::AskExecutor(holder)) => {
                    let query =
                        self.call(Call::Query(space.clone(), holder, selection.clone(), is_repeat), deadline);
                    let answer = tokio::select! {
                        biased;
                        answer = query => answer,
                        news = until_replaced(holder, ask_store) => Ok(news),
                    };
                    is_repeat |= !answer.as_ref().is_err_and(|error| error.message == TURNED_AWAY);
                    answer
                }
                Ok(_) => return Err(wrong_response()),
                Err(error) if error.code == ErrorCode::Unavailable && !self.is_past(deadline) => {
                    tokio::time::sleep(RETRY_PAUSE).await;
                    Ok(ask_store().await?)
                }
                Err(error) => return Err(error),
            }
        }
    }

    /// Makes a call that takes up a store's reader.
    pub async fn read(&self, space: &Name, call: Call, deadline: Millis) -> Result<Response, ApiError> {
        let turn = self.reads.take(space, "the space has too many reads under way").await?;
        self.start(call, deadline, Some(turn)).await
    }

    /// Starts a call at once.
    pub fn call(
        &self,
        call: Call,
        deadline: Millis,
    ) -> impl Future<Output = Result<Response, ApiError>> + use<> {
        self.start(call, deadline, None)
    }

    fn start(
        &self,
        mut call: Call,
        deadline: Millis,
        turn: Option<OwnedSemaphorePermit>,
    ) -> impl Future<Output = Result<Response, ApiError>> + use<> {
        if let Call::Issued(_, _, issued @ Issued::Vouched { .. }) = &mut call
            && self.backend.version() < SEVENTH
        {
            *issued = issued.without_revision();
        }
        let (answer, answered) = oneshot::channel();
        let lane = self.own_lane();
        if self
            .drive(lane, |caller, now| caller.call(now, call, deadline, Waiter { answer, since: now, turn }))
            == 1
        {
            lane.busy.notify_one();
        }
        // Or a connection that has many answers would poll most of them in vain, to find its task's budget used up.
        async {
            tokio::task::unconstrained(answered)
                .await
                .unwrap_or_else(|_| Err(unavailable("the node is stopping")))
        }
    }

    /// The URL of the space's leader, if that is another node.
    pub fn leader_elsewhere(&self, space: &Name) -> Option<Text> {
        let leader = self.own_lane().caller.lock().leader(space.space_hash())?;
        self.backend.url_of_other(leader)
    }

    fn own_lane(&self) -> &Lane {
        &self.lanes[thread_number() % self.lanes.len()]
    }

    pub fn on_reply(&self, id: CallId, result: Result<Response, Refusal>) {
        if (id.boot, id.lane) == (self.boot, ROLL_CALL_LANE) {
            self.roll_call.lock().on_answer(NodeId(id.number));
            if let Err(Refusal::Elsewhere(Some(route))) = result {
                self.learn(&route);
            }
        } else if let Some(lane) = self.lane_of(id) {
            self.drive(lane, |caller, now| caller.on_reply(now, id, result));
        }
    }

    /// Changes in whose name a call's further attempts are made.
    pub fn reissue(&self, id: CallId, renew: impl FnOnce(Issued) -> Issued) {
        if let Some(lane) = self.lane_of(id) {
            lane.caller.lock().reissue(id, renew);
        }
    }

    fn lane_of(&self, id: CallId) -> Option<&Lane> {
        self.lanes.get(usize::from(id.lane.wrapping_sub(FIRST_LANE)))
    }

    /// Stretches that cover all hashes, each of which was one shard when this node last heard.
    pub fn known_ranges(&self) -> Vec<HashRange> {
        let later = Vec::from_iter(self.lanes[0].caller.lock().router().first_hashes().filter(|&it| it > 0));
        let lasts = later.iter().map(|first| first - 1).chain([SpaceHash::MAX]);
        [0].iter().chain(&later).zip(lasts).map(|(&first, last)| HashRange { first, last }).collect()
    }

    pub fn forget_routes(&self) {
        self.lanes.iter().for_each(|lane| lane.caller.lock().forget_routes());
    }

    pub fn learn(&self, route: &Route) {
        for lane in &self.lanes {
            lane.caller.lock().learn(route);
        }
    }

    pub fn on_unreachable(&self, node: NodeId) {
        self.roll_call.lock().on_unreachable(self.backend.mono(), node);
        for lane in &self.lanes {
            self.drive(lane, |caller, now| caller.on_unreachable(now, node));
        }
    }

    /// Drives timeouts and retries. Never ends.
    pub async fn keep_time(&self) {
        join_all(self.lanes.iter().map(|lane| async move {
            loop {
                lane.busy.notified().await;
                self.tick_until_idle(lane).await;
            }
        }))
        .await;
    }

    async fn tick_until_idle(&self, lane: &Lane) {
        loop {
            for ticks in 1..=MOST_SWEEP_TICKS {
                tokio::time::sleep(TICK).await;
                match self.drive(lane, Caller::tick) {
                    0 => return,
                    pending if ticks >= SWEEP_TICKS.max(pending / CALLS_SWEPT_PER_TICK) => break,
                    _ => {}
                }
            }
            self.sweep(lane);
        }
    }

    fn sweep(&self, lane: &Lane) {
        let (now, mut questions) = (self.backend.mono(), Vec::new());
        let hopeless = {
            let (mut caller, mut roll_call) = (lane.caller.lock(), self.roll_call.lock());
            caller.retain(|waiter| waiter.turn.is_some() || !waiter.answer.is_closed());
            let lateness = caller.lateness(now);
            caller.abandon(|waiter, space, route| {
                let (since, mut ask) =
                    (waiter.since + lateness, |copy| questions.push((copy, space.clone())));
                roll_call.seek_leader(now, since, route, &mut ask);
                roll_call.is_hopeless(now, since, &route.replicas, ask)
            })
        };
        for (copy, space) in questions {
            let id = CallId { boot: self.boot, lane: ROLL_CALL_LANE, number: copy.0 };
            self.backend.send(copy, Message::Call { id, space, request: Request::Status, issued: None });
        }
        for waiter in hopeless {
            let message = "this node cannot reach most of the space's copies; the request may or may not have taken effect";
            let _ = waiter.answer.send(Err(unavailable(message)));
        }
    }

    /// Gives a lane's caller an input, acts on its outputs, and returns how many calls are pending.
    fn drive(&self, lane: &Lane, input: impl FnOnce(&mut Caller<Waiter>, Millis)) -> usize {
        let now = self.backend.mono();
        let mut caller = lane.caller.lock();
        input(&mut caller, now);
        let outgoing: SmallVec<[_; 1]> = caller.outgoing.drain(..).collect();
        let finished: SmallVec<[_; 1]> = caller.finished.drain(..).collect();
        let pending = caller.in_flight();
        drop(caller);
        for (to, message) in outgoing {
            self.backend.send(to, message);
        }
        for (waiter, result) in finished {
            // The client may have left.
            let _ = waiter.answer.send(result);
        }
        pending
    }
}

/// A silent holder may be busy with this very read, so it is not asked twice. Or it may have lost the lease.
/// Ends with the store's answer, once that is no longer to ask this holder.
async fn until_replaced<F: Future<Output = Result<Response, ApiError>>>(
    holder: Holder,
    ask_store: impl Fn() -> F,
) -> Response {
    loop {
        tokio::time::sleep(HOLDER_CHECKS).await;
        match ask_store().await {
            Ok(Response::AskExecutor(now)) if (Holder { seq: holder.seq, ..now }) == holder => {}
            Ok(news) => return news,
            Err(_) => {}
        }
    }
}

fn thread_number() -> usize {
    static NEXT: AtomicUsize = AtomicUsize::new(0);
    thread_local!(static NUMBER: usize = NEXT.fetch_add(1, Ordering::Relaxed));
    NUMBER.with(|number| *number)
}

pub fn unavailable(message: impl Into<String>) -> ApiError {
    ApiError::new(ErrorCode::Unavailable, message)
}

/// The error for a response of another kind than its request calls for.
pub fn wrong_response() -> ApiError {
    unavailable("a node gave an answer that does not fit the request")
}
