//! Membership and placement, off the path of events.
//!
//! Every node runs a [`Member`], which joins or founds the cluster, reports to the control group and
//! keeps a copy of the map. The leader of the control group runs the [`Controller`], which owns the
//! map and plans splits, moves and repairs. Every store runs a [`Foreman`], which turns the
//! controller's orders into steps for the groups that the store leads. None of them does I/O.

// Only the build in `lab/next` has this feature. It repeats no unit test.
#![allow(unexpected_cfgs)]
#![cfg(not(all(test, feature = "next")))]

mod atlas;
mod badge;
mod census;
mod controller;
mod fence;
mod foreman;
mod genesis;
mod member;
mod pace;
mod pinned;
mod planner;
mod protocol;
mod roll;
mod salvage;
mod swaps;
mod tree;
mod versions;

pub use atlas::{Atlas, AtlasError};
pub use badge::{Allegiance, Badge, Objection};
pub use census::Census;
pub use controller::{Controller, OrderCounts, call_roll, propose, redirect};
pub use foreman::{Directive, Foreman, Step, order_to_split};
pub use member::{Member, MemberAction, Seed};
pub use pinned::Pinned;
pub use planner::Policy;
pub use protocol::{Activity, Appetite, Bequest, Holding, Remarks, ShardReport};
pub use versions::{VERSIONS, stop_for, why_unsupported};

/// How many copies a shard has.
const COPIES: usize = 3;
pub use salvage::name_the_awaited;
