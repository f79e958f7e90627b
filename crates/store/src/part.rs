//! The parts into which the rules are divided, with their files under `rules/`. The first eleven are an event's path.
//!
//! Each family of rows names the one part that writes it. `rules/edit/parts.rs` has what else a part may touch.

/// The shard itself. It may start a rule of any part, and owns nothing of a space.
pub enum Leader {}

/// Accepting clients' events and webhooks: `events/post.rs` and `hooks.rs`.
pub enum Posts {}

/// Idempotency keys: `events/idempotency.rs`, `refusals.rs` and `direct/fingerprints.rs`.
pub enum Keys {}

/// The pending events: `events/queue.rs`, `backlog.rs`, `set_aside.rs` and `unrunnable.rs`.
pub enum Queue {}

/// `events/lease.rs`.
pub enum Lease {}

/// Judging and committing a wave: `events/wave.rs`.
pub enum Waves {}

/// Documents, derived values and indexes: `values.rs` and `figures.rs`.
pub enum Values {}

/// `events/outcomes.rs`.
pub enum Outcomes {}

/// `events/failures.rs`.
pub enum Failures {}

/// Programs' logs: `events/logs.rs`.
pub enum Logs {}

/// The source's side of effects: `effects/outbox.rs`, `own_sends.rs`, `set_aside.rs` and `farewells.rs`.
pub enum Outbox {}

/// The target's side: `effects/deliver.rs` and `dates.rs`.
pub enum Inbox {}

/// Delayed sends: `effects/timers.rs`, `held_timers.rs`, `cancels.rs`, `stamps.rs` and `events/lost_markers.rs`.
pub enum Timers {}

/// `events/ticks.rs`.
pub enum Schedules {}

/// Programs' HTTP requests: `effects/http.rs`, `attempts.rs`, `responses.rs`, `streams.rs` and `request_keys.rs`.
pub enum Requests {}

/// `effects/secrets.rs`.
pub enum Secrets {}

/// Clients' direct writes: `direct/commit.rs`, `guarded.rs` and `faults.rs`.
pub enum Commits {}

/// `direct/deploy.rs`, `replacement.rs`, `adoption.rs`, `library.rs`, `previous.rs`, `declarations.rs` and `effects/successors.rs`.
pub enum Programs {}

/// The direct writes that a wave may not have seen: `direct/changes.rs`.
pub enum Changes {}

/// `onChange`: `direct/triggers.rs`, `confined_triggers.rs` and `deferred.rs`.
pub enum Triggers {}

/// The derived values that triggers follow: `direct/barrier.rs`, `merges.rs`, `followed_inputs.rs`, `gaps.rs` and
/// `notes.rs`.
pub enum Followed {}

/// How much a space may store: `room/`.
pub enum Quota {}

/// `usage.rs`.
pub enum Usage {}

/// Forgetting by age: `events/periods.rs` and `sweep.rs`.
pub enum Expiry {}

/// Eras, rollbacks and tenants: `rollback.rs` and `tenancy.rs`.
pub enum Life {}

/// `deletion.rs`.
pub enum Deletion {}

/// `restore.rs`, `direct/put_back.rs` and `inspection.rs`.
pub enum Restore {}

/// An invented past, for tests: `direct/ageing.rs`.
pub enum Ageing {}
