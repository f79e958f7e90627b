//! One WebSocket's token, requests and watches.

use std::collections::{BTreeMap, VecDeque};
use std::pin::Pin;
use std::sync::Arc;
use std::task::{Context, Poll, ready};
use std::time::Duration;

use bytes::Bytes;
use futures_util::future::{AbortHandle, Abortable, BoxFuture, abortable};
use futures_util::stream::FuturesUnordered;
use futures_util::{FutureExt, StreamExt};
use hyper::StatusCode;
use tidewell_model::message::Issued;
use tidewell_model::prefetch::prefetch;
use tidewell_model::request::QueryCall;
use tidewell_model::watch::Target;
use tidewell_model::{ApiError, ErrorCode, Name, Tenant, Text};

use super::allowance::{Paid, SocketCredit};
use super::wire::{self, OwnedHead, Parsed, Wish};
use crate::api::queries::require_query;
use crate::auth::issuers::freshness;
use crate::auth::{Claims, unauthorized};
use crate::http::{Head, bad_request, json_reply};
use crate::live::{Framing, QueryWatcher, Reach, Watcher, require_rights};
use crate::shown_doc::LatestDisclosure;
use crate::{Gateway, api};

const MAX_REQUESTS: usize = 1_024;
/// A request's future and its call, without its head and its body.
const REQUEST_BYTES: usize = 2_048;
pub const MAX_WATCHES: usize = 10_000;
/// Larger answers go alone, so that they are not copied and stay charged until the client takes them.
const ARRAY_BYTES: usize = 32 * 1024;
/// About so many ids and prefixes are checked against a new token before other connections get their turn.
const TARGETS_IN_A_TURN: usize = 2_000;

struct Task<'a, T> {
    id: u64,
    future: BoxFuture<'a, T>,
}

impl<T> Future for Task<'_, T> {
    type Output = (u64, T);

    fn poll(mut self: Pin<&mut Self>, context: &mut Context<'_>) -> Poll<(u64, T)> {
        // It has waited for a commit, and left the processor's caches meanwhile.
        prefetch(&*self.future);
        self.future.poll_unpin(context).map(|output| (self.id, output))
    }
}

/// Futures that each have an id, by which they can be stopped.
struct Running<'a, T, Note> {
    futures: FuturesUnordered<Abortable<Task<'a, T>>>,
    by_id: BTreeMap<u64, (AbortHandle, Note)>,
}

impl<'a, T: 'a, Note> Running<'a, T, Note> {
    fn new() -> Self {
        Self { futures: FuturesUnordered::new(), by_id: BTreeMap::new() }
    }

    /// Inlined, so that the future is made in its box.
    #[inline(always)]
    fn start(&mut self, id: u64, note: Note, future: impl Future<Output = T> + Send + 'a) {
        let (future, handle) = abortable(Task { id, future: Box::pin(future) });
        self.futures.push(future);
        self.by_id.insert(id, (handle, note));
    }

    fn stop(&mut self, id: u64) {
        self.by_id.remove(&id).into_iter().for_each(|(handle, _)| handle.abort());
    }

    /// Counts those that were stopped and are not yet dropped, too.
    fn check_room(&self, limit: usize, what: &str) -> Result<(), ApiError> {
        if self.by_id.len() < limit && self.futures.len() < 2 * limit {
            return Ok(());
        }
        Err(ApiError::new(
            ErrorCode::Overloaded,
            format!("a connection carries at most {limit} {what} at once"),
        ))
    }

    fn next_finished(&mut self, context: &mut Context<'_>) -> Option<(u64, Note, T)> {
        loop {
            let Poll::Ready(Some(finished)) = self.futures.poll_next_unpin(context) else { return None };
            if let Ok((id, output)) = finished
                && let Some((_, note)) = self.by_id.remove(&id)
            {
                return Some((id, note, output));
            }
        }
    }
}

enum Subject {
    Targets(Arc<[Target]>),
    Query(Box<QueryCall>),
}

struct Watched {
    space: Name,
    subject: Subject,
    /// `None` while only the admin has had it, and has named no tenant.
    tenant: Option<Tenant>,
    /// A token that the store has yet to take. The client hears nothing of the watch before it has.
    unchecked: Option<Issued>,
    /// Its update has waited until the token's issuer was confirmed.
    is_confirmed: bool,
}

