//! A leader's space at one seq, for its holder's errands.

use tidewell_model::ids::INDEX_ROWS;
use tidewell_model::load::{Page, Versioned};
use tidewell_model::near::Snapshot;
use tidewell_model::storage::View;
use tidewell_model::wave::IdRange;
use tidewell_model::{DocId, Json, Name};

use super::pages::id_in;
use crate::format::rows::{DOCS, INDEXES};
use crate::format::{Reader, SpacePrefix, Span};

pub struct NearSnapshot<V> {
    pub view: V,
    pub space: Name,
    pub prefix: SpacePrefix,
}

impl<V: View> NearSnapshot<V> {
    fn rows(&self) -> Reader<'_> {
        Reader { view: &self.view, space: &self.space, prefix: &self.prefix }
    }
}

impl<V: View + Send + Sync> Snapshot for NearSnapshot<V> {
    fn load(&self, id: &DocId) -> Option<Option<Versioned>> {
        self.rows().value_or_row(id).ok()
    }

    fn list(&self, range: &IdRange, reverse: bool, limit: u32, bytes: usize) -> Option<Page<(DocId, Json)>> {
        let family = if range.prefix.starts_with(INDEX_ROWS) { &INDEXES } else { &DOCS };
        let span = Span::under(&range.prefix).after(range.above.as_ref()).before(range.below.as_ref());
        let (mut page, mut read) = (Page { items: Vec::new(), more: false }, 0);
        let scanned = self.rows().scan(family, &span.reversed(reverse), |key, row| {
            page.items
                .push(id_in(key).zip(family.decode(row)?.value.ok()).ok_or_else(|| family.malformed())?);
            read += key.len() + row.len();
            page.more = page.items.len() >= limit as usize || read >= bytes;
            Ok(!page.more)
        });
        scanned.ok().map(|_| page)
    }
}
