//! A handler's effects: `timers`, `held_timers`, `cancels`, `stamps`, `old_doubts`, `outbox`, `own_sends`, `deliver` and
//! `farewells` for sends, and `http`, `due_requests`, `attempts`, `bodies`, `responses`, `streams`, `request_keys` and
//! `secrets` for requests. `late_cancels` is for both.

pub mod attempts;
mod bodies;
mod cancels;
pub(super) mod dates;
mod deliver;
pub mod due_requests;
mod farewells;
mod held_timers;
pub mod http;
mod late_cancels;
pub mod outbox;
pub mod own_sends;
pub mod request_keys;
pub mod responses;
pub mod secrets;
mod set_aside;
mod stamps;
pub mod streams;
mod successors;
pub(super) mod timers;