impl Watched {
    /// For the token that it begins with, and for each later one.
    fn admit(&mut self, claims: &Claims) -> Result<(), ApiError> {
        match &self.subject {
            Subject::Targets(targets) => require_rights(claims, &self.space, targets)?,
            Subject::Query(call) if call.user.name() != claims.user_name() => {
                return Err(ApiError::new(ErrorCode::Forbidden, "the query is watched for another user"));
            }
            Subject::Query(call) => {
                claims.require_space(&self.space)?;
                require_query(claims, &call.program, &call.name)?;
                if call.user != claims.caller() {
                    return Err(crate::calls::unavailable("the user's claims have changed, so watch again"));
                }
            }
        }
        self.unchecked = claims.issued();
        match self.unchecked.map(Issued::tenant) {
            Some(named) if *self.tenant.get_or_insert(named) != named => Err(unauthorized(format!(
                "the token is for the tenant {named}, but the watch is for another"
            ))),
            _ => Ok(()),
        }
    }
}

enum Source {
    Targets(Watcher),
    Query(Box<QueryWatcher>),
}

/// A token whose issuer or key the node is looking for, and the messages that came with it.
struct Doubted<'a> {
    news: BoxFuture<'a, ()>,
    token: Parsed,
    rest: Vec<Parsed>,
}

pub struct Session<'a> {
    gateway: &'a Arc<Gateway>,
    token: Option<Arc<Claims>>,
    doubted: Option<Box<Doubted<'a>>>,
    disclosure: LatestDisclosure,
    requests: Running<'a, Bytes, Paid>,
    allowance: SocketCredit<'a>,
    watches: Running<'a, (Source, Result<Bytes, ApiError>), (Watched, Reach)>,
    /// The first watch that the token has yet to admit. No update goes out while there is one.
    unadmitted: Option<u64>,
    answers: VecDeque<Bytes>,
    /// Answers and updates take turns.
    last_was_answer: bool,
    /// The client has sent an array, so it can read one.
    takes_arrays: bool,
    /// The client has asked for long messages in parts.
    pub takes_parts: bool,
    /// The client wants only the first update of each watch.
    pub ends_watches_at_once: bool,
}

impl<'a> Session<'a> {
    pub fn new(gateway: &'a Arc<Gateway>) -> Self {
        let (requests, watches, answers) = (Running::new(), Running::new(), VecDeque::new());
        Self {
            gateway,
            token: None,
            doubted: None,
            disclosure: LatestDisclosure::default(),
            requests,
            allowance: SocketCredit::new(&gateway.memory),
            watches,
            unadmitted: None,
            answers,
            last_was_answer: false,
            takes_arrays: false,
            takes_parts: false,
            ends_watches_at_once: false,
        }
    }

    /// How long the token is still good for, if there is one.
    pub fn check_token(&self) -> Result<Option<Duration>, ApiError> {
        let Some(claims) = &self.token else { return Ok(None) };
        let now = self.gateway.backend.now();
        claims.check_time(now).map(|()| Some(claims.time_left(now.wall)))
    }

    pub fn is_idle(&self) -> bool {
        self.has_answered_all() && self.watches.by_id.is_empty()
    }

    pub fn has_answered_all(&self) -> bool {
        self.answers.is_empty() && self.requests.by_id.is_empty()
    }

    pub fn is_backed_up(&self) -> bool {
        self.answers.len() >= MAX_REQUESTS
    }

    /// Gives the claims if the text had a token. An error ends the connection.
    pub fn on_text(&mut self, text: &Bytes) -> Result<Option<Arc<Claims>>, ApiError> {
        if !wire::is_array(text) {
            return self.on_messages([wire::parse(text)?]);
        }
        self.takes_arrays = true;
        self.on_messages(wire::parse_array(text, MAX_REQUESTS)?)
    }

    /// No further text may be given until this is ready. Like [`Self::on_text`], it gives the claims of a new token.
    pub fn settle_token(&mut self, context: &mut Context<'_>) -> Poll<Result<Option<Arc<Claims>>, ApiError>> {
        let Some(doubted) = &mut self.doubted else { return Poll::Ready(Ok(None)) };
        ready!(doubted.news.poll_unpin(context));
        let Doubted { token, rest, .. } = *self.doubted.take().expect("it was just polled");
        let claims = self.on_message(token)?;
        Poll::Ready(Ok(self.on_messages(rest)?.or(claims)))
    }

    fn on_messages(
        &mut self,
        messages: impl IntoIterator<Item = Parsed>,
    ) -> Result<Option<Arc<Claims>>, ApiError> {
        let (mut messages, mut claims, gateway) = (messages.into_iter(), None, self.gateway);
        while let Some(message) = messages.next() {
            if let (_, Ok(Wish::Token { header, .. })) = &message
                && let Some(news) = gateway.tokens.news_for(Some(header), || gateway.backend.id_for_tokens())
            {
                self.doubted = Some(Box::new(Doubted { news, token: message, rest: messages.collect() }));
                break;
            }
            claims = self.on_message(message)?.or(claims);
        }
        Ok(claims)
    }

