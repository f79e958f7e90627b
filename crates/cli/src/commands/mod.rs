//! The commands of daily work.

pub mod backups;
mod connection;
pub mod deploy;
pub mod docs;
pub mod failures;
pub mod logs;
pub mod members;
pub mod post;
pub mod programs;
pub mod resume;
pub mod status;
pub mod token;
pub mod transfer;
pub mod watch;
