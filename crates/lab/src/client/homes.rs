//! Which nodes a client of a large cluster talks to.
//!
//! Any node serves any space, but a client that uses them all in turn makes every node call every
//! leader. Going to the space's leader saves a hop, and keeps connections in step with the work.

use std::collections::HashMap;
use std::time::Duration;

use parking_lot::RwLock;
use tokio::time::Instant;

/// How long a node is avoided after it failed to answer.
const SHUNNED_FOR: Duration = Duration::from_secs(10);

#[derive(Debug)]
pub struct Homes {
    /// For spaces without a home, and for when a home fails.
    entries: Vec<usize>,
    by_space: RwLock<HashMap<String, Vec<usize>>>,
    shunned_until: RwLock<HashMap<usize, Instant>>,
}

impl Homes {
    pub fn new(entries: Vec<usize>) -> Self {
        assert!(!entries.is_empty(), "a client needs a node to start from");
        Self { entries, by_space: RwLock::default(), shunned_until: RwLock::default() }
    }

    /// The best node comes first.
    pub fn set(&self, space: &str, nodes: Vec<usize>) {
        self.by_space.write().insert(space.to_owned(), nodes);
    }

    pub(super) fn shun(&self, node: usize) {
        self.shunned_until.write().insert(node, Instant::now() + SHUNNED_FOR);
    }

    pub(super) fn is_shunned(&self, node: usize) -> bool {
        self.shunned_until.read().get(&node).is_some_and(|until| *until > Instant::now())
    }

    pub(super) fn choose(&self, space: Option<&str>, attempt: usize) -> usize {
        let by_space = self.by_space.read();
        let home = space.and_then(|space| by_space.get(space));
        let known = home.into_iter().flatten().chain(&self.entries);
        let hopeful = known.filter(|&&node| !self.is_shunned(node));
        *hopeful.cycle().nth(attempt).unwrap_or(&self.entries[attempt % self.entries.len()])
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[tokio::test(start_paused = true)]
    async fn attempts_start_at_home_and_avoid_silent_nodes_for_a_while() {
        let homes = Homes::new(vec![0]);
        homes.set("a", vec![5, 6]);
        let attempts = |space| [0, 1, 2, 3].map(|attempt| homes.choose(Some(space), attempt));
        assert_eq!((attempts("a"), attempts("b")), ([5, 6, 0, 5], [0; 4]));
        homes.shun(5);
        assert_eq!(attempts("a"), [6, 0, 6, 0]);
        [6, 0].into_iter().for_each(|node| homes.shun(node));
        assert_eq!(attempts("a"), [0; 4]);
        tokio::time::advance(SHUNNED_FOR).await;
        assert_eq!(attempts("a")[0], 5);
    }
}
