//! The API. A request is routed, its token and rights are checked, and only then is its body read.

mod all_shards;
mod backups;
pub mod bulk;
mod change_feeds;
mod changes;
mod cluster;
mod commits;
mod console;
mod events;
mod faults;
mod graph;
mod handshake;
mod history_words;
mod hooks;
mod issuers;
mod operations;
mod pending;
mod programs;
mod project;
pub mod queries;
mod queue;
mod reads;
mod releases;
mod route;
mod scope;
mod secret_change;
mod secrets;
pub mod settings;
mod snapshots;
mod spaces;
mod status;
mod trace;
mod traffic;
mod uploads;
mod usage;
mod versions;
mod watches;

use std::sync::Arc;

use bytes::Bytes;
use http_body_util::{Either, Full, StreamBody};
use hyper::StatusCode;
use hyper::body::Incoming;
use hyper::header::{ALLOW, AUTHORIZATION, CONNECTION, HeaderValue};
use serde::Serialize;
use serde_json::json;
use tidewell_model::backup::PinnedRead;
use tidewell_model::caller::ISSUER_HAS_CHANGED;
use tidewell_model::load::Page;
use tidewell_model::seniority::RequestTag;
use tidewell_model::{ApiError, ErrorCode, Json, Name, Now};
use tokio::time::Instant;

use crate::Gateway;
use crate::auth::Claims;
use crate::auth::issuers::check_holder;
use crate::http::{
    Credentials, Head, JSON, LEADER, Reply, Source, Upload, bad_request, decode, error_reply, is_preflight,
    json_reply, open_error_reply, query_params, reply_of,
};
use route::{Route, SpaceRoute};
use scope::Scope;
pub use scope::issued;
pub use trace::Turns as TraceTurns;

/// A node that has just started cannot judge tokens until it hears another's clock. Its first clients wait for that.
const WAIT_FOR_A_WITNESS: std::time::Duration = std::time::Duration::from_secs(5);

type Answer = Result<Reply, ApiError>;

type Body = Either<Full<Bytes>, StreamBody<watches::Events>>;

pub async fn answer(gateway: &Arc<Gateway>, request: hyper::Request<Incoming>) -> hyper::Response<Body> {
    let started = Instant::now();
    let (head, body) = request.into_parts();
    let route = Route::find(&head.method, head.uri.path());
    if route.is_some_and(Route::needs_a_witness) {
        while gateway.backend.now().is_unwitnessed && started.elapsed() < WAIT_FOR_A_WITNESS {
            tokio::time::sleep(WAIT_FOR_A_WITNESS / 500).await;
        }
    }
    if let Some(news) =
        gateway.tokens.news_for(head.headers.get(AUTHORIZATION), || gateway.backend.id_for_tokens())
    {
        news.await;
    }
    let plain =
        |reply: Answer| reply.unwrap_or_else(|e| error_reply(&e)).map(|body| Either::Left(body.into()));
    let answered = async {
        match route {
            Some(Route::Watch(space)) => {
                match Box::pin(watch(gateway, space, &Head::of(&head), body)).await {
                    Ok(events) => events.map(|events| Either::Right(StreamBody::new(events))),
                    Err(error) => plain(Err(error)),
                }
            }
            Some(Route::Watches) => {
                match Box::pin(watches::serve_many(gateway, &Head::of(&head), body)).await {
                    Ok(events) => events.map(|events| Either::Right(StreamBody::new(events))),
                    Err(error) => plain(Err(error)),
                }
            }
            Some(Route::Hook(address)) => {
                plain(Ok(Box::pin(hooks::receive(gateway, address, &head.headers, body)).await))
            }
            Some(Route::Connect) => plain(handshake::handshake(gateway, &head)),
            None if is_preflight(&head) => plain(Ok(Reply::default())),
            Some(_) if let Some(upload) = head.headers.get(uploads::UPLOAD) => {
                match Box::pin(respond_to_upload(gateway, route, &Head::of(&head), upload, body)).await {
                    Ok(reply) => reply.map(|body| Either::Left(body.into())),
                    Err(error) => plain(Err(error)),
                }
            }
            _ => respond(gateway, route, &Head::of(&head), Source::Arriving(body), |_| {})
                .await
                .map(|body| Either::Left(body.into())),
        }
    };
    let mut reply = gateway.departure.unless_ending(answered).await.unwrap_or_else(|error| plain(Err(error)));
    gateway.origins.share(&head, reply.headers_mut());
    gateway.metrics.record(route.map_or("unknown", Route::label), reply.status(), started.elapsed());
    reply
}

