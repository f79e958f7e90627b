//! What a run gets from an index.
//!
//! A handler's own writes are laid over the shared rows: a private job makes their entries, and the rows that
//! those change are kept with the attempt. The run makes those a slice at a time, and they count against its limits.

use std::collections::BTreeMap;

use tidewell_model::index::IndexQuery;
use tidewell_model::run::Blocked;
use tidewell_model::wave::{DerivedValue, IdRange};
use tidewell_model::{DocId, EventError, EventErrorCode, Json, mark};

use super::RunHost;
use crate::cache::{CellIx, Edge};
use crate::index::rows::{Changes, RowSource, Rows, Section, Totals, answer_from};
use crate::scheduler::attempt::Attempt;
use crate::size::KIB;

/// About as many of a handler's own rows as a time slice makes, and the most documents whose old entries it asks for.
const SLICE_BYTES: usize = 64 * KIB;
const SLICE_DOCS: usize = 1_024;

impl RunHost<'_> {
    pub fn lacks_own_entries(&mut self, index: CellIx) -> bool {
        let Attempt { writes, indexing, .. } = &mut *self.attempt;
        let range = self.cache[index].indexed_range().filter(|_| !writes.is_empty());
        range.is_some_and(|range| indexing.get_or_insert_default().own.lacks_any(index, range, writes))
    }

    /// The next own writes to run the index's functions on.
    pub fn unindexed_writes(&mut self, index: CellIx, most: usize) -> Vec<(DocId, Json)> {
        let lacks_any = self.lacks_own_entries(index);
        let indexing = self.attempt.indexing.as_ref().filter(|_| lacks_any);
        indexing.map_or_else(Vec::new, |it| it.own.lacking(index, &self.attempt.writes, most))
    }

    fn show_own_writes(&mut self, index: CellIx, rows: &Rows) -> Result<(), Blocked> {
        let entries =
            self.attempt.indexing.as_ref().map_or_else(Vec::new, |it| it.own.ready(index, SLICE_DOCS));
        if entries.is_empty() {
            return Ok(());
        }
        let count = self.replace_entries(rows, &entries, SLICE_BYTES)?;
        let is_unfinished = self.attempt.indexing().own.show(index, count);
        self.check_limits()?;
        if is_unfinished {
            mark!("an index takes a handler's own writes in several slices");
            self.lacks.time = true;
            return Err(Blocked);
        }
        Ok(())
    }

    pub(super) fn ask_index(&mut self, query: &IndexQuery) -> Result<DerivedValue, Blocked> {
        let (index, rows) = (self.cache.intern(&query.index), Rows::of(&query.index));
        if !self.try_record(&Edge::Cell(index)) {
            self.lacks.needs.push(Edge::Cell(index));
            return Err(Blocked);
        }
        self.show_own_writes(index, &rows)?;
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

    /// Gives the first documents new entries in the view's own rows, until those have taken `most_bytes`, and returns how
    /// many. If it blocks, it has changed none.
    pub fn replace_entries(
        &mut self,
        rows: &Rows,
        entries: &[(DocId, Option<Json>)],
        most_bytes: usize,
    ) -> Result<usize, Blocked> {
        let ids: Vec<_> = entries.iter().map(|(id, _)| rows.row(Section::Entries, id)).collect();
        let (mut changes, mut count) = (Changes::default(), 0);
        for (old, (id, new)) in self.get_rows(&ids)?.iter().zip(entries) {
            if changes.bytes > most_bytes {
                break;
            }
            rows.change(id, old.as_ref(), new.as_ref(), &mut changes);
            count += 1;
        }
        self.attempt.indexing().apply(changes);
        Ok(count)
    }

    /// All the rows that the attempt has changed, with the totals. If it blocks, the changes stay as they are.
    pub fn take_changed_rows(&mut self) -> Result<BTreeMap<DocId, Option<Json>>, Blocked> {
        let deltas = self.attempt.indexing().deltas.iter().filter(|it| !it.1.is_nothing());
        let ids = Vec::from_iter(deltas.map(|(id, _)| id.clone()));
        let olds = self.get_rows(&ids)?;
        let indexing = self.attempt.indexing();
        let mut changed = std::mem::take(&mut indexing.rows);
        for (id, old) in ids.into_iter().zip(olds) {
            let row = Totals::parse(old.as_ref()).map(|mut totals| totals.change(&indexing.deltas[&id]));
            changed.extend(row.map(|row| (id, row)));
        }
        Ok(changed)
    }
}

impl RowSource for RunHost<'_> {
    fn row(&mut self, id: &DocId) -> Result<Option<Json>, Blocked> {
        let row = self.get_rows(std::slice::from_ref(id))?.remove(0);
        let Some(delta) = self.attempt.indexing().deltas.get(id) else { return Ok(row) };
        Ok(Totals::parse(row.as_ref()).map_or(row, |mut totals| totals.change(delta)))
    }

    fn rows(&mut self, range: IdRange, limit: usize, reverse: bool) -> Result<Vec<(DocId, Json)>, Blocked> {
        self.list_rows(range, limit, reverse)
    }
}
