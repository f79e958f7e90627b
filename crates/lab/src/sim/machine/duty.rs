//! What a simulated process asks of its store or executor.

use tidewell_control::Activity;
use tidewell_model::Millis;
use tidewell_model::cluster::MapChange;
use tidewell_replica::WriteError;

use crate::sim::world::Input;

/// The part of a process that does its role's job.
pub trait Duty {
    fn on_map(&mut self, change: &MapChange);
    fn take_in(&mut self, input: Input);
    /// Works on what has been taken in, and says when it next wants to, at the latest.
    fn work(&mut self) -> Result<Millis, WriteError>;
    fn activity(&self) -> Activity;
    /// Begins to hand leaderships or leases over to other nodes.
    fn begin_stopping(&mut self);
}