/// Whether a request from a WebSocket is a post that is refused without a further look, as part of a flood.
pub fn turns_away(gateway: &Gateway, claims: &Claims, head: &Head<'_>) -> bool {
    let Some(now) = gateway.floods.now_if_any(|| gateway.backend.mono()) else { return false };
    let Some(route @ Route::Space(space, SpaceRoute::Post { .. })) = Route::find(head.method, head.path)
    else {
        return false;
    };
    let is_barred = name(space).is_ok_and(|space| {
        let ticket =
            RequestTag::new(space.space_hash(), claims.user_name(), head.headers.key.get().ok().flatten());
        claims.require_space(&space).is_ok() && gateway.floods.bars(now, &space, ticket)
    });
    if is_barred {
        gateway.metrics.record(route.label(), StatusCode::TOO_MANY_REQUESTS, Default::default());
        crate::rest::note_refusal();
    }
    is_barred
}

/// Answers a request from a WebSocket. `enclose` makes the message of the reply.
pub async fn answer_whole(
    gateway: &Gateway,
    head: &Head<'_>,
    body: Bytes,
    enclose: impl Fn(&mut Reply),
) -> Bytes {
    let started = Instant::now();
    let route = Route::find(head.method, head.path);
    let reply = respond(gateway, route, head, Source::Whole(body), enclose).await;
    gateway.metrics.record(route.map_or("unknown", Route::label), reply.status(), started.elapsed());
    reply.into_body()
}

async fn respond(
    gateway: &Gateway,
    route: Option<Route<'_>>,
    head: &Head<'_>,
    body: Source,
    enclose: impl Fn(&mut Reply),
) -> hyper::Response<Bytes> {
    // Decoded, so that a space or feed has one account however its name is spelled.
    let owner = match route {
        Some(Route::Changes(feed)) => decode(feed).ok().map(|feed| format!("/feeds/{feed}").into()),
        _ => route.and_then(Route::space).and_then(|space| decode(space).ok()),
    };
    // Backups must not share an account with sockets that have shown no token.
    let account = gateway.memory.account(owner.as_deref().unwrap_or("/"));
    let tenant = match head.credentials {
        Credentials::Checked(claims) => claims.tenant(),
        Credentials::Header(_) => None,
    };
    let mut body = Upload::new(account.of(tenant), body);
    let mut reply = match route {
        Some(route) => match follow(gateway, route, head, &mut body).await {
            // Nothing was done, and the node has learnt the settings by which to judge the token again.
            Err(error) if error.message == ISSUER_HAS_CHANGED && body.rewind() => {
                Box::pin(async {
                    await_news_of_issuer(gateway, head).await;
                    follow(gateway, route, head, &mut body).await
                })
                .await
            }
            answer => answer,
        }
        .unwrap_or_else(|e| error_reply(&e)),
        None => refuse_path(head.path),
    };
    let (account, left_unread) = (body.account(), body.finish());
    enclose(&mut reply);
    let (reply_head, content) = reply.into_parts();
    let mut reply = match account.hold(content) {
        Ok(content) => hyper::Response::from_parts(reply_head, content),
        Err(error) => {
            let mut refusal = error_reply(&error);
            enclose(&mut refusal);
            refusal.map(Bytes::from)
        }
    };
    if left_unread {
        reply.headers_mut().insert(CONNECTION, HeaderValue::from_static("close"));
    }
    reply
}

async fn respond_to_upload(
    gateway: &Gateway,
    route: Option<Route<'_>>,
    head: &Head<'_>,
    upload: &HeaderValue,
    own_body: Incoming,
) -> Result<hyper::Response<Bytes>, ApiError> {
    let claims = match authenticate(gateway, head) {
        Err(error) if leaves_key_open(head, &error) => {
            return Ok(open_error_reply(&error).map(Bytes::from));
        }
        claims => claims?,
    };
    if !hyper::body::Body::is_end_stream(&own_body) {
        return Err(bad_request("a request with Tidewell-Upload has no body of its own"));
    }
    let body = uploads::take(gateway, &claims, upload).await?;
    Ok(respond(gateway, route, head, Source::Whole(body), |_| {}).await)
}

async fn await_news_of_issuer(gateway: &Gateway, head: &Head<'_>) {
    if let Credentials::Header(header) = head.credentials
        && let Some(news) = gateway.tokens.news_for(header, || gateway.backend.id_for_tokens())
    {
        news.await;
    }
}

