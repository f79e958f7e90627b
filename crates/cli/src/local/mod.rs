//! A cluster of separate processes on this machine.

mod cluster_file;
mod folder;
mod layout;
mod members;
mod processes;
mod readiness;
mod up;

pub use self::cluster_file::ClusterFile;
pub use self::folder::{DEFAULT_DIR, Folder};
pub use self::layout::Layout;
pub use self::members::{Add, forget};
pub use self::up::Up;
