//! What a holder asks of its space's leader by a plain call, where the two share a lane.
//!
//! The leader may decline any of them, with `None`, and has then done nothing. The holder asks the same by a message, as it
//! does of a leader elsewhere.

use std::rc::Rc;

use crate::load::Versioned;
use crate::{DocId, Epoch, Name, Seq};

/// A holder's lease, and the seq that its cache is at.
#[derive(Clone, Copy, Debug)]
pub struct Standpoint<'a> {
    pub space: &'a Name,
    pub epoch: Epoch,
    pub seq: Seq,
}

pub trait NearLeader {
    /// A document, a stored derived value or a row of an index, as it is at exactly that seq.
    fn load(&self, at: Standpoint<'_>, id: &DocId) -> Option<Option<Versioned>>;
}

/// `None` on a node that leads nothing.
pub type Near = Option<Rc<dyn NearLeader>>;
