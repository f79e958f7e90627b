//! What a space holds, and the numbers that order it.

pub mod backlog;
pub mod bounds;
pub mod cause;
pub mod config;
pub mod era;
pub mod event;
pub mod hook;
pub mod hops;
mod http_request;
pub mod index;
pub mod layers;
pub mod leadership;
mod letter;
pub mod lineage;
pub mod marks;
pub mod outbox;
pub mod program;
pub mod release;
pub mod schedule;
pub mod triggers;
pub mod user;
