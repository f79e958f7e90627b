//! The rules of a shard. They run on its leader alone, against a transaction whose writes the
//! followers apply as bytes. Nothing here does I/O or reads a clock.
//!
//! - `admission`: what a lane takes in, and what it refuses as overload.
//! - `change_log`: what a shard keeps for change feeds, and how a consumer reads it.
//! - `courier`: the calls that carry a lane's effects to other shards.
//! - `format`: the keys and rows that are stored.
//! - `known_keys`: what tells the leader that an idempotency key is new, without a read.
//! - `rules`: what each request does to one space, as an edit that takes effect whole or not at all.
//! - `shard`: what the leader keeps in memory: leases to watch, held writes, waiters, and work that falls due.
//! - `serve`: everything that only reads, answered from a snapshot on any thread.

// Only the build in `lab/next` has this feature. It repeats no unit test.
#![allow(unexpected_cfgs)]
#![cfg(not(all(test, feature = "next")))]

mod admission;
mod by_space;
mod change_log;
mod context;
mod courier;
mod executors;
mod filter;
mod format;
mod http;
mod http_answer;
mod keyring;
mod known_keys;
mod part;
mod pinned;
mod places;
mod prefix_secrets;
mod problem;
mod redaction;
mod rules;
mod serve;
mod shard;
mod stats;

pub use admission::{Admission, Arrival};
pub use change_log::{Allowance, Scribe, change_log_bytes};
pub use context::{Action, Config, Context, Layers, Output};
pub use courier::Courier;
pub use executors::Executors;
pub use format::contents::{Contents, Kind, holds_plain_secret, is_log_line, settings_in};
pub use format::replay::{header_in_parts, tables_listed_by, whole_header};
pub use format::space_of_header_key;
use http::LimitName;
pub use http::{AttemptId, Due, Host, HttpBody, HttpJob, HttpNews, HttpOrder, HttpResult, HttpTicket};
pub use http_answer::HttpAnswer;
pub use keyring::Keyring;
pub use pinned::Pinned;
pub use places::{HttpSlot, HttpSlots};
pub use redaction::PartRedactor;
pub use rules::CLEAR_GAP;
/// For the examples that must not compile.
#[doc(hidden)]
pub use rules::Edit;
pub use serve::{Pins, Served, rehearse, serve, serve_within};
pub use shard::{AgeClock, CannotLead, Heirloom, Outlook, Shard};
pub use stats::{Counters, Stats};
