//! How often nodes talk to the controller. Large clusters do so less often, to bound its work.

use tidewell_model::Millis;

pub(crate) const MIN_REPORT_INTERVAL: Millis = 500;
/// Up to this size, every node gets the map from the controller and the seeds themselves.
pub(crate) const SMALL_CLUSTER: usize = 64;

/// For stores. 250 reports a second, until the interval would delay repairs; 1,000 a second at most.
pub(crate) fn report_interval(nodes: usize) -> Millis {
    let nodes = nodes as Millis;
    (4 * nodes).clamp(MIN_REPORT_INTERVAL, 4_000).max(nodes)
}

/// Each batch of the controller's messages costs a round of heartbeats in the control group, so they gather.
pub(crate) fn gap_between_answers(nodes: usize) -> Millis {
    (nodes as Millis / 4).min(200)
}
