//! What each request does to one space.
//!
//! Every rule is a method of [`Edit`], and belongs to one [part](crate::part). It may read the whole space, but it changes
//! only what its part owns, and asks other parts for the rest. `edit/parts.rs` and `entry_points.rs` list that, and the
//! compiler holds it.

mod cache;
mod deletion;
mod direct;
mod edit;
mod effects;
mod entry_points;
mod events;
mod figures;
mod first_reads;
mod partners;

mod restore;
mod rollback;
mod room;
mod tenancy;
mod traces;
mod usage;
mod values;

pub use self::events::idempotency::KeyClaim;
pub use cache::Cache;
pub use deletion::{Erasure, being_deleted};
pub use direct::barrier::{can_stop_a_program, values_are_behind};
pub use direct::clearing::Step as ClearingStep;
pub use direct::deploy::no_such_program;
pub use direct::expectations::{FoundVersions, KnownVersions};
pub use direct::put_back::Progress;
pub use edit::{Edit, MAX_WRITTEN_BYTES, Setting, Subject, Yield};
pub use effects::attempts::SHORT_BACKOFF;
pub use effects::dates::{AFTER_ALL_DATES, CLEAR_GAP};
pub use effects::http::Started;
pub use effects::outbox::Trim;
pub use effects::request_keys::Search;
pub use effects::responses::Ending;
pub use effects::secrets::Reencryption;
pub use effects::streams::{PartFate, Sink};
pub use effects::timers::BYTES_PER_STEP as BYTES_PER_TIMER_STEP;
pub use events::hooks::hook_and_digest;
pub use events::outcomes::{find_event, no_such_event};
pub use events::periods::{Periods, due, next_expiry, surely};
pub use events::post::Post;
pub use events::queue::{decode_event, event_weight};
pub use events::sweep::Sweep;
pub use events::unwritten::Unwritten;
pub use first_reads::FirstReads;
pub use room::{Count, CountFor, Growth, Overdraft, SAMPLE_BYTES, most_wave_bytes};
pub use tenancy::{check_issued, check_tenant, may_be_former};
pub use values::LoggedWrite;

/// How much an edit reads of the rows that its request only names. That takes a few milliseconds.
pub const STEP_BYTES: usize = 4 << 20;
