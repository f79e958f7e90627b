//! Reading on in a snapshot that one store keeps.

use tidewell_model::backup::snapshot_has_ended;
use tidewell_model::cluster::{Liveness, NodeStatus};
use tidewell_model::request::Response;
use tidewell_model::{ApiError, ErrorCode, NodeId};

use super::cluster::ask_status;
use crate::Gateway;

/// Makes the call for a page only if the map has its store, since each node that is called leaves some state behind.
pub async fn read_on(
    gateway: &Gateway,
    store: NodeId,
    call: impl AsyncFnOnce() -> Result<Response, ApiError>,
) -> Result<Response, ApiError> {
    if gateway.backend.name_of(store).is_none() {
        // This node may have no map yet.
        gateway.backend.readiness().map_err(crate::calls::unavailable)?;
        return Err(snapshot_has_ended());
    }
    match call().await {
        Err(error) if error.code == ErrorCode::Unavailable => {
            let may_answer = |node: &NodeStatus| node.info.id() == store && node.liveness != Liveness::Down;
            Err(if ask_status(gateway).await?.nodes.iter().any(may_answer) {
                error
            } else {
                snapshot_has_ended()
            })
        }
        answer => answer,
    }
}
