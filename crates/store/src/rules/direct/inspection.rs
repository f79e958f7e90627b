//! Reading a space's rows before a restore closes it, since one that cannot be read cannot be replaced.

use tidewell_model::limits::DOC_ID_BYTES;
use tidewell_model::storage::{Scan, Table};
use tidewell_model::{DocId, Text};

use super::put_back::{StepReads, document_id};
use crate::format::rows::{DOCS, INDEXES};
use crate::format::{Span, successor};
use crate::part;
use crate::problem::Result;
use crate::rules::Edit;

/// Begins a place among the other rows, which travels as a document's id. No document's begins so.
const PAST_DOCUMENTS: &str = "@@";
const PLACE_BYTES: usize = (DOC_ID_BYTES - PAST_DOCUMENTS.len()) / 2;
/// Tables, with their first and last tags. No restore reads an index.
/// A place is a section's number and a key without the space's prefix.
const SECTIONS: [(Table, u8, u8); 5] = [
    (Table::Data, 0, DOCS.tag - 1),
    (Table::Data, DOCS.tag + 1, INDEXES.tag - 1),
    (Table::Data, INDEXES.tag + 1, u8::MAX),
    (Table::Queues, 0, u8::MAX),
    (Table::History, 0, u8::MAX),
];

impl Edit<'_, part::Restore> {
    /// Returns where to go on, if there is more.
    pub(super) fn inspect(&self, after: Option<DocId>) -> Result<Option<Text>> {
        let mut effort = StepReads::default();
        match after.as_ref().and_then(|it| hex::decode(it.as_str().strip_prefix(PAST_DOCUMENTS)?).ok()) {
            Some(place) => self.inspect_other_rows(&place, effort),
            None => match self.inspect_documents(after, &mut effort)? {
                None => self.inspect_other_rows(&[], effort),
                stopped_at => Ok(stopped_at),
            },
        }
    }

    fn inspect_documents(&self, after: Option<DocId>, effort: &mut StepReads) -> Result<Option<Text>> {
        let mut stopped_at = None;
        self.stored.scan(&DOCS, &Span::all().after(after.as_ref()), |key, row| {
            let id = document_id(key)?;
            stopped_at = effort.is_spent_by(row).then(|| id.as_str().into());
            Ok(stopped_at.is_none())
        })?;
        Ok(stopped_at)
    }

    fn inspect_other_rows(&self, from: &[u8], mut effort: StepReads) -> Result<Option<Text>> {
        let (prefix, (&first, own_key)) = (self.stored.prefix, from.split_first().unwrap_or((&0, &[])));
        for (section, (table, first_tag, last_tag)) in (0..).zip(SECTIONS).skip(first.into()) {
            let resumed = [prefix.bytes(), if section == first { own_key } else { &[] }].concat();
            let (start, end) =
                (prefix.key(first_tag, &()).max(resumed), successor(prefix.key(last_tag, &())));
            let (scan, mut last) = (Scan { table, start: &start, end: Some(&end), reverse: false }, None);
            self.stored.view.scan(scan, &mut |key, row| {
                last = effort.is_spent_by(row).then(|| [&[section], &key[prefix.bytes().len()..]].concat());
                last.is_none()
            })?;
            if let Some(last) = last {
                return Ok(Some(format!("{PAST_DOCUMENTS}{}", hex::encode(place_after(last))).into()));
            }
        }
        Ok(None)
    }
}

/// After a key that is too long for a place, it skips those that begin alike.
fn place_after(mut place: Vec<u8>) -> Vec<u8> {
    if place.len() < PLACE_BYTES {
        place.push(0);
        return place;
    }
    place.truncate(PLACE_BYTES);
    successor(place)
}