/// A token may have been good for an earlier attempt under the key.
fn leaves_key_open(head: &Head<'_>, error: &ApiError) -> bool {
    error.code == ErrorCode::Unauthorized
        && !head.method.is_safe()
        && matches!(head.headers.key.get(), Ok(Some(_)))
}

fn authenticate(gateway: &Gateway, head: &Head<'_>) -> Result<Arc<Claims>, ApiError> {
    authenticate_at(gateway, head, || gateway.backend.now())
}

fn authenticate_at(
    gateway: &Gateway,
    head: &Head<'_>,
    now: impl FnOnce() -> Now,
) -> Result<Arc<Claims>, ApiError> {
    match head.credentials {
        Credentials::Header(header) => {
            let claims = gateway.tokens.authenticate(header, now(), || gateway.backend.id_for_tokens())?;
            check_holder(&claims, head.headers.first_claims.get()?).map(|()| claims)
        }
        Credentials::Checked(claims) => Ok(claims.clone()),
    }
}

async fn watch(
    gateway: &Arc<Gateway>,
    space: &str,
    head: &Head<'_>,
    body: Incoming,
) -> Result<hyper::Response<watches::Events>, ApiError> {
    let (claims, space) = (authenticate(gateway, head)?, name(space)?);
    let issued = issued(&claims, head.headers.tenant()?, false)?;
    if head.method.is_safe() {
        return watches::serve(gateway, claims, issued, space, head.query).await;
    }
    claims.require_space(&space)?;
    let mut upload = Upload::new(gateway.memory.account(&space).of(claims.tenant()), Source::Arriving(body));
    let form = upload.read("the form", watches::FORM_BYTES).await?;
    let form = str::from_utf8(&form).ok().filter(|_| head.query.is_empty());
    let form = form.ok_or_else(|| bad_request("a POST has all ids and prefixes in its body, as a form"))?;
    watches::serve(gateway, claims, issued, space.clone(), form).await
}

fn refuse_path(path: &str) -> Reply {
    let (error, allowed) = route::no_route(path);
    let mut reply = error_reply(&error);
    if !allowed.is_empty() {
        reply.headers_mut().insert(ALLOW, allowed.try_into().expect("methods are ASCII"));
    }
    reply
}

