//! The operator's view of the cluster, and changes to its members.

use std::time::Duration;

use hyper::StatusCode;
use serde_json::json;
use tidewell_model::cluster::{self, NodeStatus, Question};
use tidewell_model::{ApiError, Name};

use super::{Answer, ok};
use crate::Gateway;
use crate::auth::Claims;
use crate::calls::{PATIENCE, unavailable, wrong_response};

async fn ask(gateway: &Gateway, question: Question) -> Result<cluster::Answer, ApiError> {
    let asked = tokio::time::timeout(Duration::from_millis(PATIENCE), gateway.backend.ask_cluster(question));
    asked.await.map_err(|_| unavailable("the control group did not answer in time"))?
}

pub async fn status(gateway: &Gateway, claims: &Claims) -> Answer {
    claims.require_admin()?;
    let cluster::Answer::Status(mut status) = ask(gateway, Question::Status).await? else {
        return Err(wrong_response());
    };
    status.nodes.sort_by(|a, b| a.info.name.cmp(&b.info.name));
    let show = |NodeStatus { info, up, draining, control, shards, leads, spaces }: &NodeStatus| {
        json!({
            "name": info.name,
            "role": info.role,
            "machine": info.machine,
            "zone": info.zone,
            "url": info.url,
            "up": up,
            "draining": draining,
            "control": control,
            "shards": shards,
            "leads": leads,
            "spaces": spaces,
        })
    };
    Ok(ok(&json!({
        "nodes": status.nodes.iter().map(show).collect::<Vec<_>>(),
        "shards": status.shards,
        "underReplicated": status.under_replicated,
        "changing": status.changing,
    })))
}

pub async fn retire(gateway: &Gateway, claims: &Claims, name: &str) -> Answer {
    claims.require_admin()?;
    let name = Name::new(name)?;
    let (code, status) = match ask(gateway, Question::Retire(name.clone())).await? {
        cluster::Answer::Draining => (StatusCode::ACCEPTED, "draining"),
        cluster::Answer::Retired => (StatusCode::OK, "retired"),
        _ => return Err(wrong_response()),
    };
    let mut reply = ok(&json!({ "name": name, "status": status }));
    *reply.status_mut() = code;
    Ok(reply)
}
