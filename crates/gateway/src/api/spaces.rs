//! Listing and deleting spaces.

use std::time::Duration;

use futures_util::{StreamExt, TryStreamExt, stream};
use hyper::StatusCode;
use serde_json::json;
use tidewell_model::caller::Call;
use tidewell_model::request::{Request, Response};
use tidewell_model::roster::{Figures, Filter, Listed, Surveyed};
use tidewell_model::{ApiError, ErrorCode, HashMap, Millis, Name, SpaceHash, Tenant};

use super::all_shards::ask_all_lanes;
use super::{Answer, Scope, ok};
use crate::Gateway;
use crate::auth::Claims;
use crate::calls::{Calls, wrong_response};
use crate::http::{bad_request, json_reply, page_limit, parse_param, query_params};

/// More would take the cores from events.
const MEASURED_AT_ONCE: usize = 64;
/// How long the answer waits for a deletion to complete, and how often it asks.
const DELETION_WAIT: Millis = 4_000;
const DELETION_POLL: Duration = Duration::from_millis(50);

pub async fn list(gateway: &Gateway, claims: &Claims, query: &str) -> Answer {
    claims.require_admin()?;
    let (calls, (filter, only_reused)) = (&gateway.calls, filter_of(query)?);
    let mut listed = survey_all(calls, &filter).await?;
    let has_more = listed.len() > filter.limit as usize;
    listed.truncate(filter.limit as usize);
    let next = listed.last().filter(|_| has_more && !filter.by_attention).map(|last| last.name.clone());
    let mut tenants = HashMap::default();
    if only_reused {
        tenants = reused_among(calls, &listed).await?;
        listed.retain(|space| tenants.contains_key(&space.name));
    }
    let measured = stream::iter(listed).map(|space| measure(calls, space)).buffered(MEASURED_AT_ONCE);
    let mut spaces: Vec<_> = measured.try_collect().await?;
    spaces.retain(|(_, figures)| !filter.only_failing || figures.failures + figures.failed_queries > 0);
    let shown = |(space, figures): &(Listed, Figures)| {
        let mut shown = json!({
            "name": space.name,
            "bytes": figures.bytes,
            "failures": figures.failures,
            "failedQueries": figures.failed_queries,
            "pendingEvents": figures.pending_events,
            "eventsPerSecond": space.events_in_1000_s as f64 / 1000.0,
            "deleting": figures.is_being_deleted,
        });
        tenants.get(&space.name).into_iter().for_each(|&tenant| shown["tenant"] = tenant.into());
        shown
    };
    Ok(ok(&json!({ "spaces": Vec::from_iter(spaces.iter().map(shown)), "next": next })))
}

/// Those whose tenant is not 0, with it.
async fn reused_among(calls: &Calls, spaces: &[Listed]) -> Result<HashMap<Name, Tenant>, ApiError> {
    let names = Vec::from_iter(spaces.iter().map(|space| space.name.clone()));
    let tenants = stream::iter(names).map(|name| async move {
        match calls.ask(&name, Request::Status).await? {
            Response::Status(status) => Ok((name, status.tenant)),
            _ => Err(wrong_response()),
        }
    });
    let mut tenants: HashMap<_, _> = tenants.buffered(MEASURED_AT_ONCE).try_collect().await?;
    tenants.retain(|_, tenant| *tenant != 0);
    Ok(tenants)
}

/// Also says whether only reused names are wanted.
fn filter_of(query: &str) -> Result<(Filter, bool), ApiError> {
    let [prefix, after, limit, failing, order, reused] =
        query_params(query, ["prefix", "after", "limit", "failing", "order", "reused"])?;
    let by_attention = match order.as_deref() {
        None | Some("name") => false,
        Some("attention") if after.is_none() => true,
        Some("attention") => {
            return Err(bad_request("`order=attention` has one page, so it takes no `after`"));
        }
        Some(_) => return Err(bad_request("`order` must be `name` or `attention`")),
    };
    let filter = Filter {
        prefix: prefix.unwrap_or_default().into(),
        after: after.as_deref().map(Name::new).transpose()?,
        only_failing: parse_param("failing", failing, "`true` or `false`")?.unwrap_or(false),
        with_usage: false,
        by_attention,
        limit: page_limit(limit)?,
    };
    Ok((filter, parse_param("reused", reused, "`true` or `false`")?.unwrap_or(false)))
}