    pub fn on_message(&mut self, (id, wish): Parsed) -> Result<Option<Arc<Claims>>, ApiError> {
        let is_running = self.requests.by_id.contains_key(&id) || self.watches.by_id.contains_key(&id);
        let started = match (wish, &self.token) {
            (Ok(Wish::Cancel), Some(_)) => {
                self.requests.stop(id);
                self.watches.stop(id);
                Ok(())
            }
            (Ok(Wish::Reach(seq)), Some(_)) => {
                if let Some((_, (_, reach))) = self.watches.by_id.get(&id) {
                    self.gateway.watches.reach(reach, seq);
                }
                Ok(())
            }
            _ if is_running => return Err(bad_request(format!("the id {id} is still in use"))),
            (Ok(Wish::Token { header, parts }), _) => {
                self.takes_parts |= parts;
                let backend = &self.gateway.backend;
                let claims = self
                    .gateway
                    .tokens
                    .authenticate(Some(&header), backend.now(), || backend.id_for_tokens())?;
                self.admit(id, claims.clone());
                return Ok(Some(claims));
            }
            (_, None) => return Err(unauthorized("the first message must be { id, token }")),
            (Ok(Wish::Request(head, body)), Some(claims)) => {
                self.start_request(id, claims.clone(), head, body)
            }
            (Ok(Wish::Watch(space, targets, tenant)), Some(claims)) => {
                self.start_watch(id, &claims.clone(), tenant, space, Subject::Targets(targets))
            }
            (Ok(Wish::WatchQuery(space, mut call, tenant)), Some(claims)) => {
                call.user = claims.caller();
                self.start_watch(id, &claims.clone(), tenant, space, Subject::Query(call))
            }
            (Err(error), _) => Err(error),
        };
        if let Err(error) = started {
            self.answer(&wire::refusal(id, &error));
        }
        Ok(None)
    }

    /// For an answer that no request has paid for.
    fn answer(&mut self, text: &[u8]) {
        let payer = self.token.as_ref().and_then(|claims| claims.space()).map_or("/", Name::as_str);
        self.answers.push_back(self.allowance.hold_refusal(payer, text));
    }

    /// An error ends all, since those answers can be neither kept nor left out.
    pub fn check_debts(&self) -> Result<(), ApiError> {
        self.allowance.check_debts()
    }

    pub fn admit(&mut self, id: u64, claims: Arc<Claims>) {
        self.unadmitted = self.watches.by_id.keys().next().copied();
        self.allowance.tenant = claims.tenant();
        self.disclosure.follow(&claims);
        self.token = Some(claims);
        self.answer(&wire::message(id, json_reply(StatusCode::OK, &serde_json::json!({}))));
    }

    fn admit_watches(&mut self, context: &mut Context<'_>) {
        let (Some(first), Some(claims)) = (self.unadmitted.take(), &self.token) else { return };
        let (mut checked, mut uncovered) = (0, Vec::new());
        for (&id, (_, (watched, _))) in self.watches.by_id.range_mut(first..) {
            if checked >= TARGETS_IN_A_TURN {
                self.unadmitted = Some(id);
                context.waker().wake_by_ref();
                break;
            }
            checked += if let Subject::Targets(targets) = &watched.subject { targets.len() } else { 1 };
            uncovered.extend(watched.admit(claims).err().map(|error| (id, error)));
        }
        for (id, error) in uncovered {
            self.watches.stop(id);
            self.answer(&wire::refusal(id, &error));
        }
    }

    fn start_request(
        &mut self,
        id: u64,
        claims: Arc<Claims>,
        head: OwnedHead,
        body: Bytes,
    ) -> Result<(), ApiError> {
        if api::turns_away(self.gateway, &claims, &head.with(&claims)) {
            self.answer(&wire::refusal_in_a_flood(id));
            return Ok(());
        }
        self.requests.check_room(MAX_REQUESTS, "requests")?;
        let (gateway, allowance) = (self.gateway, self.allowance.clone());
        let Head { method, path, .. } = head.with(&claims);
        // Only the admin's token is for no space.
        let payer =
            Text::from(claims.space().map_or_else(|| path.split('/').nth(3).unwrap_or("/"), Name::as_str));
        let paid = allowance.pay(&payer, REQUEST_BYTES + head.bytes())?;
        // Such a request reads no body, and may wait for an hour.
        let body = if method.is_safe() { Bytes::new() } else { allowance.hold(&payer, body)? };
        let enclose = move |reply: &mut _| wire::enclose(id, reply);
        self.requests.start(id, paid, async move {
            let answer = api::answer_whole(gateway, &head.with(&claims), body, enclose).await;
            allowance.hold(&payer, answer).unwrap_or_else(|error| wire::refusal(id, &error))
        });
        Ok(())
    }

