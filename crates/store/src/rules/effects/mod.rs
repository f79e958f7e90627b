//! A handler's effects: `timers`, `held_timers`, `cancels`, `stamps`, `old_doubts`, `outbox`, `own_sends`, `deliver` and
//! `farewells` for sends, and `http`, `attempts`, `bodies`, `responses`, `streams`, `request_keys` and `secrets` for requests.

pub mod attempts;
mod bodies;
mod cancels;
pub(super) mod dates;
mod deliver;
mod farewells;
mod held_timers;
pub mod http;
pub mod outbox;
pub mod own_sends;
mod request_keys;
mod responses;
pub mod secrets;
mod set_aside;
mod stamps;
pub mod streams;
mod successors;
pub(super) mod timers;
