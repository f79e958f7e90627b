//! A handler's effects: `timers`, `outbox` and `deliver` for sends, and `http` and `secrets` for requests.

mod deliver;
mod http;
pub mod outbox;
mod secrets;
mod timers;
