//! The part of a build that any thread can do: one run of an index's functions, and the rows that follow from it.

use std::sync::{Arc, Weak};
use std::time::Duration;

use bytes::Bytes;
use tidewell_model::index::IndexQuery;
use tidewell_model::program::{Code, Program};
use tidewell_model::run::{Blocked, Entry, Host, ListQuery, RunSpec, Runner, Step};
use tidewell_model::wave::DerivedValue;
use tidewell_model::{DocId, EventError, EventErrorCode, Json, Name};

use crate::cache::CellIx;
use crate::index::known_totals::Total;
use crate::index::rows::{Changes, Rows};
use crate::index::{BATCH_BYTES, entries_in};
use crate::size::Size;

/// An id that has a document or an entry.
pub struct Item {
    pub id: DocId,
    pub value: Option<Json>,
    pub old_entry: Option<Json>,
}

impl Size for Item {
    fn size(&self) -> usize {
        self.id.size() + self.value.size() + self.old_entry.size()
    }
}

/// Whose errand it is.
pub struct Sender {
    pub index: CellIx,
    /// It lives for as long as the build waits for the errand.
    pub token: Weak<()>,
}

pub struct BuildErrand {
    pub sender: Sender,
    pub name: Name,
    /// `None` for an index that is gone, which has no documents.
    pub maker: Option<(Program, Arc<Code>)>,

    /// In order.
    pub items: Vec<Item>,
}

pub struct DoneBuildErrand {
    pub sender: Sender,
    /// For the first of the items. `None` if their run has failed.
    pub made: Option<Made>,
    pub left: Vec<Item>,
}

pub struct Made {
    pub rows: Vec<(DocId, Option<Json>)>,
    /// In the order of their hashes.
    pub totals: Vec<Total>,
    /// Of both.
    pub bytes: usize,
    pub last: DocId,
    pub items: usize,
    pub item_bytes: usize,
}

impl BuildErrand {
    pub(super) fn run(
        self,
        runner: &mut impl Runner,
        owner @ (_, program): (&Name, &Name),
        cpu: &mut Duration,
    ) -> DoneBuildErrand {
        let entries =
            if self.sender.token.strong_count() > 0 { self.entries(runner, owner, cpu) } else { None };
        let Self { sender, mut items, name, .. } = self;
        let Some(entries) = entries else {
            return DoneBuildErrand { sender, made: None, left: items };
        };
        let (rows, mut entries) = (Rows::of(&DocId::index(program, &name)), entries.into_iter());
        let (mut changes, mut count) = (Changes::default(), 0);
        // Documents with many keys have far more bytes of rows than of their own.
        while let Some(item) = items.get(count).filter(|_| changes.bytes < BATCH_BYTES) {
            let entry = item.value.as_ref().and_then(|_| entries.next()?);
            rows.change(&item.id, item.old_entry.as_ref(), entry.as_ref(), &mut changes);
            count += 1;
        }
        let (left, last) = (items.split_off(count), items[count - 1].id.clone());
        let Changes { mut rows, deltas, bytes } = changes;
        pack_values(&mut rows);
        let mut totals = Vec::from_iter(deltas.into_iter().map(|(id, delta)| Total::new(id, delta)));
        totals.sort_unstable_by_key(|it| it.hash);
        DoneBuildErrand {
            sender,
            made: Some(Made { rows, totals, bytes, last, items: count, item_bytes: items.size() }),
            left,
        }
    }

    fn entries(
        &self,
        runner: &mut impl Runner,
        (space, program): (&Name, &Name),
        cpu: &mut Duration,
    ) -> Option<Vec<Option<Json>>> {
        let ids = Vec::from_iter(self.items.iter().filter(|it| it.value.is_some()).map(|it| it.id.clone()));
        let Some((Program { config, bounds, .. }, code)) = self.maker.as_ref().filter(|_| !ids.is_empty())
        else {
            return Some(Vec::new());
        };
        let (name, mut host) = (&self.name, Documents(&self.items));
        let spec = RunSpec { space, program, config, bounds, code, entry: Entry::Index(name, &ids) };
        let mut step = runner.start(spec, &mut host);
        let outcome = loop {
            step = match step {
                Step::Preempted(run) => runner.resume(run, &mut host),
                Step::Finished(output) => break output.outcome,
                Step::Blocked(_) => {
                    let error =
                        EventError::new(EventErrorCode::HandlerThrew, "an index reads only its document");
                    break Err(Box::new(error));
                }
            }
        };
        *cpu = runner.last_run_cpu();
        entries_in(outcome, ids.len())
    }
}

/// Puts them side by side in one allocation, which the space's thread reads in order and frees once.
fn pack_values(rows: &mut [(DocId, Option<Json>)]) {
    let texts = Vec::from_iter(rows.iter().flat_map(|(_, value)| value).map(Json::as_bytes));
    let mut all = Bytes::from(texts.concat());
    for value in rows.iter_mut().flat_map(|(_, value)| value) {
        *value = Json::from_compact(all.split_to(value.byte_len()));
    }
}

/// All that the run can reach.
struct Documents<'a>(&'a [Item]);

impl Host for Documents<'_> {
    fn get(&mut self, id: &DocId) -> Result<Option<DerivedValue>, Blocked> {
        let at = self.0.binary_search_by(|item| item.id.cmp(id)).map_err(|_| Blocked)?;
        Ok(self.0[at].value.clone().map(Ok))
    }

    fn get_many(&mut self, ids: &[DocId]) -> Result<Vec<Option<DerivedValue>>, Blocked> {
        ids.iter().map(|id| self.get(id)).collect()
    }

    fn list(&mut self, _: &ListQuery) -> Result<Vec<(DocId, DerivedValue)>, Blocked> {
        Err(Blocked)
    }

    fn index(&mut self, _: &IndexQuery) -> Result<DerivedValue, Blocked> {
        Err(Blocked)
    }

    fn write(&mut self, _: DocId, _: Option<Json>) {}

    fn note_user_read(&mut self) {}
}
