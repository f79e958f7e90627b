//! Raft groups, their log, state engine, snapshots and recovery.
//!
//! [`Replicas`] is the core: all the groups of one process, without I/O, clocks or threads. It knows
//! nothing of spaces. Groups replicate batches of writes to tables, each in its own range of hashes.
//! [`disk`] and [`memory`] provide its [`Log`] and [`Engine`].

mod api;
mod command;
mod context;
pub mod disk;
mod draft;
mod engine;
mod followed;
mod group;
mod group_log;
mod holds;
mod imports;
mod jobs;
mod key;
mod lateness;
mod layout;
mod leader;
mod log;
mod marker;
pub mod memory;
mod pace;
mod packed;
mod peers;
mod pending;
mod pinned;
mod raft_codec;
mod refetch;
mod reluctance;
mod replicas;
mod sources;
mod spoilt;
mod starts;
mod strain;
mod tickets;
mod turns;
mod waiting;
mod window;
mod wire;
mod writes;

pub use crate::tickets::note_of_salvage;
pub use api::{Config, CopyStatus, Event, FULL_ENTRY_BYTES, GroupStatus, Ousted, Output, Refused, Role};
pub use draft::Draft;
pub use engine::{Engine, EngineWrite, Import, ImportState, Piece};
pub use followed::{AppliedLog, writes_in};
pub use group::{Claim, Clocks, Referees};
pub use jobs::{ChunkRead, SnapshotJob};
pub use leader::Leader;
pub use log::{Entry, Log, LogBatch, LogWrite, StoredGroup, WriteError};
pub use marker::{Marker, MarkerWords};
pub use packed::{Packer, Part, delta_entry};
pub use pending::{Frozen, Pending};
pub use pinned::Pinned;
pub use refetch::records_without_rows;
pub use reluctance::Reluctance;
pub use replicas::Replicas;
pub use turns::{Intent, Others};
pub use waiting::Waiting;
pub use wire::is_sign_of_life;
