//! The commands of daily work.

pub mod backups;
mod bounds;
mod connection;
pub mod deploy;
pub mod docs;
pub mod failures;
pub mod finalize;
pub mod give_up;
pub mod history;
pub mod hook;
pub mod issuers;
pub mod logs;
pub mod members;
mod pages;
pub mod post;
pub mod programs;
pub mod queue;
pub mod resume;
pub mod rollback;
pub mod secrets;
pub mod spaces;
pub mod status;
pub mod token;
pub mod trace;
pub mod transfer;
pub mod usage;
pub mod watch;
