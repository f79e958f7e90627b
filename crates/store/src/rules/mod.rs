//! What each request does to one space. Every rule is a method of [`Edit`].
//!
//! - An event: `post` and `idempotency`, `queue`, `lease`, `wave`, then `outcomes`, `failures`, `logs` and `expiry`.
//! - Its effects: `timers`, `outbox` and `deliver`, or `http`.
//! - What clients change directly: `commit` and `deploy`, with their `changes` and `triggers`.
//! - Under all of them: `edit`, `writes`, `cache`, `room` and `faults`.

mod cache;
mod changes;
mod commit;
mod deliver;
mod deploy;
mod edit;
mod expiry;
mod failures;
mod faults;
mod http;
mod idempotency;
mod lease;
mod logs;
mod outbox;
mod outcomes;
mod post;
mod queue;
mod room;
mod timers;
mod triggers;
mod wave;
mod writes;

pub use cache::Cache;
pub use deploy::no_such_program;
pub use edit::{Edit, Finished, MAX_WRITTEN_BYTES, Setting};
pub use expiry::Sweep;
pub use outcomes::{find_event, no_such_event};
pub use post::Post;
pub use queue::{decode_event, event_weight};
pub use room::Count;
