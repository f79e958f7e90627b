//! The rows of an index, and how one document's new entry changes them.
//!
//! | After `@#program/#name/` | Holds |
//! |---|---|
//! | `s` | The code or version that made the entries, and while they are being made anew, the last id that has been done |
//! | `t`, id | That the document has been written since its entry was made |
//! | `d`, id | The document's entry |
//! | `k`, key, `0`, id | `[id, key]`, for each of the document's keys |
//! | `n`, the start of a key | The count and the sum of the entries whose keys start so |
//! | `e`, id | Why the document has no key |
//!
//! The last three always follow from the `d` rows, whatever has happened to the documents since.

use std::collections::BTreeMap;

use tidewell_model::ids::INDEX_ROWS;
use tidewell_model::index::{Ask, Cursor, IndexEntry, IndexQuery, Key, Page, start_of_string};
use tidewell_model::run::Blocked;
use tidewell_model::wave::IdRange;
use tidewell_model::{DocId, Json, Text};

use super::sum::ExactSum;
use crate::cache::span::{just_above, just_below};
use crate::size::Size;

/// Sorts below every part of a key, so that a shorter key comes first.
const END_OF_KEY: &str = "0";
/// Sorts above every part of a key.
const PAST_KEYS: &str = "9";
const USUAL_TOTALS_BYTES: usize = 16;

#[derive(Clone, Copy)]
pub enum Section {
    State,
    Todo,
    Entries,
    Keys,
    Totals,
    Errors,
}

pub struct Rows(String);

/// Without the buffer that it was written in, which is several times its size.
pub fn row_of(json: &Json) -> Json {
    Json::from_compact(json.as_bytes().to_vec())
}

#[derive(Default)]
pub struct Totals {
    pub count: u64,
    pub sum: ExactSum,
}

impl Totals {
    /// `None` if the row is damaged. It then stays so, and goes on failing its readers.
    pub fn parse(row: Option<&Json>) -> Option<Self> {
        let Some(row) = row else { return Some(Self::default()) };
        let (count, parts): (u64, Vec<u64>) = serde_json::from_slice(row.as_bytes()).ok()?;
        Some(Self { count, sum: ExactSum(parts.into_iter().map(f64::from_bits).collect()) })
    }

    /// Gives the new row.
    pub fn change(&mut self, delta: &Delta) -> Option<Json> {
        self.count = self.count.saturating_add_signed(delta.count);
        delta.sum.0.iter().for_each(|part| self.sum.add(*part));
        let parts: Vec<_> = self.sum.0.iter().map(|part| part.to_bits()).collect();
        (self.count > 0).then(|| row_of(&Json::of(&(self.count, parts))))
    }
}

/// How the count and the sum of an `n` row change.
#[derive(Default)]
pub struct Delta {
    count: i64,
    sum: ExactSum,
}

impl Delta {
    pub fn is_nothing(&self) -> bool {
        self.count == 0 && self.sum.0.is_empty()
    }

    pub fn absorb(&mut self, other: &Self) {
        self.count += other.count;
        other.sum.0.iter().for_each(|part| self.sum.add(*part));
    }
}

impl Size for Delta {
    fn size(&self) -> usize {
        size_of_val(&*self.sum.0)
    }
}

/// What the new entries of different documents do to the rows.
#[derive(Default)]
pub struct Changes {
    /// Each row once.
    pub rows: Vec<(DocId, Option<Json>)>,
    pub deltas: BTreeMap<DocId, Delta>,
    pub bytes: usize,
}

impl Rows {
    pub fn of(index: &DocId) -> Self {
        let (program, name) = index.derived_parts().expect("an index has a program and a name");
        Self([INDEX_ROWS, program, "/", name, "/"].concat())
    }

    pub fn row(&self, section: Section, rest: &str) -> DocId {
        DocId::index_row(&[&self.0, ["s", "t", "d", "k", "n", "e"][section as usize], rest].concat())
    }

