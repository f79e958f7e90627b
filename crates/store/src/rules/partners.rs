//! What a space's leader remembers of the rows that the space has for other spaces: its marks, or its outbox counters.
//!
//! The rows of recent partners are kept whole, packed side by side. A space that keeps meeting new ones also gets a filter of
//! all that have a row, at about a byte each, so that a new partner costs no read either.

use std::marker::PhantomData;
use std::ops::Range;

use serde::Serialize;
use tidewell_model::{HashMap, Name, mark};
use xxhash_rust::xxh3::xxh3_128;

use super::edit::Lent;
use super::{Cache, Edit};
use crate::filter::{Digest, Filter};
use crate::format::{Family, Row, Span, append, name_in, whole};
use crate::problem::Result;

const MOST_ROW_BYTES: usize = 1 << 20;
const MOST_LIST_BYTES: usize = 1 << 20;
/// A list with so few bits for each partner takes one new one in eleven for known. It is then begun anew, four times as large.
const FEWEST_BITS: f64 = 5.0;
/// That is 512 bytes.
const FIRST_CAPACITY: usize = 819;
const PLACE_BYTES: usize = 12;
/// So no space stops its lane to list thousands.
const LISTED_PER_STEP: usize = 64;
/// A step costs about as much as this many reads that find no row, so those pay for it. A new leader's spaces then list
/// their partners over time, and those that meet few new ones never do.
const MISSES_PER_STEP: u8 = 16;
const USUAL_ENTRY_BYTES: usize = 96;
/// Less than this is not given up for lack of memory. A byte of a list spares far more reads than one of a row.
const FEW_ROW_BYTES: usize = 4 << 10;
const FEW_LIST_BYTES: usize = 64 << 10;

#[derive(Debug, Default)]
pub(super) struct Partners<T> {
    /// By a hash of each partner's name, where in `rows` it is. Two names with one hash only cost a read.
    places: HashMap<u32, u32>,
    /// For each: a byte for the length of its name and one for that of its row, and then those two.
    rows: Vec<u8>,
    row_type: PhantomData<T>,
    listing: Listing,
    /// Since the last step.
    misses: u8,
}

#[derive(Debug, Default)]
enum Listing {
    #[default]
    NotBegun,
    Begun(Box<List>),
    GivenUp,
}

/// It has the partners that have been read, and all whose rows have been written since it was begun.
#[derive(Debug, Default)]
struct List {
    filter: Filter,
    read_through: Option<Name>,
    is_whole: bool,
    /// Beyond so many partners it is outgrown.
    capacity: usize,
}

impl Listing {
    fn with_room_for(capacity: usize) -> Self {
        let begun = |filter| Self::Begun(Box::new(List { filter, capacity, ..List::default() }));
        Filter::fitting(capacity, FEWEST_BITS, MOST_LIST_BYTES).map_or(Self::GivenUp, begun)
    }
}

fn short_hash(partner: &Name) -> u32 {
    partner.space_hash() as u32
}

fn digest(partner: &Name) -> Digest {
    xxh3_128(partner.as_bytes()).to_le_bytes()
}

/// In place of a row that is not in memory.
const NOT_KEPT: u32 = u32::MAX;

/// What a leader knows of one partner's row.
enum Known<T> {
    Row(T),
    Absent,
    Nothing,
}

/// The bytes of the row at this place, if it is that partner's.
fn row_at(rows: &[u8], place: u32, partner: &Name) -> Option<Range<usize>> {
    let (&[name_bytes, row_bytes], rest) = rows.get(place as usize..)?.split_first_chunk()?;
    let start = place as usize + 2 + partner.len();
    (rest[..name_bytes.into()] == *partner.as_bytes()).then_some(start..start + usize::from(row_bytes))
}

impl<T: Row + Serialize> Partners<T> {
    fn get(&self, partner: &Name) -> Known<T> {
        match (self.places.get(&short_hash(partner)), &self.listing) {
            (None, Listing::Begun(list)) if list.is_whole && !list.filter.may_hold(&digest(partner)) => {
                Known::Absent
            }
            (place, _) => place
                .and_then(|&place| whole(&self.rows[row_at(&self.rows, place, partner)?]))
                .map_or(Known::Nothing, Known::Row),
        }
    }

    pub fn knows(&self, partner: &Name) -> bool {
        !matches!(self.get(partner), Known::Nothing)
    }

    /// Must go with each write of a row.
    pub fn set(&mut self, partner: &Name, row: &T) {
        if self.rows.len() >= MOST_ROW_BYTES {
            self.give_up_rows();
        }
        let place = self.places.entry(short_hash(partner)).or_insert(NOT_KEPT);
        let (old, end) = (row_at(&self.rows, *place, partner), self.rows.len());
        let is_new = old.is_none();
        if self.rows.capacity() < end + USUAL_ENTRY_BYTES {
            self.rows.reserve_exact(end / 4 + USUAL_ENTRY_BYTES);
        }
        self.rows.extend_from_slice(&[u8::try_from(partner.len()).expect("a name is short"), 0]);
        self.rows.extend_from_slice(partner.as_bytes());
        let start = self.rows.len();
        append(&mut self.rows, row);
        match (old, u8::try_from(self.rows.len() - start)) {
            (Some(old), Ok(bytes)) if old.len() == usize::from(bytes) => {
                self.rows.copy_within(start.., old.start);
                self.rows.truncate(end);
            }
            (_, Ok(bytes)) => (self.rows[end + 1], *place) = (bytes, end as u32),
            (_, Err(_)) => {
                *place = NOT_KEPT;
                self.rows.truncate(end);
            }
        }
        if is_new {
            self.add_to_list(partner);
        }
    }

