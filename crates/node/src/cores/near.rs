//! A lane's leaders, as its executor calls them in the middle of a stint.

use std::cell::RefCell;

use tidewell_model::DocId;
use tidewell_model::load::Versioned;
use tidewell_model::near::{NearLeader, Standpoint};
use tidewell_model::storage::View;

use super::leaders::Leaders;

/// The driver's: it makes a small read and times it, unless too many have lately been slow.
pub type IfQuick = Box<dyn Fn(&mut dyn FnMut())>;

pub(super) struct NearLeaders<S> {
    /// They never call the executor, so they are never borrowed twice.
    pub leaders: RefCell<Leaders<S>>,
    pub if_quick: IfQuick,
}

impl<S: View> NearLeader for NearLeaders<S> {
    fn load(&self, at: Standpoint<'_>, id: &DocId) -> Option<Option<Versioned>> {
        let mut found = None;
        (self.if_quick)(&mut || found = self.leaders.borrow_mut().load_at_once(at, id));
        found
    }
}
