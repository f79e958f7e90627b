//! Drains a space's committed outbox rows, each target with its own queue and backoff.
//!
//! A target takes only the row after its mark, and answers with that mark. A row is deleted only when a mark covers it.
//! A mark that is neither at nor past the rows sent goes to the space's own leader, which alone knows for sure what
//! has committed, and says which row is to follow it.

mod drain;

use std::collections::{BTreeMap, BTreeSet, VecDeque};

use tidewell_model::load::Page;
use tidewell_model::outbox::{Mark, OutboxRow, OutboxSpan, RowPlace};
use tidewell_model::{HashMap, Millis, Name, Seq, mark};

use crate::backoff::backoff;
use crate::loader::Want;
use crate::size::{MIB, Size, room_for};

const TARGET_BYTES: usize = MIB;
const SPACE_BYTES: usize = 8 * MIB;
const ROWS_A_LOAD: u32 = 2048;
/// The target's store serves no other space while it takes them in.
const ROWS_A_DELIVERY: usize = 1024;
const LOADS_AT_ONCE: usize = 8;
const FIRST_RETRY: Millis = 20;
const MAX_RETRY: Millis = 1_000;
pub const TRIM_DELAY: Millis = 500;
const TRIM_ROWS: u64 = 10_000;
const TRIM_TARGETS: usize = 10_000;

/// The rows `delivered + 1 ..= last` are to go. It is always in line, loading, sending, resuming or backing off.
#[derive(Default)]
struct Target {
    delivered: u64,
    last: u64,
    /// What `last` was when the latest load began.
    last_at_load: u64,
    /// The first of those rows. The rest are in the store.
    rows: VecDeque<OutboxRow>,
    /// The store has said that the first of them is to follow this mark.
    resumes_after: Option<RowPlace>,
    bytes: usize,
    failures: u32,
}

impl Target {
    fn append(&mut self, rows: Vec<OutboxRow>, room: usize) {
        for row in rows {
            self.last = self.last.max(row.place.number);
            if row.place.number == self.delivered + self.rows.len() as u64 + 1 && self.bytes < room {
                self.bytes += row.size();
                self.rows.push_back(row);
            }
        }
    }

    /// Where the target's mark should be, if there is a row to send.
    fn expected_head(&self) -> Option<RowPlace> {
        self.rows.front().map(|row| self.resumes_after.unwrap_or(row.follows()))
    }

    /// Drops the rows that a mark covers, and gives the last of them.
    fn pass(&mut self, mark: &Mark) -> Option<RowPlace> {
        let last = self.rows.iter().rposition(|row| mark.covers(row.place))?;
        let place = self.rows[last].place;
        self.bytes -= self.rows.drain(..=last).map(|row| row.size()).sum::<usize>();
        (self.delivered, self.failures) = (place.number, 0);
        self.resumes_after.take_if(|head| *head != mark.head());
        Some(place)
    }

    fn drop_rows(&mut self) {
        self.rows = VecDeque::new();
        self.bytes = 0;
    }
}

pub enum Errand {
    Deliver { target: Name, after: RowPlace, rows: Vec<OutboxRow> },
    Load(Want),
}

#[derive(Default)]
pub struct Outbox {
    targets: HashMap<Name, Target>,
    /// Targets to look at, and those of them that wait for room to load rows.
    line: VecDeque<Name>,
    to_load: VecDeque<Name>,
    loading: usize,
    retries: BTreeSet<(Millis, Name)>,
    row_bytes: usize,
    /// The feed may have skipped rows up to this seq.
    gap_through: Seq,
    marks: BTreeMap<Name, RowPlace>,
    rows_to_trim: u64,
    trim_at: Option<Millis>,
    trimming: bool,
}

impl Outbox {
    pub fn bytes(&self) -> usize {
        self.row_bytes
    }

    pub fn table_bytes(&self) -> usize {
        self.line.capacity().max(self.targets.len()) * size_of::<(Name, Name, Target)>()
    }

    pub fn shrink(&mut self) {
        self.targets.shrink_to(room_for(self.targets.len()));
        self.line.shrink_to(room_for(self.line.len()));
    }

    pub fn is_empty(&self) -> bool {
        self.targets.is_empty() && self.marks.is_empty() && !self.trimming
    }

    pub fn has_errands(&self) -> bool {
        !self.line.is_empty() || !self.to_load.is_empty()
    }

