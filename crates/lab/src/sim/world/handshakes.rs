//! The simulated network has no connections, so each packet stands for a handshake.

use std::sync::Arc;

use tidewell_control::Badge;
use tidewell_model::NodeId;

use super::{Input, Network};

impl Network {
    pub fn wear(&mut self, node: NodeId, badge: Badge) {
        self.badges.insert(node, Arc::new(badge));
    }

    /// Says whether the packet may pass.
    pub(super) fn shake_hands(&mut self, from: NodeId, theirs: &Arc<Badge>, to: NodeId) -> bool {
        let ours = &self.badges[&to];
        if ours.has_fences() || theirs.has_fences() {
            self.shown.entry(to).or_default().insert(from, theirs.clone());
            if !self.cuts.contains(&(to, from)) {
                self.shown.entry(from).or_default().insert(to, ours.clone());
            }
        }
        let is_refused = ours.objection_to(to, from, theirs).is_some();
        if is_refused {
            self.deliver(from, Input::LinkDown(to));
            self.deliver(to, Input::LinkDown(from));
        }
        !is_refused
    }
}
