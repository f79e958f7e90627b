//! Membership and placement, off the path of events.
//!
//! Every node runs a [`Member`], which joins or founds the cluster, reports to the control group and
//! keeps a copy of the map. The leader of the control group runs the [`Controller`], which owns the
//! map. Neither does I/O.

mod atlas;
mod controller;
mod genesis;
mod member;
mod protocol;

pub use atlas::{Atlas, AtlasError};
pub use controller::{Controller, redirect};
pub use genesis::is_genesis;
pub use member::{Member, MemberAction};
pub use protocol::{Activity, ShardReport};
