//! Raft groups, their log, state engine, snapshots and recovery.

mod api;
pub mod disk;
mod engine;
mod log;

pub use api::{Config, CopyStatus, Event, GroupStatus, Output, Refused, Role};
pub use engine::{Engine, EngineWrite};
pub use log::{Entry, Log, LogBatch, LogWrite, StoredGroup, WriteError};
