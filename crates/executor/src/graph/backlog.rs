//! Derived values and rows of indexes cannot be evicted until a wave has stored them. So they take grants, and are made no
//! faster than waves go.

use tidewell_model::budget::Grant;

use crate::rare::has_a_blank;

/// For all that waves have yet to store, since a later value may replace an earlier one.
#[derive(Default)]
pub struct Backlog {
    grant: Option<Grant>,
    overdraft: Option<Grant>,
}

has_a_blank!(Backlog);

impl Backlog {
    pub fn add(&mut self, new: Grant) {
        match &mut self.grant {
            _ if new.is_overdraft() => self.overdraft = Some(new),
            Some(grant) => grant.absorb(new),
            None => self.grant = Some(new),
        }
    }

    /// An overdraft lasts for one wave, since what that has left out may be waiting for a value that needs the next.
    pub fn shrink_to(&mut self, bytes: usize) {
        self.grant.iter_mut().for_each(|grant| grant.shrink_to(bytes));
        self.overdraft = None;
    }
}