    /// With their failures in a row.
    pub fn backed_off(&self) -> impl Iterator<Item = (&Name, u32)> {
        self.retries.iter().map(|(_, name)| (name, self.targets[name].failures))
    }

    pub fn next_timer(&self) -> Option<Millis> {
        self.retries.first().map(|(at, _)| *at).into_iter().chain(self.trim_at).min()
    }

    pub fn on_timer(&mut self, now: Millis) {
        while self.retries.first().is_some_and(|(at, _)| *at <= now) {
            self.line.extend(self.retries.pop_first().map(|(_, name)| name));
        }
    }

    pub fn on_feed(&mut self, name: &Name, rows: Vec<OutboxRow>) {
        let Some(first) = rows.first() else { return };
        self.activate(name, first.place.number - 1);
        let has_room = self.row_bytes < SPACE_BYTES;
        self.edit(name, |target| {
            target.append(rows, if has_room && target.failures == 0 { TARGET_BYTES } else { 0 });
        });
    }

    pub fn on_gap(&mut self, through: Seq) -> Want {
        self.gap_through = through;
        Want::OutboxSpans { after: None }
    }

    /// Takes a page as it was at `seq`, and gives the next to load.
    pub fn on_spans(&mut self, page: Page<OutboxSpan>, seq: Seq) -> Option<Want> {
        for span in &page.items {
            self.activate(&span.target, span.delivered);
            self.edit(&span.target, |target| target.last = target.last.max(span.last));
        }
        if seq < self.gap_through {
            mark!("the outbox is listed from before a gap");
            return Some(Want::OutboxSpans { after: None });
        }
        let after = page.items.last().filter(|_| page.more)?.target.clone();
        Some(Want::OutboxSpans { after: Some(after) })
    }

    pub fn on_rows(&mut self, name: Name, rows: Vec<OutboxRow>) {
        self.loading -= 1;
        self.edit(&name, |target| {
            // Rows that are gone were trimmed, and so delivered.
            let trimmed = rows.first().map_or(target.last_at_load, |row| row.place.number - 1);
            // The feed may have brought some meanwhile.
            target.drop_rows();
            target.delivered = target.delivered.max(trimmed);
            target.append(rows, TARGET_BYTES);
        });
        self.line.push_back(name);
    }

    /// The rows cannot be loaded now. Other targets' loads must not wait for that.
    pub fn on_rows_failed(&mut self, name: Name, now: Millis) {
        mark!("outbox rows cannot be loaded");
        self.loading -= 1;
        self.back_off(name, now);
    }

    /// `mark` is `None` if the target did not answer. Gives the number of rows that it has passed, or a mark to ask
    /// the store about.
    pub fn on_delivered(
        &mut self,
        name: &Name,
        mark: Option<Mark>,
        now: Millis,
        trim_delay: Millis,
    ) -> Result<u64, Mark> {
        let before = self.targets[name].delivered;
        let Some(place) = mark.as_ref().and_then(|mark| self.edit(name, |target| target.pass(mark))) else {
            if let Some(mark) = mark.filter(|mark| Some(mark.head()) != self.targets[name].expected_head()) {
                mark!("a target's mark is not where the drainer expects");
                return Err(mark);
            }
            mark!("a delivery gets nowhere");
            self.back_off(name.clone(), now);
            return Ok(0);
        };
        // A scan may bring up older rows after the feed's newer ones have gone.
        if self.marks.get(name).is_none_or(|known| known.number < place.number) {
            self.marks.insert(name.clone(), place);
        }
        let passed = place.number - before;
        self.rows_to_trim += passed;
        let at = if self.rows_to_trim >= TRIM_ROWS { now } else { now + trim_delay };
        self.trim_at = Some(self.trim_at.map_or(at, |set| set.min(at)));
        self.line.push_back(name.clone());
        Ok(passed)
    }

    /// The first row above `delivered` is to follow `head`.
    pub fn on_resumed(&mut self, name: Name, head: RowPlace, delivered: u64) {
        self.edit(&name, |target| {
            target.drop_rows();
            (target.delivered, target.resumes_after) = (delivered, Some(head));
        });
        self.line.push_back(name);
    }

