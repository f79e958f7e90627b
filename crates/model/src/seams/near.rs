//! What a holder asks of its space's leader by a plain call, where the two share a lane.
//!
//! The leader may decline any of them, with `None`, and has then done nothing. The holder asks the same by a message, as it
//! does of a leader elsewhere.

use std::rc::Rc;
use std::sync::Arc;
use std::time::Duration;

use crate::feed::Feed;
use crate::load::{Page, Versioned};
use crate::message::CallId;
use crate::request::Response;
use crate::wave::{IdRange, Wave};
use crate::{DocId, Epoch, Json, Name, Seq};

/// A holder's lease, and the seq that its cache is at.
#[derive(Clone, Copy, Debug)]
pub struct Standpoint<'a> {
    pub space: &'a Name,
    pub epoch: Epoch,
    pub seq: Seq,
}

/// A space's documents and indexes' rows at one seq, for any thread to read. `None` if this copy cannot read them.
pub trait Snapshot: Send + Sync {
    fn load(&self, id: &DocId) -> Option<Option<Versioned>>;

    fn get(&self, id: &DocId) -> Option<Option<Json>> {
        self.load(id)?.map(|found| found.value).transpose().ok()
    }

    /// It ends with the item that takes it to `limit`, which is not 0, or to `bytes`. Then there may be more.
    fn list(&self, range: &IdRange, reverse: bool, limit: u32, bytes: usize) -> Option<Page<(DocId, Json)>>;
}

/// The driver's: it makes a small read and times it. That fails if it would have to wait for the disk.
pub type IfQuick = Box<dyn Fn(&mut dyn FnMut()) -> Duration>;

pub trait NearLeader {
    /// A document, a stored derived value or a row of an index, as it is at exactly that seq.
    fn load(&self, at: Standpoint<'_>, id: &DocId) -> Option<Option<Versioned>>;

    /// What all of those have taken so far.
    fn time_loading(&self) -> Duration;

    /// The space as it is at exactly that seq. It keeps the store's memory from being freed, so it must not live long.
    fn snapshot(&self, at: Standpoint<'_>) -> Option<Arc<dyn Snapshot>>;

    /// The answer to a [`crate::request::Request::Wave`]. What that feeds the holder is added to `feeds`.
    fn judge(&self, id: CallId, space: &Name, wave: &Arc<Wave>, feeds: &mut Vec<Feed>) -> Option<Response>;
}

/// `None` on a node that leads nothing.
pub type Near = Option<Rc<dyn NearLeader>>;
