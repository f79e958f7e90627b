//! One client's watch of a query, as a chain of long polls.
//!
//! Only the executor knows what a query has read, so it holds each poll until the result differs from the last.
//! Each poll begins at the store, so a watch finds a new holder, and never goes backwards.
//! A seq to reach costs one call that is not held. The poll stays beside it, since the executor would keep it anyway.

use std::sync::Arc;
use std::time::Duration;

use bytes::Bytes;
use tidewell_model::message::Issued;
use tidewell_model::request::{Docs, QueryCall, Selection};
use tidewell_model::{ApiError, ErrorCode, Name, Seq};
use tokio::sync::{OnceCell, watch};
use tokio::task::JoinSet;
use tokio::time::{Instant, sleep, sleep_until};

use super::topic::{Entry, Update};
use super::watcher::{Framing, hold_rendered};
use super::{PATIENCE, Reach, name_a_deletion};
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
    /// If the watcher names no tenant, the first poll asks for the present one.
    issued: Arc<OnceCell<Issued>>,
    names_tenant: bool,
    polled_at: Instant,
    /// From then until the next poll.
    pause: Duration,
    /// The poll under way, and what had been told when it began.
    held: Option<(Task, Seq)>,
    /// The seq of the last update.
    told: Seq,
    goal: (watch::Sender<Seq>, watch::Receiver<Seq>),
}

/// A poll in a task of its own: a watcher is not polled while its client is slow, and a poll holds one of the
/// space's turns to read.
struct Task(JoinSet<Result<Docs, ApiError>>);

impl Task {
    async fn answer(&mut self) -> Result<Docs, ApiError> {
        let polled = self.0.join_next().await.and_then(Result::ok);
        polled.unwrap_or_else(|| Err(unavailable("the node is stopping")))
    }
}

impl QueryWatcher {
    pub fn new(gateway: &Arc<Gateway>, space: Name, call: QueryCall, issued: Option<Issued>) -> Self {
        let (polled_at, pause, goal) = (Instant::now(), Duration::ZERO, watch::channel(0));
        let (names_tenant, issued) = (issued.is_some(), Arc::new(OnceCell::new_with(issued)));
        Self {
            gateway: gateway.clone(),
            space,
            call,
            issued,
            names_tenant,
            polled_at,
            pause,
            held: None,
            told: 0,
            goal,
        }
    }

    pub fn reach(&self) -> Reach {
        Reach::Query(self.goal.0.clone())
    }

    pub async fn next(&mut self, framing: Framing) -> Result<Bytes, ApiError> {
        let mut patience = PATIENCE;
        loop {
            let answer = self.next_answer().await;
            let mut docs = if self.names_tenant { answer? } else { answer.map_err(name_a_deletion)? };
            let tenant = self.issued.get().ok_or_else(wrong_response)?.tenant();
            let Some((id, Some(found))) = docs.docs.pop() else { return Err(wrong_response()) };
            let digest = Some(QueryCall::digest(&found.value));
            let update = if digest != self.call.unless {
                Update { seq: docs.seq, reset: true, docs: [Entry::new(&id, Some(&found)).text].into() }
            } else if (self.told + 1..=docs.seq).contains(&self.goal.1.borrow()) {
                Update::unchanged(docs.seq)
            } else {
                continue;
            };
            match hold_rendered(&self.gateway, &self.space, tenant, &update, framing) {
                Err(_) if !patience.is_zero() => patience = patience.saturating_sub(AFTER_NONE),
                text => {
                    self.told = update.seq;
                    if update.reset {
                        (self.call.unless, self.held, self.pause) = (digest, None, AFTER_NEWS);
                    }
                    return text;
                }
            }
        }
    }

    async fn next_answer(&mut self) -> Result<Docs, ApiError> {
        loop {
            let polled = async {
                match &mut self.held {
                    Some((task, told_before)) => Some((task.answer().await, *told_before)),
                    None => {
                        sleep_until(self.polled_at + self.pause).await;
                        None
                    }
                }
            };
            tokio::select! {
                biased;
                polled = polled => match polled {
                    None => {
                        (self.polled_at, self.pause) = (Instant::now(), AFTER_NONE);
                        self.held = Some((self.start(self.call.clone()), self.told));
                    }
                    // A call that was not held has overtaken it.
                    Some((Ok(docs), told_before)) if told_before != self.told && docs.seq < self.told => {
                        (self.held, self.pause) = (None, AFTER_NEWS);
                    }
                    Some((answer, _)) => {
                        self.held = None;
                        return answer;
                    }
                },
                _ = self.goal.1.changed(), if self.call.unless.is_some() => {
                    if *self.goal.1.borrow() > self.told {
                        return self.start(QueryCall { unless: None, ..self.call.clone() }).answer().await;
                    }
                }
            }
        }
    }

    fn start(&self, call: QueryCall) -> Task {
        let (mut task, has_begun) = (JoinSet::new(), self.call.unless.is_some());
        task.spawn(poll(self.gateway.clone(), self.space.clone(), call, self.issued.clone(), has_begun));
        Task(task)
    }
}

async fn poll(
    gateway: Arc<Gateway>,
    space: Name,
    mut call: QueryCall,
    issued: Arc<OnceCell<Issued>>,
    has_begun: bool,
) -> Result<Docs, ApiError> {
    let (began, mut pause) = (Instant::now(), FIRST_RETRY);
    let held_for = Duration::from_millis(Selection::Query(Box::new(call.clone())).wait());
    let mut out_of_touch_at = began + held_for + PATIENCE;
    loop {
        let answer = async {
            let present = || {
                Box::pin(async {
                    gateway.calls.tenancy(&space, None).await.map(|(tenant, _)| Issued::For(tenant))
                })
            };
            let issued = *issued.get_or_try_init(present).await?;
            gateway.calls.select(&space, Selection::Query(Box::new(call.clone())), Some(issued)).await
        };
        match answer.await {
            Err(error) if error.code == ErrorCode::Unavailable && Instant::now() < out_of_touch_at => {}
            Err(error)
                if error.code == ErrorCode::Overloaded && has_begun && began.elapsed() < BUSY_PATIENCE =>
            {
                out_of_touch_at = Instant::now() + PATIENCE;
            }
            outcome => return outcome,
        }
        // A call that is not held shows at once whether the executor is back.
        call.unless = None;
        sleep(pause).await;
        pause = AFTER_NONE.min(2 * pause);
    }
}
