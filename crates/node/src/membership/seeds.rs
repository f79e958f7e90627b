//! Finds out which nodes listen at the seeds' addresses, when the member asks.

use std::sync::Arc;

use tidewell_model::{HashSet, Millis, NodeId};
use tidewell_net::Error;

use super::inbox::Input;
use crate::switchboard::Switchboard;

/// Seeds that start together with this node are no news.
const WARN_AFTER: Millis = 2_000;

pub(super) struct Seeds {
    addresses: Vec<String>,
    warned_of: HashSet<usize>,
}

impl Seeds {
    pub fn new(addresses: &[String]) -> Self {
        Self { addresses: addresses.to_vec(), warned_of: HashSet::default() }
    }

    /// The outcome comes as an input.
    pub fn find(&self, switchboard: &Arc<Switchboard>, index: usize) {
        let (switchboard, address) = (switchboard.clone(), self.addresses[index].clone());
        tokio::spawn(async move {
            let parts = switchboard.parts();
            let found = parts.transport.identify(&address).await.map(|(peer, boot)| (NodeId(peer), boot));
            parts.membership.tell(Input::Seed(index, found)).await;
        });
    }

    pub fn note_failure(&mut self, now: Millis, index: usize, error: &Error) {
        if now >= WARN_AFTER && self.warned_of.insert(index) {
            tracing::warn!("cannot reach the seed {} yet: {error}", self.addresses[index]);
        }
    }
}