async fn follow(gateway: &Gateway, route: Route<'_>, head: &Head<'_>, body: &mut Upload<'_>) -> Answer {
    let query = head.query;
    let admit = || {
        let claims = authenticate_at(gateway, head, || {
            let mut now = gateway.backend.now();
            if route.must_work_alone() {
                (now.is_unwitnessed, now.doubt.later) = (false, 0);
            }
            now
        })?;
        if !route.takes_query() {
            query_params(query, [])?;
        }
        if !head.method.is_safe() && !route.takes_conditions() {
            versions::refuse_conditions(&head.headers)?;
        }
        Ok::<_, ApiError>(claims)
    };
    match route {
        Route::Health => Ok(ok(&json!({ "status": "ok", "version": env!("CARGO_PKG_VERSION") }))),
        Route::Readiness => status::readiness(gateway),
        Route::Console(name) => console::file(name),
        Route::Metrics => status::metrics(gateway, &*admit()?),
        Route::Traffic => Box::pin(traffic::of_cluster(gateway, &*admit()?, query)).await,
        Route::Cluster => Box::pin(cluster::status(gateway, &*admit()?)).await,
        Route::ClusterHistory => Box::pin(cluster::history(gateway, &*admit()?, query)).await,
        Route::Issuers => Box::pin(issuers::list(gateway, &*admit()?, query)).await,
        Route::AddIssuer => Box::pin(issuers::add(gateway, &*admit()?, &head.headers, body)).await,
        Route::RemoveIssuer => Box::pin(issuers::remove(gateway, &*admit()?, &head.headers, query)).await,
        Route::Spaces => Box::pin(spaces::list(gateway, &*admit()?, query)).await,
        Route::AllUsage => Box::pin(usage::of_all(gateway, &*admit()?, query)).await,
        Route::ChangeFeeds => Box::pin(change_feeds::list(gateway, &*admit()?)).await,
        Route::PutChangeFeed(name) => {
            Box::pin(change_feeds::put(gateway, &*admit()?, &head.headers, name, body)).await
        }
        Route::RemoveChangeFeed(name) => {
            Box::pin(change_feeds::remove(gateway, &*admit()?, &head.headers, name)).await
        }
        Route::Changes(name) => Box::pin(changes::page(gateway, &*admit()?, name, query, body)).await,
        Route::Found => Box::pin(cluster::found(gateway, &*admit()?)).await,
        Route::Finalize => Box::pin(cluster::finalize(gateway, &*admit()?)).await,
        Route::GiveUp => Box::pin(cluster::give_up(gateway, &*admit()?, body)).await,
        Route::Resume => Box::pin(cluster::resume(gateway, &*admit()?, body)).await,
        Route::Recover => Box::pin(cluster::recover(gateway, &*admit()?, body)).await,
        Route::Retire(name) => Box::pin(cluster::retire(gateway, &*admit()?, name)).await,
        Route::Cut => Box::pin(backups::cut(gateway, &*admit()?)).await,
        Route::BackupRows => Box::pin(backups::at_cursor(gateway, &*admit()?, body, PinnedRead::Rows)).await,
        Route::BackupRenewal => {
            Box::pin(backups::at_cursor(gateway, &*admit()?, body, PinnedRead::Renew)).await
        }
        Route::MarkedCut => Box::pin(backups::marked_cut(gateway, &*admit()?, body)).await,
        Route::BackupEntries => Box::pin(backups::entries(gateway, &*admit()?, body)).await,
        Route::BackupSaved => Box::pin(backups::saved(gateway, &*admit()?, body)).await,
        Route::Occupancy => Box::pin(backups::occupancy(gateway, &*admit()?)).await,
        Route::BeginRestore => Box::pin(backups::begin_restore(gateway, &*admit()?, body)).await,
        Route::Restore => Box::pin(backups::restore(gateway, &*admit()?, &head.headers, body)).await,
        Route::RestoreSettings => Box::pin(backups::restore_settings(gateway, &*admit()?, body)).await,
        Route::Prefixes => Box::pin(releases::prefixes(gateway, &*admit()?)).await,
        Route::Releases => Box::pin(releases::list(gateway, &*admit()?, query)).await,
        Route::Release => Box::pin(releases::deploy(gateway, &*admit()?, &head.headers, body)).await,
        Route::RollBack => Box::pin(releases::roll_back(gateway, &*admit()?, &head.headers, body)).await,
        Route::EndReleases => Box::pin(releases::end(gateway, &*admit()?, &head.headers, query)).await,
        Route::PutPrefixSecret(name) => {
            Box::pin(releases::put_secret(gateway, &*admit()?, &head.headers, name, query, body)).await
        }
        Route::DeletePrefixSecret(name) => {
            Box::pin(releases::delete_secret(gateway, &*admit()?, &head.headers, name, query)).await
        }
        Route::UploadPart(hash) => Box::pin(uploads::add(gateway, &*admit()?, hash, query, body)).await,
        Route::InjectFault => Box::pin(faults::inject(gateway, &*admit()?, body)).await,
        Route::ClearFaults => Box::pin(faults::clear(gateway, &*admit()?)).await,
        Route::Connect | Route::Watch(_) | Route::Watches => {
            Err(bad_request("on a WebSocket, send { id, watch } to watch"))
        }
        Route::Hook(_) => Err(bad_request("a webhook is delivered over HTTP, and not on a WebSocket")),
        Route::Space(space, route) => {
            let claims = match admit() {
                Err(error) if leaves_key_open(head, &error) => return Ok(open_error_reply(&error)),
                claims => claims?,
            };
            let space = name(space)?;
            claims.require_space(&space)?;
            body.charge_to(claims.tenant());
            // A WebSocket ends with its token's terms, and failures are cleared in several commits.
            if claims.is_a_providers()
                && matches!(head.credentials, Credentials::Header(_))
                && !matches!(route, SpaceRoute::ClearFailures(_))
            {
                body.allow_rewinding();
            }
            let only_reads = head.method.is_safe()
                || matches!(route, SpaceRoute::Read | SpaceRoute::Query { .. } | SpaceRoute::Triggers);
            let issued = issued(&claims, head.headers.tenant()?, !only_reads)?;
            let scope = Scope { gateway, claims: &claims, space, headers: &head.headers, query, issued };
            let mut reply = match route {
                SpaceRoute::Post { program, stream } => events::post(&scope, program, stream, body).await,
                // Boxed, so that a post does not pay for the size of the others' futures.
                route => Box::pin(follow_in_space(&scope, route, body)).await,
            }
            // Without a key, each copy of a request gets one of its own.
            .map_err(|error| ApiError {
                is_kept: error.is_kept && matches!(head.headers.key.get(), Ok(Some(_))),
                ..error
            })
            .or_else(|error| match error.code.http_status() {
                // A client that is only ever refused must learn the leader too, or each refusal costs two nodes.
                429 => Ok(error_reply(&error)),
                500 if !only_reads && scope.idempotency_key()?.is_some() => Ok(open_error_reply(&error)),
                _ => Err(error),
            })?;
            let leader = gateway.calls.leader_elsewhere(&scope.space);
            if let Some(url) = leader.and_then(|url| HeaderValue::from_str(&url).ok()) {
                reply.headers_mut().insert(LEADER, url);
            }
            Ok(reply)
        }
    }
}

