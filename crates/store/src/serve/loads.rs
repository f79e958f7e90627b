//! Executors' loads.

use tidewell_model::event::Event;
use tidewell_model::feed::Change;
use tidewell_model::ids::INDEX_ROWS;
use tidewell_model::load::{Load, LoadBatch, LoadReply, Loaded, Page, Versioned};
use tidewell_model::request::Response;
use tidewell_model::wave::{ALL_STALE, GraphNode, IdRange, Input};
use tidewell_model::{DocId, Json, Seq, mark};

use super::faults::{Faults, Injected};
use super::pages::{PAGE_BYTES, id_in};
use super::{Notes, Snapshot};
use crate::format::rows::{CHANGES, CODE, DOCS, EVENTS, GRAPH, GraphRow, INDEXES, SEEDS, values_of};
use crate::format::{Reader, Span, decode, encoded_size, number_in};
use crate::problem::{Problem, Result};
use crate::rules::decode_event;

const LIKELY_READS: usize = 4;
const LIKELY_BYTES: usize = 64 << 10;

fn empty<T>() -> Result<Page<T>> {
    Ok(Page { items: Vec::new(), more: false })
}

impl Reader<'_> {
    /// The answer to a [`Load::Doc`].
    pub fn value_or_row(&self, id: &DocId) -> Result<Option<Versioned>> {
        self.get(if id.is_index_row() { &INDEXES } else { values_of(id) }, id)
    }
}