    pub fn next_errand(&mut self) -> Option<Errand> {
        while let Some(name) = self.line.pop_front() {
            let target = &self.targets[&name];
            if let Some(after) = target.expected_head() {
                let rows = target.rows.iter().take(ROWS_A_DELIVERY).cloned().collect();
                return Some(Errand::Deliver { target: name, after, rows });
            } else if target.delivered < target.last {
                self.to_load.push_back(name);
            } else {
                self.targets.remove(&name);
            }
        }
        if self.loading >= LOADS_AT_ONCE || self.row_bytes >= SPACE_BYTES {
            return None;
        }
        let name = self.to_load.pop_front()?;
        self.loading += 1;
        let target = self.targets.get_mut(&name).expect("a target is kept while it is in line");
        target.last_at_load = target.last;
        // One row is enough to find out whether a target is back.
        let most = if target.failures > 0 { 1 } else { ROWS_A_LOAD };
        let limit = target.last.saturating_sub(target.delivered).clamp(1, most.into()) as u32;
        Some(Errand::Load(Want::OutboxRows { after: target.delivered, limit, target: name }))
    }

    /// The marks to trim to, if it is time.
    pub fn start_trim(&mut self, now: Millis) -> Option<Vec<(Name, RowPlace)>> {
        if self.trimming || self.trim_at.is_none_or(|at| now < at) {
            return None;
        }
        let marks = std::iter::from_fn(|| self.marks.pop_first()).take(TRIM_TARGETS).collect();
        self.trim_at = self.trim_at.filter(|_| !self.marks.is_empty());
        self.rows_to_trim = 0;
        self.trimming = true;
        Some(marks)
    }

    /// After a failure the store still has the rows, and a scan finds them again.
    pub fn on_trimmed(&mut self, succeeded: bool) -> Option<Want> {
        self.trimming = false;
        (!succeeded).then_some(Want::OutboxSpans { after: None })
    }

    fn activate(&mut self, name: &Name, delivered: u64) {
        self.targets.entry(name.clone()).or_insert_with(|| {
            self.line.push_back(name.clone());
            Target { delivered, last: delivered, ..Target::default() }
        });
    }

    pub fn back_off(&mut self, name: Name, now: Millis) {
        let failures = self.targets[&name].failures;
        self.edit(&name, |target| {
            target.failures += 1;
            target.drop_rows();
        });
        self.retries.insert((now + backoff(FIRST_RETRY, MAX_RETRY, failures), name));
    }

    fn edit<T>(&mut self, name: &Name, edit: impl FnOnce(&mut Target) -> T) -> T {
        let target = self.targets.get_mut(name).expect("a target is kept while an errand is out");
        self.row_bytes -= target.bytes;
        let value = edit(target);
        self.row_bytes += target.bytes;
        value
    }
}

#[cfg(test)]
mod tests {
    use tidewell_model::Json;
    use tidewell_model::event::ReplyTo;
    use tidewell_model::outbox::Parcel;

    use super::*;

    fn row(number: u64) -> OutboxRow {
        let reply_to = ReplyTo { stream: name(), context: None };
        let parcel = Parcel::Reply { answers: 1, program: name(), reply_to, outcome: Ok(Json::NULL) };
        let place = RowPlace { number, ..RowPlace::default() };
        OutboxRow { place, previous: place.leadership, hops: Default::default(), parcel }
    }

    fn name() -> Name {
        Name::new("a").unwrap()
    }

    #[test]
    fn a_late_scan_of_older_rows_leaves_no_newer_row_untrimmed() {
        let (mut outbox, mut mark) = (Outbox::default(), Mark::default());
        mark.advance_to(row(2).place);
        let deliver = |outbox: &mut Outbox| {
            assert!(matches!(outbox.next_errand(), Some(Errand::Deliver { .. })));
            assert_eq!(outbox.on_delivered(&name(), Some(mark.clone()), 0, TRIM_DELAY), Ok(1));
            assert!(outbox.next_errand().is_none());
        };
        outbox.on_feed(&name(), vec![row(2)]);
        deliver(&mut outbox);
        let span = OutboxSpan { target: name(), delivered: 0, last: 1, rows: 1 };
        outbox.on_spans(Page { items: vec![span], more: false }, 0);
        assert!(matches!(outbox.next_errand(), Some(Errand::Load(_))));
        outbox.on_rows(name(), vec![row(1)]);
        deliver(&mut outbox);
        assert_eq!(outbox.start_trim(TRIM_DELAY), Some(vec![(name(), row(2).place)]));
    }
}
