//! An event, in the order of its life: `post` and `idempotency`, `queue`, `lease`, `wave`, then
//! `outcomes`, `failures`, `logs` and `expiry`.

pub mod expiry;
mod failures;
pub mod idempotency;
mod lease;
mod logs;
pub mod outcomes;
pub mod post;
pub mod queue;
pub mod wave;
