//! The vocabulary that every other crate shares: ids, values, limits, errors and messages, and the
//! small traits through which the cores meet storage and the sandbox. Nothing here does I/O.

pub mod backlog;
pub mod caller;
pub mod cluster;
pub mod era;
pub mod error;
pub mod event;
mod event_error;
pub mod feed;
pub mod hops;
pub mod ids;
pub mod json;
pub mod limits;
pub mod load;
pub mod mark;
pub mod message;
pub mod outbox;
pub mod prefetch;
pub mod program;
pub mod request;
pub mod routing;
pub mod run;
pub mod seniority;
pub mod storage;
pub mod time;
pub mod watch;
pub mod wave;
pub mod wire;

pub use error::{ApiError, ErrorCode};
pub use event_error::{EventError, EventErrorCode};
pub use ids::{BootId, CodeHash, DocId, Epoch, Name, NodeId, Seq, ShardId, SpaceHash, Text};
pub use json::Json;
pub use message::Message;
pub use time::{Millis, Now, UnixMs};

/// Seeded at random, because users choose the keys. A core must never act on its iteration order.
pub type HashMap<K, V> = foldhash::HashMap<K, V>;
/// See [`HashMap`].
pub type HashSet<T> = foldhash::HashSet<T>;
