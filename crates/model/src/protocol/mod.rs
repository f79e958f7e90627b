//! What nodes say to each other, and how a call finds its leader.

pub mod backup;
pub mod bulk;
mod call;
pub mod caller;
pub mod change_feed;
pub mod cluster;
pub mod cluster_history;
pub mod delta;
pub mod feed;
pub mod following;
pub mod load;
pub mod message;
pub mod request;
pub mod roster;
mod round_trip;
pub mod routing;
pub mod settings;
pub mod subscription;
pub mod succession;
pub mod trace;
pub mod traffic;
pub mod usage;
pub mod used_keys;
pub mod version;
pub mod watch;
pub mod wave;
pub mod wire;
