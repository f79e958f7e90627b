//! The nodes that answers have named as their spaces' leaders.

use std::collections::HashMap;
use std::time::Duration;

use hyper::header::HeaderName;
use parking_lot::RwLock;
use tokio::time::Instant;

pub(super) const LEADER: HeaderName = HeaderName::from_static("tidewell-leader");
/// The others may still name a leader that this client cannot reach.
const DOUBTED_FOR: Duration = Duration::from_secs(5);

#[derive(Default)]
pub(super) struct Leaders(RwLock<Known>);

#[derive(Default)]
struct Known {
    by_space: HashMap<String, usize>,
    doubted_until: HashMap<usize, Instant>,
}

impl Known {
    fn is_doubted(&self, node: usize) -> bool {
        self.doubted_until.get(&node).is_some_and(|until| *until > Instant::now())
    }
}

impl Leaders {
    pub fn of(&self, space: &str) -> Option<usize> {
        self.0.read().by_space.get(space).copied()
    }

    pub fn is_doubted(&self, node: usize) -> bool {
        self.0.read().is_doubted(node)
    }

    pub fn learn(&self, space: &str, node: usize) {
        let known = &mut *self.0.write();
        if !known.is_doubted(node) {
            known.by_space.insert(space.to_owned(), node);
        }
    }

    /// For a node that has failed a request.
    pub fn doubt(&self, node: usize) {
        let known = &mut *self.0.write();
        if !known.is_doubted(node) {
            known.by_space.retain(|_, leader| *leader != node);
            known.doubted_until.insert(node, Instant::now() + DOUBTED_FOR);
        }
    }
}
