//! What a run gets from an index.
//!
//! A handler's own writes are laid over the shared rows: a private job makes their entries, and the rows that
//! those change are kept with the attempt.

use tidewell_model::index::IndexQuery;
use tidewell_model::run::Blocked;
use tidewell_model::wave::{DerivedValue, IdRange};
use tidewell_model::{DocId, EventError, EventErrorCode, Json};

use super::RunHost;
use crate::cache::span::Span;
use crate::cache::{CellIx, Edge};
use crate::index::rows::{Changes, RowSource, Rows, Section, Totals, answer_from};

impl RunHost<'_> {
    /// The own writes that the index does not show yet.
    pub fn unseen_writes(&mut self, index: CellIx) -> Vec<(DocId, Option<Json>)> {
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

    pub fn lacks_own_entries(&mut self, index: CellIx) -> bool {
        self.unseen_writes(index).iter().any(|write| self.attempt.indexing().entry(index, write).is_none())
    }

    pub(super) fn ask_index(&mut self, query: &IndexQuery) -> Result<DerivedValue, Blocked> {
        let (index, rows) = (self.cache.intern(&query.index), Rows::of(&query.index));
        if !self.try_record(&Edge::Cell(index)) {
            self.lacks.needs.push(Edge::Cell(index));
            return Err(Blocked);
        }
        let writes = self.unseen_writes(index);
        if !writes.is_empty() {
            let indexing = self.attempt.indexing();
            let entries: Vec<_> = writes.iter().filter_map(|write| indexing.entry(index, write)).collect();
            self.replace_entries(&rows, &entries)?;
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

    /// Gives documents new entries, in the view's own rows. It changes all of them or, if it blocks, none.
    pub fn replace_entries(&mut self, rows: &Rows, entries: &[(DocId, Option<Json>)]) -> Result<(), Blocked> {
        let ids: Vec<_> = entries.iter().map(|(id, _)| rows.row(Section::Entries, id)).collect();
        let mut changes = Changes::default();
        for (old, (id, new)) in self.get_rows(&ids)?.iter().zip(entries) {
            rows.change(id, old.as_ref(), new.as_ref(), &mut changes);
        }
        let (ids, deltas): (Vec<_>, Vec<_>) =
            changes.deltas.into_iter().filter(|it| !it.1.is_nothing()).unzip();
        for ((old, id), delta) in self.get_rows(&ids)?.into_iter().zip(ids).zip(deltas) {
            changes.rows.extend(Totals::parse(old.as_ref()).map(|mut totals| (id, totals.change(&delta))));
        }
        changes.rows.into_iter().for_each(|(id, row)| self.attempt.indexing().change_row(id, row));
        Ok(())
    }
}

impl RowSource for RunHost<'_> {
    fn row(&mut self, id: &DocId) -> Result<Option<Json>, Blocked> {
        Ok(self.get_rows(std::slice::from_ref(id))?.remove(0))
    }

    fn rows(&mut self, range: IdRange, limit: usize, reverse: bool) -> Result<Vec<(DocId, Json)>, Blocked> {
        self.list_rows(range, limit, reverse)
    }
}