pub async fn survey_all(calls: &Calls, filter: &Filter) -> Result<Vec<Listed>, ApiError> {
    let merge = |mut best: Vec<Listed>, more| {
        best.extend(more);
        filter.keep_best(&mut best);
        best
    };
    let ask = |hash| async move { survey(calls, hash, filter).await.map(|it| (it.spaces, it.layout)) };
    ask_all_lanes(calls, ask, Vec::new(), merge).await
}

/// A deleted space keeps its seq, and so reads like one that holds no documents.
pub async fn require_listed(calls: &Calls, space: &Name) -> Result<(), ApiError> {
    let filter = Filter { prefix: space.as_str().into(), limit: 1, ..filter_of("")?.0 };
    if survey(calls, space.space_hash(), &filter).await?.spaces.iter().any(|listed| listed.name == *space) {
        return Ok(());
    }
    Err(ApiError::new(ErrorCode::NotFound, format!("there is no space {space:?}")))
}

async fn survey(calls: &Calls, hash: SpaceHash, filter: &Filter) -> Result<Surveyed, ApiError> {
    match calls.call(Call::Survey(hash, filter.clone()), calls.deadline()).await? {
        Response::Spaces(surveyed) if surveyed.layout.0 >= hash => Ok(surveyed),
        Response::RankedSpaces(mut surveyed, failures) if surveyed.layout.0 >= hash => {
            surveyed.spaces.iter_mut().zip(failures).for_each(|(space, count)| space.failures = count);
            Ok(surveyed)
        }
        _ => Err(wrong_response()),
    }
}

async fn measure(calls: &Calls, space: Listed) -> Result<(Listed, Figures), ApiError> {
    match calls.ask(&space.name, Request::Figures).await? {
        Response::Figures(figures) => Ok((space, figures)),
        _ => Err(wrong_response()),
    }
}

pub async fn delete(scope: &Scope<'_>) -> Answer {
    scope.claims.require_admin()?;
    let key = scope.idempotency_key()?;
    let [seen, force] = query_params(scope.query, ["seen", "force"])?;
    let seen_by_client = parse_param("seen", seen, "a seq")?;
    // `seen` names a tenant too: the one that the space had then.
    let tenant = scope.headers.tenant()?.or(seen_by_client.is_none().then_some(0));
    // The request outlasts its tenant, so the store checks that only if it is to begin a deletion.
    let ask = |request| scope.gateway.calls.ask(&scope.space, request);
    let now = || scope.gateway.backend.now().mono;
    let until = now() + DELETION_WAIT;
    if parse_param("force", force, "true or false")? == Some(true) {
        ask(Request::DeleteIfMalformed).await?;
    }
    let Response::Status(status) = ask(Request::Status).await? else { return Err(wrong_response()) };
    // The seq that the request names is before any deletion that it joins or begins, so asking again begins no other.
    let seen = if status.is_being_deleted { 0 } else { status.seq.min(seen_by_client.unwrap_or(u64::MAX)) };
    loop {
        let answer = ask(Request::Delete { tenant, seen, key: key.clone() }).await;
        let answer = answer.map_err(|error| retryable_unless(seen_by_client.is_some(), error))?;
        let Response::Deleted { next, is_complete } = answer else { return Err(wrong_response()) };
        if is_complete {
            return Ok(ok(&json!({ "status": "deleted", "tenant": next })));
        }
        if now() >= until {
            return Ok(json_reply(StatusCode::ACCEPTED, &json!({ "status": "deleting", "tenant": next })));
        }
        tokio::time::sleep(DELETION_POLL).await;
    }
}

/// A deletion without `seen` goes through when it is repeated, also if the space's first write overtook it.
fn retryable_unless(has_seen: bool, error: ApiError) -> ApiError {
    match error.code {
        ErrorCode::VersionMismatch if !has_seen => ApiError { code: ErrorCode::Unavailable, ..error },
        _ => error,
    }
}
