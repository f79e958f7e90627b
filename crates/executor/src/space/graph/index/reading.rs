//! What a run gets from an index.
//!
//! A handler's own writes are laid over the shared rows: a private job makes their entries, and the rows that
//! those change are kept with the attempt.

use std::collections::{BTreeMap, BTreeSet};

use tidewell_model::index::{Ask, IndexQuery};
use tidewell_model::run::Blocked;
use tidewell_model::wave::{DerivedValue, IdRange};
use tidewell_model::{DocId, EventError, EventErrorCode, HashMap, Json};

use super::rows::{Rows, Section, Totals};
use super::upkeep::IndexBatch;
use crate::cache::span::{Span, SpanSet};
use crate::cache::{CellIx, Edge};
use crate::space::scheduler::host::RunHost;

/// The part of an attempt that is about indexes.
#[derive(Default)]
pub struct Indexing {
    /// What an index's functions have made of a document's value. A run that starts again needs them again.
    pub entries: HashMap<(CellIx, DocId, Json), Option<Json>>,
    /// The rows that the attempt has changed.
    pub rows: BTreeMap<DocId, Option<Json>>,
    /// Where listings over those have found none.
    pub found_empty: SpanSet,
    /// For each index that it has read, its prefix, and the own writes that those rows do not show yet.
    pub unseen: BTreeMap<CellIx, (IdRange, BTreeSet<DocId>)>,
    pub batch: Option<IndexBatch>,
}

impl Indexing {
    pub fn on_write(&mut self, id: &DocId) {
        let covering = self.unseen.values_mut().filter(|(range, _)| range.contains(id));
        covering.for_each(|(_, ids)| _ = ids.insert(id.clone()));
    }

    pub fn change_row(&mut self, id: DocId, row: Option<Json>) {
        if row.is_some() {
            self.found_empty.remove(&id);
        }
        self.rows.insert(id, row);
    }

    pub fn forget_writes(&mut self) {
        (self.rows, self.found_empty, self.unseen) = Default::default();
    }

    /// `None` if it has yet to be made.
    pub fn entry(&self, index: CellIx, (id, value): &(DocId, Option<Json>)) -> Option<(DocId, Option<Json>)> {
        let Some(value) = value else { return Some((id.clone(), None)) };
        Some((id.clone(), self.entries.get(&(index, id.clone(), value.clone()))?.clone()))
    }
}

impl RunHost<'_> {
    /// The own writes that the index does not show yet.
    pub(super) fn unseen_writes(&mut self, index: CellIx) -> Vec<(DocId, Option<Json>)> {
        let Some(range) = self.cache[index].indexed_range().filter(|_| !self.attempt.writes.is_empty())
        else {
            return Vec::new();
        };
        let writes = &self.attempt.writes;
        let (_, ids) =
            self.attempt.indexing.get_or_insert_default().unseen.entry(index).or_insert_with(|| {
                let ids = writes.range::<str, _>(Span::of(range).bounds()).map(|(id, _)| id.clone());
                ((**range).clone(), ids.collect())
            });
        ids.iter().map(|id| (id.clone(), writes[id].clone())).collect()
    }

    pub(in crate::space) fn lacks_own_entries(&mut self, index: CellIx) -> bool {
        self.unseen_writes(index).iter().any(|write| self.attempt.indexing().entry(index, write).is_none())
    }

    pub(in crate::space) fn ask_index(&mut self, query: &IndexQuery) -> Result<DerivedValue, Blocked> {
        let (index, rows) = (self.cache.intern(&query.index), Rows::of(&query.index));
        if !self.try_record(&Edge::Cell(index)) {
            self.lacks.needs.push(Edge::Cell(index));
            return Err(Blocked);
        }
        let writes = self.unseen_writes(index);
        if !writes.is_empty() {
            let indexing = self.attempt.indexing();
            let entries: Vec<_> = writes.iter().filter_map(|write| indexing.entry(index, write)).collect();
            rows.replace(self, &entries)?;
            self.attempt.indexing().unseen.entry(index).and_modify(|(_, ids)| ids.clear());
        }
        // Both are asked for before either blocks.
        let errors = self.list_rows(rows.range(Section::Errors, ""), 1, false);
        let answer = answer_from(self, &rows, query);
        let failure = |code, what: String| {
            let (_, name) = query.index.derived_parts().unwrap_or_default();
            Box::new(EventError::new(code, format!("the index {:?} {what}", &name[1..])))
        };
        if let Some((row, why)) = errors?.pop() {
            let why: String = serde_json::from_slice(why.as_bytes()).unwrap_or_default();
            let what = format!("failed on the document {:?}: {why}", rows.document_of(&row));
            self.lacks.loads.clear();
            return Ok(Err(failure(EventErrorCode::HandlerThrew, what)));
        }
        Ok(answer?.ok_or_else(|| failure(EventErrorCode::InvalidValue, "has a damaged row".to_owned())))
    }
}

pub trait RowSource {
    fn row(&mut self, id: &DocId) -> Result<Option<Json>, Blocked>;
    fn rows(&mut self, range: IdRange, limit: usize, reverse: bool) -> Result<Vec<(DocId, Json)>, Blocked>;
}

impl RowSource for RunHost<'_> {
    fn row(&mut self, id: &DocId) -> Result<Option<Json>, Blocked> {
        Ok(self.get_rows(std::slice::from_ref(id))?.remove(0))
    }

    fn rows(&mut self, range: IdRange, limit: usize, reverse: bool) -> Result<Vec<(DocId, Json)>, Blocked> {
        self.list_rows(range, limit, reverse)
    }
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
