//! A handler's effects: `timers`, `outbox` and `deliver` for sends, and `http` for requests.

mod deliver;
mod http;
pub mod outbox;
mod timers;
