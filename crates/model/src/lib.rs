//! The vocabulary that every other crate shares: ids, values, limits, errors and messages, and the
//! small traits through which the cores meet storage and the sandbox. Nothing here does I/O.

mod basics;
mod protocol;
mod seams;
mod space;

pub use basics::backoff::backoff;
pub use basics::{budget, charged, compressor, error, ids, json, limits, seniority, time};
pub use protocol::{
    backup, bulk, caller, change_feed, cluster, cluster_history, delta, feed, following, load, message,
    request, roster, routing, settings, subscription, succession, trace, traffic, usage, used_keys, version,
    watch, wave, wire,
};
pub use seams::{mark, near, prefetch, run, storage, trail};
pub use space::{
    backlog, bounds, config, era, event, hook, hops, index, layers, lineage, marks, outbox, program, release,
    schedule, triggers,
};

pub use basics::event_error::{EventError, EventErrorCode};
pub use error::{ApiError, ErrorCode};
pub use ids::{BootId, CodeHash, DocId, Name, NodeId, Seq, ShardId, SpaceHash, Tenant, Text};
pub use json::Json;
pub use message::Message;
pub use space::cause::{Cause, ShortCause, ShownCause};
pub use space::leadership::{Epoch, Leadership};
pub use space::user::User;
pub use time::{Doubt, Millis, Now, Proven, UnixMs};

/// Seeded at random, because users choose the keys. A core must never act on its iteration order.
pub type HashMap<K, V> = foldhash::HashMap<K, V>;
/// See [`HashMap`].
pub type HashSet<T> = foldhash::HashSet<T>;
