//! How a space, this node and the cluster are doing.

use hyper::StatusCode;
use serde_json::{Value, json};
use tidewell_model::request::{BrokenIndex, Request, Response};
use tidewell_model::version::SIXTH;
use tidewell_model::{ApiError, HashMap, Json, Name, NodeId};

use super::{Answer, Scope, cluster, ok};
use crate::Gateway;
use crate::auth::{Claims, Right};
use crate::calls::{unavailable, wrong_response};
use crate::http::reply_of;

const METRICS_TYPE: &str = "application/openmetrics-text; version=1.0.0; charset=utf-8";

pub async fn space(scope: &Scope<'_>) -> Answer {
    scope.claims.require_any(Right::Operate)?;
    let Response::Status(status) = scope.ask(Request::Status).await? else { return Err(wrong_response()) };
    let nodes = status.replicas.iter().chain([&status.leader]).chain(&status.executor);
    let names = names_of(scope.gateway, nodes.copied().collect()).await?;
    // Only a node that has just been retired has no name.
    let name = |id: NodeId| names.get(&id).map_or_else(|| format!("{id:?}"), Name::to_string);
    let broken_indexes = with_errors(scope, status.broken_indexes).await;
    Ok(ok(&json!({
        "seq": status.seq,
        "tenant": status.tenant,
        "executor": status.executor.map(name),
        "epoch": status.epoch.number,
        "leader": name(status.leader),
        "replicas": status.replicas.into_iter().map(name).collect::<Vec<_>>(),
        "pendingEvents": status.pending_events,
        "pendingEffects": status.pending_effects,
        "oldestPendingMs": status.oldest_pending_ms,
        "stuck": status.stuck,
        "unreadable": status.unreadable,
        "overloaded": status.overloaded,
        "rollbackNoticedAt": status.rollback_noticed_at,
        "deleting": status.is_being_deleted,
        "restoring": status.is_being_restored,
        "derivedErrors": status.derived_errors,
        "brokenIndexes": broken_indexes,
    })))
}

/// A space that is being restored, or a cluster before version 6, tells only which they are.
async fn with_errors(scope: &Scope<'_>, broken: Vec<BrokenIndex>) -> Vec<Value> {
    if !broken.is_empty()
        && scope.gateway.backend.version() >= SIXTH
        && let Ok(Response::IndexErrors(errors)) = scope.ask(Request::IndexErrors).await
    {
        let show = |(index, error): (BrokenIndex, Json)| {
            let mut shown = json!(index);
            shown["error"] = json!(error);
            shown
        };
        return errors.into_iter().map(show).collect();
    }
    broken.iter().map(|index| json!(index)).collect()
}

/// A leader may use a node that has joined so lately that this node's map lacks it.
async fn names_of(gateway: &Gateway, nodes: Vec<NodeId>) -> Result<HashMap<NodeId, Name>, ApiError> {
    let known = nodes.into_iter().map(|id| Some((id, gateway.backend.name_of(id)?))).collect();
    if let Some(names) = known {
        return Ok(names);
    }
    let members = cluster::ask_status(gateway).await?.nodes;
    Ok(members.into_iter().map(|member| (member.info.id(), member.info.name)).collect())
}

pub fn readiness(gateway: &Gateway) -> Answer {
    gateway.departure.check()?;
    gateway.backend.readiness().map_err(unavailable)?;
    Ok(ok(&json!({ "status": "ready" })))
}

pub fn metrics(gateway: &Gateway, claims: &Claims) -> Answer {
    claims.require_admin()?;
    Ok(reply_of(StatusCode::OK, METRICS_TYPE, gateway.metrics.to_text().into_bytes()))
}
