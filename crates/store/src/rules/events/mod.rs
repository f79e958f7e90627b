//! An event, in the order of its life: `post`, `idempotency` and `backlog`, or `ticks`; `queue`, `lease`, `wave`, then
//! `outcomes`, `failures`, `logs`, `periods` and `sweep`.

pub mod backlog;
mod batches;
mod failures;
pub(super) mod hooks;
pub mod idempotency;
mod lease;
mod logs;
mod lost_markers;
pub mod outcomes;
pub mod periods;
pub mod post;
pub mod queue;
pub(super) mod refusals;
mod senders;
pub(super) mod set_aside;
pub mod sweep;
pub(super) mod ticks;
mod unrunnable;
pub mod unwritten;
mod wave;
