//! A shard, while this node leads it.

use tidewell_model::storage::{HashRange, ReadError, View};
use tidewell_model::{Message, NodeId, Now};

use crate::{Config, Context, Stats};

#[derive(Debug)]
pub struct Shard {}

impl Shard {
    /// `view` must hold every entry of earlier terms.
    pub fn open(_config: Config, _range: HashRange, _view: &dyn View, _now: Now) -> Result<Self, ReadError> {
        Ok(Self {})
    }

    /// Takes a `Call`, a `ClearFaults` or an `Alive`.
    pub fn handle(&mut self, _context: &mut Context<'_>, _from: NodeId, _message: Message) {}

    pub fn tick(&mut self, _context: &mut Context<'_>) {}

    /// Gives up the spaces above `range`. After an error the node must stop leading.
    pub fn shrink(&mut self, _context: &mut Context<'_>, _range: HashRange) -> Result<(), ReadError> {
        Ok(())
    }

    /// Ends the leadership. Returns what to send, at once, to those who were still waiting.
    pub fn close(self) -> Vec<(NodeId, Message)> {
        Vec::new()
    }

    pub fn stats(&self) -> Stats {
        Stats::default()
    }
}
