//! The recent load, latency and troubles of the cluster or of one node, and the nodes that do not answer.

use serde_json::json;
use tidewell_model::traffic::{STEP, Topic, Trouble};
use tidewell_model::version::SIXTH;
use tidewell_model::{ApiError, ErrorCode, Millis, Name, NodeId};

use super::{Answer, ok};
use crate::auth::Claims;
use crate::calls::unavailable;
use crate::http::query_params;
use crate::latencies::bounds_in_micros;
use crate::{Gateway, Survey};

pub async fn survey(gateway: &Gateway, topic: Topic, only: Option<NodeId>) -> Result<Survey, ApiError> {
    let survey = gateway.backend.survey(topic, only).await;
    survey.ok_or_else(|| unavailable("this node has yet to learn the cluster's members"))
}

pub fn names(gateway: &Gateway, nodes: &[NodeId]) -> Vec<Name> {
    let mut names = Vec::from_iter(nodes.iter().filter_map(|&node| gateway.backend.name_of(node)));
    names.sort();
    names
}

pub async fn of_cluster(gateway: &Gateway, claims: &Claims, query: &str) -> Answer {
    claims.require_admin()?;
    let [node] = query_params(query, ["node"])?;
    let only = node.map(|name| {
        let id = NodeId::of(&Name::new(&name)?);
        let unknown = || ApiError::new(ErrorCode::NotFound, format!("the cluster has no node {name:?}"));
        gateway.backend.name_of(id).map(|_| id).ok_or_else(unknown)
    });
    let topic = if gateway.backend.version() < SIXTH { Topic::Traffic } else { Topic::TrafficAndTroubles };
    let Survey { asker, nodes, began, mut findings } = survey(gateway, topic, only.transpose()?).await?;
    let at = gateway.backend.now().wall.saturating_sub(began.elapsed().as_millis() as Millis);
    let show = |Trouble { node, during, worst }: &Trouble| {
        json!({
            "node": gateway.backend.name_of(*node),
            "kind": worst.kind,
            "from": during.start,
            "to": during.end,
            "worst": worst.amount,
            "event": worst.event.as_ref().map(ToString::to_string),
        })
    };
    findings.troubles.sort_by_key(|it| (std::cmp::Reverse(it.during.end), it.node, it.worst.kind));
    let steps = findings.traffic.steps.iter().zip(&findings.counted).map(|(step, nodes)| {
        let mut step = json!(step);
        step["nodes"] = json!(nodes);
        step
    });
    Ok(ok(&json!({
        "node": gateway.backend.name_of(asker),
        "nodes": nodes,
        "unreachable": names(gateway, &findings.traffic.silent),
        "unasked": names(gateway, &findings.traffic.unasked),
        "at": at,
        "stepMs": STEP,
        "boundsMs": Vec::from_iter(bounds_in_micros().map(|bound| bound / 1e3)),
        "steps": Vec::from_iter(steps),
        "troubles": Vec::from_iter(findings.troubles.iter().map(show)),
    })))
}