    pub fn range(&self, section: Section, start: &str) -> IdRange {
        IdRange::under(self.row(section, start).as_str())
    }

    /// The document that a `t`, `d` or `e` row is about.
    pub fn document_of(&self, row: &DocId) -> DocId {
        DocId::new(&row[self.0.len() + 1..]).expect("the row was named after a document")
    }

    fn key_row(&self, key: &Key, id: &str) -> DocId {
        self.row(Section::Keys, &[&key.0.concat(), END_OF_KEY, id].concat())
    }

    /// The `k` rows that a page is taken from.
    fn page(&self, prefix: &Key, page: &Page) -> IdRange {
        let start = prefix.0.concat() + &page.starts_with.as_deref().map(start_of_string).unwrap_or_default();
        let after = page.after.as_ref().map(|after| self.bound(after, !page.reverse, |row| row.into()));
        let beyond = if page.reverse { just_below } else { just_above };
        let through = page.through.as_ref().map(|through| self.bound(through, !page.reverse, beyond));
        let (above, below) = if page.reverse { (through, after) } else { (after, through) };
        IdRange { above, below, ..self.range(Section::Keys, &start) }
    }

    /// An exclusive bound: above or below all the keys that start so, or what `at` makes of one entry's row.
    fn bound(&self, (key, id): &Cursor, is_above: bool, at: fn(&str) -> Text) -> Text {
        let end = if is_above { PAST_KEYS } else { "" };
        match id {
            Some(id) => at(&self.key_row(key, id)),
            None => self.row(Section::Keys, &(key.0.concat() + end)).as_str().into(),
        }
    }

    pub fn change(&self, id: &DocId, old: Option<&Json>, new: Option<&Json>, changes: &mut Changes) {
        if old == new {
            return;
        }
        let mut writes = BTreeMap::from([(self.row(Section::Entries, id), new.cloned())]);
        for (entry, step) in [(old, -1i8), (new, 1)] {
            match entry.map(IndexEntry::parse) {
                Some(IndexEntry::Keyed { keys, amount }) => {
                    for (key, json) in keys {
                        writes.insert(
                            self.key_row(&key, id),
                            (step > 0).then(|| row_of(&Json::of(&(id, json)))),
                        );
                        for parts in 0..=key.0.len() {
                            let totals = self.row(Section::Totals, &key.0[..parts].concat());
                            let delta = changes.deltas.entry(totals).or_insert_with_key(|row| {
                                changes.bytes += row.size() + USUAL_TOTALS_BYTES;
                                Delta::default()
                            });
                            delta.count += i64::from(step);
                            delta.sum.add(f64::from(step) * amount);
                        }
                    }
                }
                Some(IndexEntry::Failed(why)) => {
                    writes.insert(self.row(Section::Errors, id), (step > 0).then(|| Json::of(&why)));
                }
                None => {}
            }
        }
        changes.bytes += writes.iter().map(|(row, value)| row.size() + value.size()).sum::<usize>();
        changes.rows.extend(writes);
    }
}

pub trait RowSource {
    fn row(&mut self, id: &DocId) -> Result<Option<Json>, Blocked>;
    fn rows(&mut self, range: IdRange, limit: usize, reverse: bool) -> Result<Vec<(DocId, Json)>, Blocked>;
}

/// `None` if a row is damaged.
pub fn answer_from(
    source: &mut impl RowSource,
    rows: &Rows,
    query: &IndexQuery,
) -> Result<Option<Json>, Blocked> {
    let Ask::List(page) = &query.ask else {
        let row = source.row(&rows.row(Section::Totals, &query.prefix.0.concat()))?;
        let show = |totals: Totals| Json::of(&(totals.count, format!("{:e}", totals.sum.rounded())));
        return Ok(Totals::parse(row.as_ref()).map(show));
    };
    let listing = source.rows(rows.page(&query.prefix, page), page.limit as usize, page.reverse)?;
    Ok(Some(Json::of(&Vec::from_iter(listing.into_iter().map(|(_, entry)| entry)))))
}
