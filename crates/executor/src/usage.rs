//! Counts what a space's programs use, and reports it every few seconds.
//!
//! Each count leaves in exactly one numbered report, which the store takes at most once. A report outlives its lease.

use std::sync::Arc;
use std::time::Duration;

use tidewell_model::request::{Docs, QueryCall, Request};
use tidewell_model::trail::Needed;
use tidewell_model::usage::{Counts, HOUR, Hour, Item, REPORT_PATIENCE, Report};
use tidewell_model::version::SIXTH;
use tidewell_model::{ApiError, ErrorCode, EventErrorCode, HashMap, Millis, Name, Seq, UnixMs, mark};

use crate::context::{Context, Purpose};
use crate::ids::NO_SPACE;
use crate::view::View;

/// A report that leaves with a wave shares its edit of the space, and so costs less than one that leaves alone.
const WITH_A_WAVE_AFTER: Millis = 11_000;
const ALONE_AFTER: Millis = 13_000;
const FIRST_WITH_A_WAVE_AFTER: Millis = 2_000;
/// Timeouts may run slow, so by then the wall clock is asked how long is left.
const LOOK_AFTER: Millis = 9_000;
const MERGED_FROM: usize = 32;
/// Readers must not make a space write much. So it logs one error of each query in this time, and only so many in all.
const QUIET_AFTER_AN_ERROR: Millis = 10_000;
const ERRORS_AT_ONCE: usize = 8;
const ERROR_BYTES: usize = 4 << 10;

#[derive(Default)]
pub struct Tally {
    /// A list, since nearly every event may be of another program, whose place in a map no processor's cache would hold.
    items: Vec<Item>,
    hour: Hour,
    with_a_wave_at: Millis,
    /// By whichever clock gets there first.
    alone_at: (Millis, UnixMs),
    due_at: Option<Millis>,
    /// The programs and queries whose errors have lately been logged, and when.
    logged: Vec<(Name, Name, Millis)>,
}

impl Tally {
    pub fn bytes(&self) -> usize {
        self.items.capacity() * size_of::<Item>()
    }

    pub fn due_at(&self) -> Option<Millis> {
        self.due_at
    }

    fn begin(&mut self, cx: &Context, space: &Name) {
        // Spaces that wake together must not report together.
        let spread = || space.space_hash() % (WITH_A_WAVE_AFTER - FIRST_WITH_A_WAVE_AFTER);
        self.with_a_wave_at =
            cx.now + WITH_A_WAVE_AFTER - if self.with_a_wave_at == 0 { spread() } else { 0 };
        self.hour = cx.time.wall / HOUR;
        let wait = ALONE_AFTER.min(HOUR - cx.time.wall % HOUR);
        self.alone_at = (cx.now + wait, cx.time.wall + wait);
        self.due_at = Some(cx.now + wait.min(LOOK_AFTER));
    }

    fn add(&mut self, item: Item, committed: Seq) {
        if self.items.last_mut().is_some_and(|last| merge(&item, last, committed)) {
            return;
        }
        if self.items.len() == self.items.capacity() && self.items.len() >= MERGED_FROM {
            self.merge_all(committed);
            self.items.reserve(self.items.len() / 2);
        }
        self.items.push(item);
        self.items.last().inspect(|&last| Needed::OnceBySpace.note(last));
        self.items.spare_capacity_mut().first().inspect(|&next| Needed::OnceBySpace.note(next));
    }

    /// Adds each item to its program's last, where that may be.
    fn merge_all(&mut self, committed: Seq) {
        let mut lasts =
            HashMap::with_capacity_and_hasher(self.items.len().min(MERGED_FROM), Default::default());
        let mut kept = 0;
        for at in 0..self.items.len() {
            let (earlier, rest) = self.items.split_at_mut(at);
            let last = lasts.entry(rest[0].program.clone()).or_insert(kept);
            if *last == kept || !merge(&rest[0], &mut earlier[*last], committed) {
                self.items.swap(kept, at);
                (*last, kept) = (kept, kept + 1);
            }
        }
        self.items.truncate(kept);
    }

    pub fn count(&mut self, view: &View, cx: &Context, program: Name, counts: Counts, rests_on: Seq) {
        self.count_item(view, cx, Item { program, counts, rests_on, query_failed_at: 0 });
    }

