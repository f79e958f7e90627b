//! How much longer a node with many links bears with a peer.
//!
//! A busy peer is late for all of its own peers at once. If they all gave their links up and dialled again, the
//! handshakes would keep it busy for good. Each of them takes the peer to have as many links as it has itself, and waits
//! in proportion. So a node is dialled about a hundred times a second at most, in a fleet of any size.

use std::time::Duration;

/// While a silent peer's machine acknowledges all that it is sent, the process is busy or paused, and a new connection would
/// only add to its work. There is a limit all the same, since a proxy may acknowledge what it never passes on.
pub const LEEWAY_WHILE_ALL_ARRIVES: Duration = Duration::from_secs(10);

const PER_LINK: Duration = Duration::from_millis(20);
const MOST: Duration = Duration::from_secs(30);
const MOST_FOR_A_MATE: Duration = Duration::from_secs(2);

/// `links` are open or wanted. A mate shares a Raft group with this node, so there are few.
pub fn leeway(links: u64, is_mate: bool) -> Duration {
    (PER_LINK * links as u32).min(if is_mate { MOST_FOR_A_MATE } else { MOST })
}
