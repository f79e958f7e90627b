//! Authenticated, batched transport between nodes.
//!
//! Peers are ids and messages are bytes. A message arrives whole, at most once, and in order with the
//! others on its connection. It is lost only while the link is broken or silent, which is reported. No sender ever
//! blocks: a connection whose queue overflows, at either end, is reset. Messages that are only *offered* have
//! room for each [`Flow`] in the queue, and their senders learn when that is short. A *long* offer goes in parts, and keeps no
//! order with the others.

mod accept;
mod connection;
mod counters;
mod detour;
mod dial;
mod frame;
mod handshake;
mod leeway;
mod parts;
mod peer;
mod pulse;
mod socket;
mod stream;
mod tls;
mod transport;
mod turnstile;

use std::net::SocketAddr;

pub use counters::{Counter, Counters};
pub use frame::FULL_BYTES as PART_BYTES;
pub use leeway::LEEWAY_WHILE_ALL_ARRIVES;
pub use transport::{Batch, Flow, Offer, Timing, Transport};
pub use turnstile::Turnstile;

pub type PeerId = u64;

/// Whoever connects sees a public key made from the secret, and can test guesses against it at leisure.
pub const MIN_SECRET_BYTES: usize = 16;

#[derive(Clone)]
pub struct Config {
    pub id: PeerId,
    /// Differs for each start of the process.
    pub boot: u64,
    /// If this names one IP address, outgoing connections come from it too.
    pub listen: SocketAddr,
    /// The `host:port` at which peers reach this node. By default, the address that was bound.
    pub advertise: Option<String>,
    /// Random, and the same on all nodes of a cluster.
    pub secret: Vec<u8>,
    /// A second one, while the cluster's is being changed. Two nodes link if they have one in common.
    pub accepted_secret: Option<Vec<u8>>,
    /// Peers with another version are refused.
    pub wire_version: u16,
    /// Shown to each peer's [`Handler::admit`], until [`Transport::set_badge`] replaces it.
    pub badge: Vec<u8>,
    /// The most that one [`Transport::send`] may append. The same on all nodes.
    pub max_message_bytes: usize,
}

pub enum Admission {
    Lasting,
    /// When this node's badge changes, the connection is closed in good order, so that both show theirs again.
    Provisional,
    Refused(String),
}

/// Called on the runtime's threads, so it must not block.
pub trait Handler: Send + Sync + 'static {
    /// Judges a peer by the badge of its handshake: before any frame, and again when this node's own changes.
    fn admit(&self, _peer: PeerId, _badge: &[u8]) -> Admission {
        Admission::Lasting
    }

    /// `frame` is what one or more of the peer's calls of [`Transport::send`] appended, back to back.
    /// False if there was no room for some of it, which resets the connection.
    fn on_frame(&self, from: PeerId, frame: Vec<u8>) -> bool;

    /// Whether every node of the cluster can give a passage, so that a cut link is worth going round.
    fn knows_detours(&self) -> bool {
        false
    }

    /// The connection to `peer` broke, is silent or could not be made, so messages may have been lost. Repeated a few
    /// times a second at most while sends keep failing. Closing an idle connection is not reported.
    fn on_link_down(&self, peer: PeerId);

    /// The machine at `peer`'s address says that nothing listens there. A process that is only slow or paused
    /// is never reported so. Repeated for each attempt to connect.
    fn on_absent(&self, _peer: PeerId) {}

    /// The node that was dialled at `address` has none of this node's secrets. Repeated for each attempt to connect.
    fn on_other_secret(&self, _address: &str) {}

    /// The peer is alive, but messages to or from it wait behind others that take long to carry. Repeated several
    /// times a second while that lasts.
    fn on_clogged(&self, _peer: PeerId) {}
}

#[derive(Debug, thiserror::Error)]
pub enum Error {
    #[error("the cluster secret must be at least {MIN_SECRET_BYTES} bytes long")]
    ShortSecret,
    #[error("cannot listen on {address}: {cause}")]
    Listen { address: SocketAddr, cause: std::io::Error },
    #[error("no address is known for the peer")]
    NoAddress,
    #[error("no third node is at hand, or none is needed any more")]
    NoDetour,
    #[error("the TLS handshake failed; do both nodes have the same cluster secret? ({0})")]
    Tls(std::io::Error),
    #[error("the peer speaks wire version {theirs}, and this node {ours}")]
    WireVersion { ours: u16, theirs: u16 },
    #[error("the address belongs to node {found:016x}, not {wanted:016x}")]
    WrongPeer { wanted: PeerId, found: PeerId },
    #[error("{0}")]
    Refused(String),
    #[error("the peer's greeting is malformed")]
    Greeting(#[from] postcard::Error),
    #[error("a frame of {0} bytes is over the limit")]
    FrameTooLarge(usize),
    #[error("a part has come of a message that had not begun")]
    StrayPart,
    #[error("more was sent than a queue holds")]
    Overflow,
    #[error("the peer does not answer")]
    Silent,
    #[error("the peer takes connections, but finishes no handshake: {0}")]
    Busy(Box<Error>),
    #[error(transparent)]
    Io(#[from] std::io::Error),
}

impl Error {
    /// Whether nothing listens at the address.
    pub fn is_absence(&self) -> bool {
        matches!(self, Error::Io(error) if error.kind() == std::io::ErrorKind::ConnectionRefused)
    }
}

impl From<tokio::time::error::Elapsed> for Error {
    fn from(_: tokio::time::error::Elapsed) -> Self {
        Error::Silent
    }
}
