//! A run of a query against a snapshot, on a thread that may wait for the disk.

use tidewell_model::index::{Ask, IndexQuery};
use tidewell_model::load::{Load, Loaded};
use tidewell_model::request::QueryCall;
use tidewell_model::run::{Blocked, Entry, Host, ListQuery, RunSpec, Runner, Step};
use tidewell_model::subscription::{Ran, SpaceSnapshot};
use tidewell_model::wave::{DerivedValue, IdRange, Input};
use tidewell_model::{DocId, EventErrorCode, Json, Name, limits};

use crate::size::Size;
use crate::space::graph::index::rows::{Rows, Section, Totals};
use crate::space::scheduler::host::range_read;

/// It blocks for whatever only the holder can answer: stale values and indexes, failures, and reads beyond a limit.
struct SnapshotHost<'a> {
    snapshot: &'a SpaceSnapshot<'a>,
    reads: Vec<Input>,
    bytes: usize,
    has_read_user: bool,
}

/// `None` if the holder must run it.
pub fn run_on_snapshot(
    runner: &mut impl Runner,
    space: &Name,
    call: &QueryCall,
    snapshot: &SpaceSnapshot<'_>,
) -> Option<Ran> {
    let program = &snapshot.program;
    let code =
        runner.known_code(&program.code).or_else(|| match (snapshot.load)(&Load::Code(program.code))? {
            Loaded::Code(code) => code,
            _ => None,
        })?;
    let (config, bounds, entry) = (&program.config, &program.bounds, Entry::Query(call));
    let mut host = SnapshotHost { snapshot, reads: Vec::new(), bytes: 0, has_read_user: false };
    let mut step = runner
        .start(RunSpec { space, program: &call.program, config, bounds, code: &code, entry }, &mut host);
    let outcome = loop {
        step = match step {
            Step::Finished(output) => break output.outcome,
            Step::Preempted(paused) => runner.resume(paused, &mut host),
            Step::Blocked(_) => return None,
        }
    };
    let is_for_holder = |code| matches!(code, EventErrorCode::LimitExceeded | EventErrorCode::NoHandler);
    let SnapshotHost { reads, has_read_user, .. } = host;
    (!outcome.as_ref().is_err_and(|it| is_for_holder(it.code))).then_some(Ran {
        seq: snapshot.seq,
        outcome,
        reads,
        has_read_user,
    })
}

impl SnapshotHost<'_> {
    fn load(&mut self, load: &Load) -> Result<Loaded, Blocked> {
        let loaded = (self.snapshot.load)(load).ok_or(Blocked)?;
        self.bytes += loaded.size();
        if self.bytes > limits::RUN_READ_BYTES { Err(Blocked) } else { Ok(loaded) }
    }

    fn list_range(
        &mut self,
        range: IdRange,
        limit: u32,
        reverse: bool,
    ) -> Result<Vec<(DocId, Json)>, Blocked> {
        let Loaded::Range(page) = self.load(&Load::Range { range: range.clone().into(), reverse, limit })?
        else {
            return Err(Blocked);
        };
        if limit == 0 || page.more && page.items.len() < limit as usize {
            return Err(Blocked);
        }
        let last = page.items.get(limit as usize - 1).map(|(id, ..)| id);
        self.reads.push(Input::Range(Box::new((*range_read(range, last, reverse)).clone())));
        Ok(page.items.into_iter().map(|(id, _, value)| (id, value)).collect())
    }
}

impl Host for SnapshotHost<'_> {
    fn get(&mut self, id: &DocId) -> Result<Option<DerivedValue>, Blocked> {
        self.reads.push(Input::Doc(id.clone()));
        match self.load(&Load::Doc(id.clone()))? {
            Loaded::Doc(found) if !id.is_derived() || self.snapshot.values_are_current => {
                Ok(found.map(|it| it.value))
            }
            _ => Err(Blocked),
        }
    }

    fn get_many(&mut self, ids: &[DocId]) -> Result<Vec<Option<DerivedValue>>, Blocked> {
        ids.iter().map(|id| self.get(id)).collect()
    }

    fn list(&mut self, query: &ListQuery) -> Result<Vec<(DocId, DerivedValue)>, Blocked> {
        if query.prefix.starts_with('@') {
            return Err(Blocked);
        }
        let (prefix, after) = (query.prefix.clone(), query.after.clone());
        let (above, below) = if query.reverse { (None, after) } else { (after, None) };
        let listing = self.list_range(
            IdRange { prefix, above, below },
            query.limit.unwrap_or(u32::MAX),
            query.reverse,
        )?;
        Ok(listing.into_iter().map(|(id, value)| (id, Ok(value))).collect())
    }

    fn index(&mut self, query: &IndexQuery) -> Result<DerivedValue, Blocked> {
        let rows = Rows::of(&query.index);
        if !self.snapshot.values_are_current
            || !self.list_range(rows.range(Section::Errors, ""), 1, false)?.is_empty()
        {
            return Err(Blocked);
        }
        self.reads.push(Input::Doc(query.index.clone()));
        let Ask::List(page) = &query.ask else {
            let row = self.get(&rows.row(Section::Totals, &query.prefix.0.concat()))?.and_then(Result::ok);
            let totals = Totals::parse(row.as_ref()).ok_or(Blocked)?;
            return Ok(Ok(Json::of(&(totals.count, format!("{:e}", totals.sum.rounded())))));
        };
        let listing = self.list_range(rows.page(&query.prefix, page), page.limit, page.reverse)?;
        Ok(Ok(Json::of(&Vec::from_iter(listing.into_iter().map(|(_, entry)| entry)))))
    }

    fn write(&mut self, _: DocId, _: Option<Json>) {}

    fn note_user_read(&mut self) {
        self.has_read_user = true;
    }
}
