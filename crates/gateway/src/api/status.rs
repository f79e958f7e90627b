//! How a space, this node and the cluster are doing.

use std::time::Duration;

use hyper::StatusCode;
use serde_json::json;
use tidewell_model::NodeId;
use tidewell_model::cluster::NodeStatus;
use tidewell_model::request::{Request, Response};

use super::{Answer, Scope, ok};
use crate::Gateway;
use crate::auth::{Claims, Right};
use crate::calls::{PATIENCE, unavailable, wrong_response};
use crate::http::reply_of;

const METRICS_TYPE: &str = "application/openmetrics-text; version=1.0.0; charset=utf-8";

pub async fn space(scope: &Scope<'_>) -> Answer {
    scope.claims.require_any(Right::Operate)?;
    let Response::Status(status) = scope.ask(Request::Status).await? else { return Err(wrong_response()) };
    let map = scope.gateway.backend.map();
    let name =
        |id: NodeId| map.nodes.get(&id).map_or_else(|| format!("{id:?}"), |node| node.name.to_string());
    Ok(ok(&json!({
        "seq": status.seq,
        "executor": status.executor.map(name),
        "epoch": status.epoch,
        "leader": name(status.leader),
        "replicas": status.replicas.into_iter().map(name).collect::<Vec<_>>(),
        "pendingEvents": status.pending_events,
        "pendingEffects": status.pending_effects,
        "oldestPendingMs": status.oldest_pending_ms,
    })))
}

pub async fn cluster(gateway: &Gateway, claims: &Claims) -> Answer {
    claims.require_admin()?;
    let asked = tokio::time::timeout(Duration::from_millis(PATIENCE), gateway.backend.cluster_status());
    let mut status = asked.await.map_err(|_| unavailable("the control group did not answer in time"))??;
    status.nodes.sort_by(|a, b| a.info.name.cmp(&b.info.name));
    let show = |NodeStatus { info, up, shards, spaces }: &NodeStatus| {
        json!({
            "name": info.name,
            "role": info.role,
            "machine": info.machine,
            "zone": info.zone,
            "url": info.url,
            "up": up,
            "shards": shards,
            "spaces": spaces,
        })
    };
    Ok(ok(&json!({
        "nodes": status.nodes.iter().map(show).collect::<Vec<_>>(),
        "shards": status.shards,
        "underReplicated": status.under_replicated,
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
