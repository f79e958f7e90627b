//! Pages of rows, bounded in count and size.

use tidewell_model::ids::INDEX_ROWS;
use tidewell_model::load::{Page, Versioned};
use tidewell_model::program::Program;
use tidewell_model::wave::IdRange;
use tidewell_model::{DocId, Name};

use super::Snapshot;
use crate::format::rows::{PROGRAMS, UPGRADES};
use crate::format::{Family, Span, decode, encoded_size, name_in};
use crate::part;
use crate::problem::Result;

/// For a page, or a reply of several.
pub(super) const PAGE_BYTES: usize = 2 << 20;

pub(crate) fn id_in(key: &[u8]) -> Option<DocId> {
    let text = str::from_utf8(key).ok()?;
    if text.starts_with(INDEX_ROWS) { Some(DocId::index_row(text)) } else { DocId::new(text).ok() }
}

impl Snapshot<'_> {
    pub(super) fn is_full<T>(&self, page: &Page<T>, bytes: usize, limit: u32) -> bool {
        page.items.len() >= limit.max(1) as usize || bytes >= self.page_bytes
    }

    /// `item` makes an item of a row's key and bytes, or leaves the row out.
    pub(super) fn page<K, R, T, O>(
        &self,
        family: &Family<K, R, O>,
        span: &Span,
        limit: u32,
        mut item: impl FnMut(&[u8], &[u8]) -> Result<Option<T>>,
    ) -> Result<Page<T>> {
        self.weighed_page(family, span, limit, |key, row| Ok(item(key, row)?.map(|item| (item, row.len()))))
    }

    /// `item` also says how many bytes the item counts for.
    fn weighed_page<K, R, T, O>(
        &self,
        family: &Family<K, R, O>,
        span: &Span,
        limit: u32,
        mut item: impl FnMut(&[u8], &[u8]) -> Result<Option<(T, usize)>>,
    ) -> Result<Page<T>> {
        let (mut page, mut bytes) = (Page { items: Vec::new(), more: false }, 0);
        self.rows.scan(family, span, |key, row| {
            page.more = self.is_full(&page, bytes, limit);
            if !page.more
                && let Some((item, weight)) = item(key, row)?
            {
                bytes += key.len() + weight;
                page.items.push(item);
            }
            Ok(!page.more)
        })?;
        Ok(page)
    }

    pub(super) fn values(
        &self,
        family: &Family<DocId, Versioned, part::Values>,
        range: &IdRange,
        reverse: bool,
        limit: u32,
    ) -> Result<Page<(DocId, Versioned)>> {
        let span = Span::under(&range.prefix).after(range.above.as_ref()).before(range.below.as_ref());
        self.page(family, &span.reversed(reverse), limit, |key, row| {
            Ok(Some((id_in(key).ok_or_else(|| family.malformed())?, family.decode(row)?)))
        })
    }

    /// A malformed program is left out, so its events fail and the other programs run.
    pub(super) fn programs(&self, after: Option<&Name>, limit: u32) -> Result<Page<(Name, Program)>> {
        // Most spaces have none, and one scan costs less than a read for each program.
        let mut has_upgrades = false;
        let scanned = self.rows.scan(&UPGRADES, &Span::all(), |_, _| {
            has_upgrades = true;
            Ok(false)
        });
        self.weighed_page(&PROGRAMS, &Span::all().after(after), limit, |key, row| {
            let program = match has_upgrades || scanned.is_err() {
                true => self.rows.scanned_program(key, row)?,
                false => name_in(key).zip(decode(row)),
            };
            Ok(program.map(|(name, installed)| {
                // After an upgrade its manifest is not the row's.
                let weight = encoded_size(&installed);
                ((name, installed.program), weight)
            }))
        })
    }
}
