//! How a space, this node and the cluster are doing.

use hyper::StatusCode;
use serde_json::json;
use tidewell_model::NodeId;
use tidewell_model::request::{Request, Response};

use super::{Answer, Scope, ok};
use crate::Gateway;
use crate::auth::{Claims, Right};
use crate::calls::{unavailable, wrong_response};
use crate::http::reply_of;

const METRICS_TYPE: &str = "application/openmetrics-text; version=1.0.0; charset=utf-8";

pub async fn space(scope: &Scope<'_>) -> Answer {
    scope.claims.require_any(Right::Operate)?;
    let Response::Status(status) = scope.ask(Request::Status).await? else { return Err(wrong_response()) };
    let name =
        |id: NodeId| scope.gateway.backend.name_of(id).map_or_else(|| format!("{id:?}"), |it| it.to_string());
    Ok(ok(&json!({
        "seq": status.seq,
        "executor": status.executor.map(name),
        "epoch": status.epoch,
        "leader": name(status.leader),
        "replicas": status.replicas.into_iter().map(name).collect::<Vec<_>>(),
        "pendingEvents": status.pending_events,
        "pendingEffects": status.pending_effects,
        "oldestPendingMs": status.oldest_pending_ms,
        "stuck": status.stuck,
        "overloaded": status.overloaded,
    })))
}

pub fn readiness(gateway: &Gateway) -> Answer {
    gateway.backend.readiness().map_err(unavailable)?;
    Ok(ok(&json!({ "status": "ready" })))
}

pub fn metrics(gateway: &Gateway, claims: &Claims) -> Answer {
    claims.require_admin()?;
    Ok(reply_of(StatusCode::OK, METRICS_TYPE, gateway.metrics.to_text().into_bytes()))
}