    pub fn count_query(&mut self, view: &View, cx: &mut Context, QueryUsage { item, error }: QueryUsage) {
        if let Some(error) = error.filter(|_| cx.cluster_version >= SIXTH) {
            self.log_error(view, cx, item.program.clone(), *error);
        }
        self.count_item(view, cx, item);
    }

    fn log_error(&mut self, view: &View, cx: &mut Context, program: Name, (query, mut text): (Name, String)) {
        self.logged.retain(|(.., at)| cx.now < at + QUIET_AFTER_AN_ERROR);
        if self.logged.len() < ERRORS_AT_ONCE
            && !self.logged.iter().any(|it| it.0 == program && it.1 == query)
        {
            self.logged.push((program.clone(), query.clone(), cx.now));
            text.truncate(text.floor_char_boundary(ERROR_BYTES));
            let request = Request::LogQueryError { epoch: view.lease().epoch, program, query, text };
            cx.call(
                view.lease().name.clone(),
                request,
                cx.now + QUIET_AFTER_AN_ERROR,
                (NO_SPACE, Purpose::Report),
            );
        }
    }

    fn count_item(&mut self, view: &View, cx: &Context, item: Item) {
        if self.due_at.is_none() {
            self.begin(cx, &view.lease().name);
        }
        self.add(item, view.committed());
    }

    pub fn count_cpu(&mut self, view: &View, cx: &Context, program: Name, cpu: Duration) {
        if !cpu.is_zero() {
            self.count(
                view,
                cx,
                program,
                Counts { cpu_micros: cpu.as_micros() as u64, ..Counts::default() },
                0,
            );
        }
    }

    pub fn report_with_wave_if_due(&mut self, view: &View, cx: &mut Context) {
        if cx.now >= self.with_a_wave_at {
            self.report_usage(view, cx);
        }
    }

    pub fn report_usage_if_old(&mut self, view: &View, cx: &mut Context) {
        let (mono, wall) = self.alone_at;
        match mono.saturating_sub(cx.now).min(wall.saturating_sub(cx.time.wall)) {
            0 => self.report_usage(view, cx),
            left => self.due_at = Some(cx.now + left),
        }
    }

    pub fn report_usage(&mut self, view: &View, cx: &mut Context) {
        if self.due_at.take().is_none() {
            return;
        }
        mark!("a holder reports usage");
        self.merge_all(view.committed());
        cx.usage_reports += 1;
        let items = std::mem::take(&mut self.items);
        let report = Report { epoch: view.lease().epoch, number: cx.usage_reports, hour: self.hour, items };
        let request = Request::ReportUsage(Arc::new(report));
        cx.call(view.lease().name.clone(), request, cx.now + REPORT_PATIENCE, (NO_SPACE, Purpose::Report));
    }
}

/// Runs and queries must not come to depend on a later commit than their own.
fn merge(item: &Item, earlier: &mut Item, committed: Seq) -> bool {
    let is_alike = item.rests_on == earlier.rests_on || item.rests_on.max(earlier.rests_on) <= committed;
    let fits = item.program == earlier.program && (is_alike || earlier.rests_on == 0);
    if fits {
        earlier.counts += item.counts;
        earlier.rests_on = earlier.rests_on.max(item.rests_on);
        earlier.query_failed_at = earlier.query_failed_at.max(item.query_failed_at);
    }
    fits
}

/// It counts only once the answer leaves, since one that its lease does not let out is asked for again.
pub struct QueryUsage {
    item: Item,
    /// With the query's name.
    error: Option<Box<(Name, String)>>,
}

pub fn usage_of_query(call: &QueryCall, answer: &Result<Docs, ApiError>, seq: Seq) -> Option<QueryUsage> {
    let error = match answer {
        Err(error) if error.code == ErrorCode::NotFound || error.code.is_retryable() => return None,
        Err(error) => Some(error.message.clone()),
        Ok(Docs { docs, .. }) => docs
            .iter()
            .filter_map(|(_, found)| found.as_ref()?.value.as_ref().err())
            .find(|error| error.code != EventErrorCode::Rejected)
            .map(|error| {
                [&error.message].into_iter().chain(&error.stack).cloned().collect::<Vec<_>>().join("\n")
            }),
    };
    let counts = Counts { queries: 1, failed_queries: error.is_some().into(), ..Counts::default() };
    let query_failed_at = if error.is_some() { seq } else { 0 };
    Some(QueryUsage {
        item: Item { program: call.program.clone(), counts, rests_on: seq, query_failed_at },
        error: error.map(|text| Box::new((call.name.clone(), text))),
    })
}
