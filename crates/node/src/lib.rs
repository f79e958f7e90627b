//! Threads, sockets and timers that drive the cores.
//!
//! [`cores`] joins the cores of one process, still without I/O. Around it, `lanes` and `store` hold
//! the threads, `membership` keeps the node in its cluster, and `switchboard` carries messages
//! between their inboxes, the gateway and the transport.

// Only the build in `lab/next` has this feature. It repeats no unit test.
#![allow(unexpected_cfgs)]
#![cfg(not(all(test, feature = "next")))]

mod allocator;
mod allowance;
mod backend;
mod clients;
mod clock;
pub mod cores;
mod crowding;
mod fetch;
mod files;
mod https;
mod lanes;
mod mailbox;
mod marker;
mod membership;
mod metrics;
mod options;
mod pacing;
mod run;
mod salvage;
mod secrets;
mod sent;
mod space_limit;
pub mod spending;
mod stop;
mod store;
mod switchboard;
mod test_engine;
mod time_slice;
mod timekeeping;
mod traces;
mod traffic;
mod usage;

pub use allocator::Allocator;
pub use files::read_secret;
pub use https::install_cryptography;
pub use marker::marker_path;
pub use membership::RETIRED;
pub use options::{Options, role_parser};
pub use run::run;
pub use salvage::salvage;
pub use test_engine::TestEngine;
pub use traces::TraceOptions;
