//! The shard, driven through its public interface as a node would drive it.

mod backups;
mod damage;
mod deletion;
mod documents;
mod effects;
mod events;
mod format;
mod fuzz;
mod http;
mod keys;
mod leases;
mod loads;
mod periods;
mod pins;
mod programs;
mod random;
mod room;
mod secrets;
mod shorthand;
mod splits;
mod timers;
mod tokens;
mod triggers;
mod watches;
mod waves;
mod world;
