//! Continuous backup. A **point** is one state of the cluster: a list of **layers**, each with the changes to those before.
//!
//! - `follow`: the command's loop, which adds a point at each cut.
//! - `capture`: reads what has changed since the last point from the shards' logs, or else a shard whole.
//! - `changes`: the order of changes, and what several amount to.
//! - `dates`: the times and ages of points.
//! - `layers`, `points`: their files.
//! - `upkeep`: merges layers, and deletes what is too old.

mod capture;
mod changes;
mod dates;
mod follow;
mod layers;
mod leftovers;
mod points;
#[cfg(test)]
mod tests;
mod upkeep;

pub use self::follow::{Settings, follow};
pub use self::points::{Point, numbers, point_at};
