//! A handler's effects: `timers`, `outbox` and `deliver` for sends, and `http`, `responses` and `secrets` for requests.

mod deliver;
pub mod http;
pub mod outbox;
mod responses;
pub mod secrets;
mod timers;
