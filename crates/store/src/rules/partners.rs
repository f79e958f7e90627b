//! What a space's leader remembers of the rows that the space has for other spaces: its marks, or its outbox counters.
//!
//! The rows of recent partners are kept whole. A space that keeps meeting new ones also gets a list of all that have a
//! row, at a few bytes each, so that a new partner costs no read either.

use tidewell_model::{HashMap, HashSet, Name, mark};

use super::edit::Lent;
use super::{Cache, Edit};
use crate::format::{Family, Row, Span, name_in};
use crate::problem::Result;

const MOST_ROWS: usize = 16_384;
const ROW_BYTES: usize = 112;
const MOST_LISTED: usize = 1 << 18;
const LISTED_BYTES: usize = 8;
/// So no space stops its lane to list thousands.
const LISTED_PER_STEP: usize = 64;
/// A step costs about as much as this many reads that find no row, so those pay for it. A new leader's spaces then list
/// their partners over time, and those that meet few new ones never do.
const MISSES_PER_STEP: u8 = 16;
/// A part of less than this is not given up for lack of memory.
const SMALL_BYTES: usize = 4 << 10;

#[derive(Debug, Default)]
pub(super) struct Partners<T> {
    rows: HashMap<Name, T>,
    /// Two names with one hash only cost a read.
    listed: HashSet<u32>,
    listing: Listing,
    /// Since the last step.
    misses: u8,
}

#[derive(Debug, Default, PartialEq)]
enum Listing {
    #[default]
    NotBegun,
    Through(Name),
    Whole,
    GivenUp,
}

fn short_hash(partner: &Name) -> u32 {
    partner.space_hash() as u32
}

impl<T> Partners<T> {
    /// Must go with each write of a row.
    pub fn set(&mut self, partner: &Name, row: T) {
        if self.rows.len() >= MOST_ROWS && !self.rows.contains_key(partner) {
            self.rows.clear();
        }
        self.rows.insert(partner.clone(), row);
        // Also before it has begun, since a scan does not see the present edit.
        if self.listing != Listing::GivenUp {
            self.listed.insert(short_hash(partner));
        }
        if self.listed.len() > MOST_LISTED {
            self.give_up_list();
        }
    }

    pub fn bytes(&self) -> usize {
        self.rows.len() * ROW_BYTES + self.listed.len() * LISTED_BYTES
    }

    /// Gives up its rows, or else its list.
    pub fn shed(&mut self) {
        if self.rows.len() * ROW_BYTES >= SMALL_BYTES {
            self.rows = HashMap::default();
        } else if self.listed.len() * LISTED_BYTES >= SMALL_BYTES {
            self.give_up_list();
        }
    }

    fn give_up_list(&mut self) {
        (self.listed, self.listing) = (HashSet::default(), Listing::GivenUp);
    }
}

impl<P> Edit<'_, P> {
    pub(super) fn row_of_partner<T: Row + Clone>(
        &mut self,
        family: &Family<Name, T, P>,
        part: for<'c> fn(&'c mut Lent<&mut Cache, P>) -> &'c mut Partners<T>,
        partner: &Name,
    ) -> Result<Option<T>> {
        let known = part(&mut self.cache);
        if let Some(row) = known.rows.get(partner) {
            return Ok(Some(row.clone()));
        }
        if known.listing == Listing::Whole && !known.listed.contains(&short_hash(partner)) {
            mark!("a partner is known to be new");
            return Ok(None);
        }
        let row = self.get(family, partner)?;
        let known = part(&mut self.cache);
        known.misses += u8::from(row.is_none());
        if known.misses < MISSES_PER_STEP {
            return Ok(row);
        }
        known.misses = 0;
        let after = match &known.listing {
            Listing::NotBegun => None,
            Listing::Through(last) => Some(last),
            Listing::Whole | Listing::GivenUp => return Ok(None),
        };
        let mut names = Vec::new();
        let scanned = self.stored.scan(family, &Span::all().after(after), |key, _| {
            names.extend(name_in(key));
            Ok(names.len() < LISTED_PER_STEP)
        });
        // Another partner's bad block must not keep this one out.
        if scanned.is_err() {
            known.give_up_list();
            return Ok(None);
        }
        known.listed.extend(names.iter().map(short_hash));
        known.listing = names.get(LISTED_PER_STEP - 1).cloned().map_or(Listing::Whole, Listing::Through);
        Ok(None)
    }
}