async fn follow_in_space(scope: &Scope<'_>, route: SpaceRoute<'_>, body: &mut Upload<'_>) -> Answer {
    match route {
        SpaceRoute::Status => status::space(scope).await,
        SpaceRoute::Post { program, stream } => events::post(scope, program, stream, body).await,
        SpaceRoute::Query { program, name } => queries::ask(scope, program, name, body).await,
        SpaceRoute::FindPost => events::find(scope).await,
        SpaceRoute::Event(id) => events::get(scope, id).await,
        SpaceRoute::Trace(id) => trace::get(scope, id).await,
        SpaceRoute::Programs => programs::list(scope).await,
        SpaceRoute::Program(program) => programs::get(scope, program).await,
        SpaceRoute::Deploy(program) => programs::deploy(scope, program, body).await,
        SpaceRoute::DeployAll => project::deploy(scope, body).await,
        SpaceRoute::RemoveProgram(program) => programs::remove(scope, program).await,
        SpaceRoute::Upgrade => programs::upgrade(scope, body).await,
        SpaceRoute::Graph => graph::page(scope).await,
        SpaceRoute::Failures => operations::failures(scope).await,
        SpaceRoute::RetryFailure(id) => operations::retry(scope, id).await,
        SpaceRoute::DismissFailure(id) => operations::dismiss(scope, id).await,
        SpaceRoute::PostAll => bulk::post(scope, body).await,
        SpaceRoute::ClearFailures(remedy) => bulk::clear_failures(scope, remedy, body).await,
        SpaceRoute::Logs => operations::logs(scope).await,
        SpaceRoute::Usage => usage::of_space(scope).await,
        SpaceRoute::Queue => queue::queue(scope).await,
        SpaceRoute::Timers => pending::timers(scope).await,
        SpaceRoute::Schedules => pending::schedules(scope).await,
        SpaceRoute::CancelTimer(id) => pending::cancel_timer(scope, id).await,
        SpaceRoute::Requests => pending::requests(scope).await,
        SpaceRoute::CancelRequest(id) => pending::cancel_request(scope, id).await,
        SpaceRoute::DeleteSpace => spaces::delete(scope).await,
        SpaceRoute::PutSecret(name) => secrets::put(scope, name, body).await,
        SpaceRoute::DeleteSecret(name) => secrets::delete(scope, name).await,
        SpaceRoute::List => reads::list(scope).await,
        SpaceRoute::Get(id) => reads::get(scope, id).await,
        SpaceRoute::Read => reads::read(scope, body).await,
        SpaceRoute::Put(id) => commits::put(scope, id, body).await,
        SpaceRoute::Delete(id) => commits::delete(scope, id).await,
        SpaceRoute::Triggers => commits::triggers(scope, body).await,
        SpaceRoute::Commit => commits::commit(scope, body).await,
    }
}

fn name(encoded: &str) -> Result<Name, ApiError> {
    Name::new(&decode(encoded)?)
}

fn ok(body: &impl Serialize) -> Reply {
    json_reply(StatusCode::OK, body)
}

/// Runs work that may be long off the threads that serve connections.
async fn off_thread<T: Send + 'static>(
    gateway: &Gateway,
    work: impl FnOnce() -> T + Send + 'static,
) -> Result<T, ApiError> {
    let (result, done) = tokio::sync::oneshot::channel();
    gateway.backend.run_blocking(Box::new(move || drop(result.send(work()))));
    done.await.map_err(|_| crate::calls::unavailable("the node could not finish the work"))
}

/// `{ <field>: [items], next }`, where `next` is the last item's cursor if more may follow.
fn page_reply<'a, T, Item: Serialize, Cursor: Serialize>(
    field: &str,
    page: &'a Page<T>,
    show: impl Fn(&'a T) -> Item,
    cursor: impl Fn(&'a T) -> Cursor,
) -> Reply {
    let items = Json::of(&page.items.iter().map(show).collect::<Vec<_>>());
    let next = Json::of(&page.items.last().filter(|_| page.more).map(cursor));
    reply_of(StatusCode::OK, JSON, format!(r#"{{"{field}":{items},"next":{next}}}"#).into_bytes())
}
