//! How often nodes report. Whatever the size of the cluster, the controller gets some hundred packets a second at most.

use tidewell_model::Millis;

/// How often a node sends to its relay or to the controller, which answers with the map's changes.
pub(crate) const BEAT: Millis = 500;
/// Up to this size, every node talks to the controller and the seeds themselves.
pub(crate) const SMALL_CLUSTER: usize = 64;

/// How often a node describes itself while nothing urgent happens. The controller reads 1,000 reports a second at most.
pub(crate) fn report_interval(nodes: usize) -> Millis {
    if nodes <= SMALL_CLUSTER { BEAT } else { (nodes as Millis).max(4 * BEAT) }
}

/// Each batch of the controller's messages costs a round of heartbeats in the control group, so they gather.
pub(crate) fn gap_between_answers(nodes: usize) -> Millis {
    (nodes as Millis / 4).min(200)
}