    pub fn bytes(&self) -> usize {
        self.rows.capacity() + self.places.len() * PLACE_BYTES + self.list_bytes()
    }

    fn list_bytes(&self) -> usize {
        if let Listing::Begun(list) = &self.listing { size_of::<List>() + list.filter.bytes() } else { 0 }
    }

    /// Gives up its rows, or else its list.
    pub fn shed(&mut self) {
        if self.rows.len() >= FEW_ROW_BYTES {
            self.give_up_rows();
        } else if self.list_bytes() >= FEW_LIST_BYTES {
            self.listing = Listing::GivenUp;
        }
    }

    fn give_up_rows(&mut self) {
        (self.rows, self.places) = Default::default();
    }

    /// Says whether the list is a new one.
    fn renew_list(&mut self) -> bool {
        self.listing = match &self.listing {
            Listing::NotBegun => Listing::with_room_for(FIRST_CAPACITY),
            Listing::Begun(list) if list.filter.keys() > list.capacity => {
                Listing::with_room_for(4 * list.capacity)
            }
            _ => return false,
        };
        true
    }

    fn add_to_list(&mut self, partner: &Name) {
        let Listing::Begun(list) = &mut self.listing else { return };
        let digest = digest(partner);
        if list.filter.may_hold(&digest) {
            return;
        }
        match std::mem::take(&mut list.filter).with(&digest, &mut 0) {
            Some(filter) => list.filter = filter,
            None => self.listing = Listing::NotBegun,
        }
    }
}

impl<P> Edit<'_, P> {
    pub(super) fn row_of_partner<T: Row + Serialize>(
        &mut self,
        family: &Family<Name, T, P>,
        part: for<'c> fn(&'c mut Lent<&mut Cache, P>) -> &'c mut Partners<T>,
        partner: &Name,
    ) -> Result<Option<T>> {
        match part(&mut self.cache).get(partner) {
            Known::Row(row) => return Ok(Some(row)),
            Known::Absent => {
                mark!("a partner is known to be new");
                return Ok(None);
            }
            Known::Nothing => {}
        }
        let row = self.get(family, partner)?;
        let known = part(&mut self.cache);
        known.misses += u8::from(row.is_none());
        if known.misses < MISSES_PER_STEP {
            return Ok(row);
        }
        known.misses = 0;
        if known.renew_list() {
            // A scan does not see the present edit.
            let own_key =
                |(table, key)| family.own_key(table, <[u8]>::get(key, self.stored.prefix.bytes().len()..)?);
            self.writes
                .puts()
                .filter_map(own_key)
                .filter_map(name_in)
                .for_each(|name| known.add_to_list(&name));
        }
        let after = match &known.listing {
            Listing::Begun(list) if !list.is_whole => list.read_through.as_ref(),
            _ => return Ok(None),
        };
        let mut names = Vec::new();
        let scanned = self.stored.scan(family, &Span::all().after(after), |key, _| {
            names.extend(name_in(key));
            Ok(names.len() < LISTED_PER_STEP)
        });
        // Another partner's bad block must not keep this one out.
        if scanned.is_err() {
            known.listing = Listing::GivenUp;
            return Ok(None);
        }
        names.iter().for_each(|name| known.add_to_list(name));
        if let Listing::Begun(list) = &mut known.listing {
            list.read_through = names.get(LISTED_PER_STEP - 1).cloned();
            list.is_whole = list.read_through.is_none();
        }
        Ok(None)
    }
}

#[cfg(test)]
mod tests {
    use rand::{Rng, SeedableRng};

    use super::*;

    fn name(number: u32) -> Name {
        Name::new(&format!("s{number}")).unwrap()
    }

    #[test]
    fn it_knows_the_last_row_or_nothing_whatever_it_sheds_and_however_names_collide() {
        let mut by_hash = HashMap::default();
        let twins = (0..).find_map(|it| Some([by_hash.insert(short_hash(&name(it)), it)?, it])).unwrap();
        let mut random = rand_chacha::ChaCha8Rng::seed_from_u64(1);
        let filter = Filter::fitting(500, 16.0, MOST_LIST_BYTES).unwrap();
        let listing = Listing::Begun(Box::new(List { filter, is_whole: true, ..List::default() }));
        let mut partners = Partners::<Vec<u64>> { listing, ..Partners::default() };
        let (mut stored, mut answers) = (HashMap::default(), [0; 3]);
        for _ in 0..100_000 {
            let number = random.random_range(..500u32);
            let partner = name(twins.get(number as usize % 50).copied().unwrap_or(number));
            match partners.get(&partner) {
                Known::Row(row) => {
                    assert_eq!(Some(&row), stored.get(&partner));
                    answers[0] += 1;
                }
                Known::Absent => {
                    assert_eq!(None, stored.get(&partner));
                    answers[1] += 1;
                }
                Known::Nothing => answers[2] += 1,
            }
            let row = vec![random.random(); [1, 1, 2, 40][random.random_range(..4usize)]];
            partners.set(&partner, &row);
            stored.insert(partner, row);
            if random.random_ratio(1, 5_000) {
                (0..random.random_range(1..3)).for_each(|_| partners.shed());
            }
            assert!(partners.rows.len() < MOST_ROW_BYTES + 1_000);
        }
        assert!(answers.iter().all(|&count| count > 100), "{answers:?}");
    }
}