    fn start_watch(
        &mut self,
        id: u64,
        claims: &Claims,
        tenant: Option<Tenant>,
        space: Name,
        subject: Subject,
    ) -> Result<(), ApiError> {
        let issued = api::issued(claims, tenant, false)?;
        let disclosure = self.disclosure.clone();
        let mut watched =
            Watched { space: space.clone(), subject, tenant, unchecked: None, is_confirmed: false };
        watched.admit(claims)?;
        self.watches.check_room(MAX_WATCHES, "watches")?;
        let watcher = match &mut watched.subject {
            Subject::Targets(targets) => {
                let watcher = Watcher::new(self.gateway, space, targets.clone(), issued, disclosure)?;
                *targets = watcher.targets();
                Source::Targets(watcher)
            }
            Subject::Query(call) => {
                // It asks the store before it runs anything.
                watched.unchecked = None;
                Source::Query(Box::new(QueryWatcher::new(
                    self.gateway,
                    space,
                    (**call).clone(),
                    issued,
                    disclosure,
                )?))
            }
        };
        self.await_update(id, watched, watcher);
        Ok(())
    }

    fn await_update(&mut self, id: u64, watched: Watched, mut watcher: Source) {
        let reach = match &watcher {
            Source::Targets(watcher) => watcher.reach(),
            Source::Query(watcher) => watcher.reach(),
        };
        self.watches.start(id, (watched, reach), async move {
            let update = match &mut watcher {
                Source::Targets(watcher) => watcher.next(Framing::Message { id }).await,
                // Boxed, so that the other watches stay small.
                Source::Query(watcher) => Box::pin(watcher.next(Framing::Message { id })).await,
            };
            (watcher, update)
        });
    }

    /// Requests go on while the client is slow, so that their answers count against the memory for bodies.
    pub fn run_requests(&mut self, context: &mut Context<'_>) {
        self.admit_watches(context);
        while let Some((_, paid, answer)) = self.requests.next_finished(context) {
            self.answers.push_back(SocketCredit::pass_on(paid, answer));
        }
    }

    pub fn next_message(&mut self, context: &mut Context<'_>) -> Option<Bytes> {
        let is_updates_turn = self.unadmitted.is_none() && (self.answers.is_empty() || self.last_was_answer);
        let update = is_updates_turn.then(|| self.next_update(context)).flatten();
        self.last_was_answer = update.is_none() && !self.answers.is_empty();
        update.or_else(|| self.next_answers())
    }

    fn next_answers(&mut self) -> Option<Bytes> {
        let mut bytes = 1;
        let fits = |answer: &&Bytes| {
            bytes += answer.len() + 1;
            self.takes_arrays && bytes <= ARRAY_BYTES
        };
        let count = self.answers.iter().take_while(fits).count();
        if count < 2 {
            return self.answers.pop_front();
        }
        let mut array = Vec::with_capacity(bytes.min(ARRAY_BYTES));
        for answer in self.answers.drain(..count) {
            array.push(if array.is_empty() { b'[' } else { b',' });
            array.extend_from_slice(&answer);
        }
        array.push(b']');
        Some(array.into())
    }

    fn next_update(&mut self, context: &mut Context<'_>) -> Option<Bytes> {
        loop {
            let (id, (mut watched, reach), (watcher, update)) = self.watches.next_finished(context)?;
            let tells_nothing = update.as_ref().is_err_and(|error| error.code == ErrorCode::Unavailable);
            if let Some(issued) = watched.unchecked.take().filter(|_| !tells_nothing) {
                let (calls, space) = (&self.gateway.calls, watched.space.clone());
                let update = update.and_then(|text| self.allowance.hold(&space, text));
                self.watches.start(id, (watched, reach), async move {
                    (watcher, calls.tenancy(&space, Some(issued)).await.and(update))
                });
                continue;
            }
            let gateway = self.gateway;
            if !std::mem::take(&mut watched.is_confirmed)
                && !tells_nothing
                && let Some(claims) = self.token.as_ref().filter(|it| freshness::is_in_doubt(gateway, it))
            {
                let (claims, space) = (claims.clone(), watched.space.clone());
                let update = update.and_then(|text| self.allowance.hold(&space, text));
                self.watches.start(id, (Watched { is_confirmed: true, ..watched }, reach), async move {
                    (watcher, freshness::confirm(gateway, &space, &claims).await.and(update))
                });
                continue;
            }
            if update.is_ok() && !self.ends_watches_at_once {
                self.await_update(id, watched, watcher);
            }
            return Some(update.unwrap_or_else(|error| wire::refusal(id, &error)));
        }
    }
}
