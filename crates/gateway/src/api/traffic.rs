//! The whole cluster's recent load and latency, and the nodes that do not answer.

use serde_json::json;
use tidewell_model::NodeId;
use tidewell_model::traffic::STEP;

use super::{Answer, ok};
use crate::Gateway;
use crate::auth::Claims;
use crate::calls::unavailable;
use crate::latencies::bounds_in_micros;

pub async fn of_cluster(gateway: &Gateway, claims: &Claims) -> Answer {
    claims.require_admin()?;
    let survey = gateway.backend.survey_traffic().await;
    let survey = survey.ok_or_else(|| unavailable("this node has yet to learn the cluster's members"))?;
    let names = |nodes: &[NodeId]| {
        let mut names = Vec::from_iter(nodes.iter().filter_map(|&node| gateway.backend.name_of(node)));
        names.sort();
        names
    };
    Ok(ok(&json!({
        "node": gateway.backend.name_of(survey.asker),
        "nodes": survey.nodes,
        "unreachable": names(&survey.traffic.silent),
        "unasked": names(&survey.traffic.unasked),
        "stepMs": STEP,
        "boundsMs": Vec::from_iter(bounds_in_micros().map(|bound| bound / 1e3)),
        "steps": survey.traffic.steps,
    })))
}