impl Snapshot<'_> {
    pub(super) fn load_batch(&self, batch: &LoadBatch, notes: &mut Notes) -> Result<Option<Response>> {
        let header = &self.header;
        if header.epoch.number < batch.epoch.number {
            return Ok(None);
        } else if !header.is_leased_at(batch.epoch) {
            mark!("a load comes from a former holder");
            return Ok(Some(Response::Superseded));
        }
        let faults = Faults::of(self)?;
        let small_ones = batch.loads.strip_suffix(&[Load::NothingLarge]);
        let loads = small_ones.unwrap_or(&batch.loads);
        let delay = faults.shared_delay(loads);
        let (mut loaded, mut bytes) = (Vec::new(), 0);
        let page_bytes = PAGE_BYTES.min(batch.max_bytes.max(1) as usize);
        for load in loads {
            let item = match faults.on(load) {
                Injected::Fail => Ok(Loaded::Unreadable),
                Injected::Outage => Ok(Loaded::Unavailable),
                // It must not hold back the loads that it shares a batch with.
                Injected::Delay(own) if own > delay => Ok(Loaded::Unavailable),
                Injected::Delay(_) if matches!(load, Load::Range { .. }) => {
                    Self { page_bytes, ..*self }.load(load, &loaded)
                }
                Injected::Delay(_) => self.load(load, &loaded),
            };
            let item = match (item.inspect_err(|problem| notes.note(problem)), load) {
                (Err(problem @ Problem::Disk(_)), &Load::Events { after, limit }) => self
                    .events_beside_damage(after, limit)
                    .and_then(|it| it.map(Loaded::Events).ok_or(problem)),
                (item, _) => item,
            };
            let item = match item {
                Ok(item) => item,
                // It will come again, as the first of its batch.
                Err(_) if !loaded.is_empty() => break,
                Err(problem @ Problem::LaterFormat(_)) => return Err(problem),
                Err(_) if self.is_last_copy => Loaded::Unreadable,
                Err(problem) => return Err(problem),
            };
            bytes += encoded_size(&item);
            if small_ones.is_some()
                && bytes > 2 * page_bytes
                && matches!(item, Loaded::Doc(_) | Loaded::Range(_))
            {
                break;
            }
            loaded.push(item);
            if bytes >= page_bytes {
                break;
            }
        }
        notes.delay = if loaded.is_empty() { 0 } else { delay };
        let outbox_rows = header.pending_effects() + header.cold.schedule.timers;
        Ok(Some(Response::Loaded(LoadReply {
            seq: header.seq,
            last_wave: header.last_wave,
            outbox_rows,
            all_stale: header.stale_count == ALL_STALE,
            loaded,
        })))
    }

    fn load(&self, load: &Load, earlier: &[Loaded]) -> Result<Loaded> {
        match load {
            Load::Doc(id) => self.rows.value_or_row(id).map(Loaded::Doc),
            Load::Range { range, reverse, limit } => self.range(range, *reverse, *limit).map(Loaded::Range),
            Load::Seed(event) => self.rows.get(&SEEDS, event).map(|row| Loaded::Seed(row.map(|it| it.0))),
            Load::Code(hash) => self.rows.get(&CODE, hash).map(Loaded::Code),
            Load::Programs { after } => self.programs(after.as_ref(), u32::MAX).map(Loaded::Programs),
            Load::Graph { after } => self.graph(after.as_ref(), u32::MAX).map(Loaded::Graph),
            Load::Changes { after } => self.changes(*after).map(Loaded::Changes),
            Load::Events { after, limit } => self.events(*after, *limit).map(Loaded::Events),
            Load::LikelyReads => self.likely_reads(earlier).map(Loaded::LikelyReads),
            Load::NothingLarge => Ok(Loaded::Unavailable),
            Load::Senders => Ok(Loaded::Senders(self.rows.senders(self.header))),
        }
    }

    /// What the derived values of the first pending event's program last read. Its handler mostly works on the same,
    /// and they will need it next. It goes by the pages that come `earlier` in its batch, and scans nothing.
    fn likely_reads(&self, earlier: &[Loaded]) -> Result<Vec<(DocId, Option<Versioned>)>> {
        let (mut docs, mut bytes) = (Vec::new(), 0);
        let first = earlier
            .iter()
            .find_map(|it| if let Loaded::Events(page) = it { page.items.first() } else { None });
        let graph =
            earlier.iter().flat_map(|it| if let Loaded::Graph(page) = it { &page.items[..] } else { &[] });
        // A guess must not get round an injected fault.
        let Some(event) = first.filter(|_| !self.header.cold.setup.has_faults) else { return Ok(docs) };
        let prefix = format!("@{}/", event.program);
        let nodes = graph.filter(|(id, _)| id.starts_with(&prefix));
        for input in nodes.flat_map(|(_, node)| &node.inputs).take(LIKELY_READS) {
            let Input::Doc(id) = input else { continue };
            if id.is_derived() || docs.iter().any(|(other, _)| other == id) {
                continue;
            }
            let doc = self.rows.get(&DOCS, id)?;
            bytes += encoded_size(&doc);
            if bytes > LIKELY_BYTES {
                break;
            }
            docs.push((id.clone(), doc));
        }
        Ok(docs)
    }

    fn range(&self, range: &IdRange, reverse: bool, limit: u32) -> Result<Page<(DocId, Seq, Json)>> {
        let family = if range.prefix.starts_with(INDEX_ROWS) { &INDEXES } else { &DOCS };
        let Page { items, more } = self.values(family, range, reverse, limit)?;
        let items = items
            .into_iter()
            .map(|(id, doc)| Ok((id, doc.version, doc.value.map_err(|_| family.malformed())?)));
        Ok(Page { items: items.collect::<Result<_>>()?, more })
    }

    /// A malformed node is served as stale, so that computing it again mends it.
    pub(super) fn graph(&self, after: Option<&DocId>, limit: u32) -> Result<Page<(DocId, GraphNode)>> {
        self.page(&GRAPH, &Span::all().after(after), limit, |key, row| {
            let node = decode::<GraphRow>(row).map(|row| row.node);
            Ok(id_in(key).map(|id| (id, node.unwrap_or(GraphNode { inputs: Vec::new(), stale: true }))))
        })
    }

    fn changes(&self, after: Seq) -> Result<Page<Change>> {
        if self.header.change_weight == 0 {
            return empty();
        }
        let span = Span::all().after(Some(&after.max(self.header.change_floor)));
        self.page(&CHANGES, &span, u32::MAX, |_, row| CHANGES.decode(row).map(Some))
    }

    /// Those up to the first that cannot be read. `None` if that is the next.
    fn events_beside_damage(&self, after: Seq, limit: u32) -> Result<Option<Page<Event>>> {
        let (mut page, mut bytes, mut are_all_readable) = (empty()?, 0, None);
        self.rows.walk_queue(self.header, after.saturating_add(1), |seq, row| {
            let check = || {
                self.is_last_copy && self.rows.survey_queue(self.header).is_ok_and(|it| it.lost.is_empty())
            };
            page.more = self.is_full(&page, bytes, limit)
                || row.is_none() && !*are_all_readable.get_or_insert_with(check);
            if let Some(row) = row.filter(|_| !page.more) {
                bytes += row.len();
                page.items.push(decode_event(self.rows.space, seq, row));
            }
            !page.more
        })?;
        Ok(Some(page).filter(|page| !page.more || !page.items.is_empty()))
    }

    fn events(&self, after: Seq, limit: u32) -> Result<Page<Event>> {
        if self.header.pending_events == 0 {
            return empty();
        }
        let span = Span::all().from(&after.saturating_add(1).max(self.header.first_event));
        self.page(&EVENTS, &span, limit, |key, row| {
            Ok(number_in(key).map(|seq| decode_event(self.rows.space, seq, row)))
        })
    }
}
