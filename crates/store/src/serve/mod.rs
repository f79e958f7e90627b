//! Answers the requests that only read, each from one committed snapshot.
//!
//! What this copy cannot read is passed to the next, and is called unreadable only by the last. A
//! copy that is behind, or down, makes the asker try again; it never counts as having failed.

mod backlog;
mod clients;
mod faults;
mod figures;
mod loads;
mod log_reads;
mod near;
mod pages;
mod pending;
mod pins;
mod rehearsal;
mod releases;
mod rows;
mod uploads;
mod usage;

use tidewell_model::backup::being_restored;
use tidewell_model::message::ReadJob;
use tidewell_model::request::{Refusal, Request, Response};
use tidewell_model::storage::{ReadError, View};
use tidewell_model::{Message, Millis, NodeId, Now, mark};

pub(crate) use self::clients::involves_derived_values;
pub(crate) use self::log_reads::key_of_cut;
pub(crate) use self::near::NearSnapshot;
pub(crate) use self::pages::id_in;
pub use self::pins::Pins;
pub use self::rehearsal::rehearse;
pub(crate) use self::rows::space_after;
use crate::change_log::take_stride;
use crate::format::{Header, Reader, SpacePrefix};
use crate::problem::{Problem, Result};
use crate::rules::being_deleted;
use crate::rules::find_event;

#[derive(Debug)]
pub struct Served {
    pub to: NodeId,
    pub message: Message,
    /// An injected fault holds the message back for this long.
    pub delay: Millis,
    /// This copy's disk failed a read.
    pub read_error: Option<ReadError>,
}

/// One space in a snapshot.
#[derive(Clone, Copy)]
struct Snapshot<'a> {
    rows: Reader<'a>,
    header: &'a Header,
    now: Now,
    is_last_copy: bool,
    /// A page ends with the item that takes it past this size.
    page_bytes: usize,
}

/// What serving a job gives besides its answer.
#[derive(Default)]
struct Notes {
    delay: Millis,
    read_error: Option<ReadError>,
}

impl Notes {
    fn note(&mut self, problem: &Problem) {
        if let Problem::Disk(error) = problem {
            self.read_error = Some(error.clone());
        }
    }
}

struct Room<'a> {
    fits: &'a mut dyn FnMut(usize) -> bool,
    /// What the whole answer would take, going by the part that did not fit.
    lacked: Option<usize>,
}

impl Room<'_> {
    /// If not, the answer is dropped.
    fn has(&mut self, bytes: usize, in_the_end: usize) -> bool {
        self.lacked = (!(self.fits)(bytes)).then_some(in_the_end);
        self.lacked.is_none()
    }
}

/// As the `wait` of a job: the event exists. If its outcome has expired since, the leader is asked again and says so.
pub(crate) const FOUND_BY_LEADER: Millis = Millis::MAX;

/// Answers a job, from an [`crate::Action::Read`] or a [`Message::Reread`], on any copy of the shard.
pub fn serve(job: ReadJob, snapshot: &dyn View, now: Now) -> Served {
    serve_within(&job, snapshot, now, &mut |_| true).expect("all fits")
}

/// The same, if `fits` agrees each time that an answer grows which is not cut into pages. If not, it gives the size to expect.
pub fn serve_within(
    job: &ReadJob,
    snapshot: &dyn View,
    now: Now,
    fits: &mut dyn FnMut(usize) -> bool,
) -> std::result::Result<Served, usize> {
    let (mut notes, mut room) = (Notes::default(), Room { fits, lacked: None });
    let answer = answer(job, snapshot, now, &mut notes, &mut room);
    room.lacked.map_or(Ok(()), Err)?;
    let result = match answer {
        Ok(response) => response.ok_or(Refusal::Unsure),
        Err(Problem::Refused(error)) => Err(error.into()),
        Err(problem) => {
            notes.note(&problem);
            let mut job = job.clone();
            // A copy that lags would take a consumer for one of another history. So this one is replaced first.
            if matches!((&problem, &job.request), (Problem::Disk(_), Request::Changes(..))) {
                Err(Refusal::Unsure)
            } else if let Some(to) = job.other_copies.pop() {
                if let Request::Load(batch) = &mut job.request {
                    // Only the first load has failed here, so only it may be judged by the others.
                    batch.loads.truncate(1);
                }
                mark!("a read is passed to another copy");
                let message = Message::Reread(Box::new(job));
                return Ok(Served { to, message, delay: 0, read_error: notes.read_error });
            } else {
                Err(problem.into_error().into())
            }
        }
    };
    let message = Message::Reply { id: job.id, result };
    Ok(Served { to: job.asker, message, delay: notes.delay, read_error: notes.read_error })
}

/// `None` if this snapshot cannot answer, but a later one may.
fn answer(
    job: &ReadJob,
    view: &dyn View,
    now: Now,
    notes: &mut Notes,
    room: &mut Room<'_>,
) -> Result<Option<Response>> {
    if let Request::Changes(ask, Some((shard, era))) = &job.request {
        return take_stride(view, ask, *shard, *era).map(|stride| Some(Response::Changes(Box::new(stride))));
    }
    let rows = Reader { view, space: &job.space, prefix: &SpacePrefix::of(&job.space) };
    let snapshot = Snapshot {
        rows,
        header: &rows.header()?,
        now,
        is_last_copy: job.other_copies.is_empty(),
        page_bytes: pages::PAGE_BYTES,
    };
    if snapshot.header.seq < job.min_seq {
        mark!("a copy is too far behind to answer a read");
        return Ok(None);
    }
    match &job.request {
        Request::Figures => snapshot.figures().map(Some),
        Request::Load(batch) => snapshot.load_batch(batch, notes),
        Request::Usage(question) if question.with_former_tenants => snapshot.usage(question).map(Some),
        _ if is_overtaken(job, snapshot.header) => Err(being_deleted(&job.space)),
        Request::Usage(question) => snapshot.usage(question).map(Some),
        Request::Backlog => snapshot.backlog(notes).map(|backlog| Some(Response::Backlog(backlog))),
        _ if snapshot.header.cold.life.restoring.is_some() => {
            Err(Problem::Refused(being_restored(&job.space)))
        }
        Request::Read(selection) => snapshot.read(selection, room),
        Request::IndexErrors => rows.index_errors().map(|it| Some(Response::IndexErrors(it))),
        Request::Event { id, wait: FOUND_BY_LEADER, .. } => {
            Ok(find_event(rows, snapshot.header, id, None)?.map(Response::Event))
        }
        Request::Event { id, only_for, .. } => snapshot.event(id, only_for.as_ref()).map(Some),
        Request::Releases(request) => {
            Ok(snapshot.release(request)?.map(|it| Response::Releases(Box::new(it))))
        }
        Request::Program(name) => snapshot.program(name).map(Some),
        Request::Programs { after, limit } => {
            snapshot.programs(after.as_ref(), *limit).map(|page| Some(Response::Programs(page)))
        }
        Request::Graph { after, limit } => {
            snapshot.graph(after.as_ref(), *limit).map(|page| Some(Response::Graph(page)))
        }
        Request::Failures { after, limit } => snapshot.failures(*after, *limit).map(Some),
        Request::Logs { after, limit } => snapshot.logs(*after, *limit).map(Some),
        Request::Pending { kind, after, limit } => snapshot.pending(*kind, *after, *limit).map(Some),
        _ => Ok(None),
    }
}

/// Whether a deletion has begun since the leader let this read pass. The rows may be the next tenant's by now.
fn is_overtaken(job: &ReadJob, header: &Header) -> bool {
    header.cold.life.deletion.is_some_and(|it| it.seq > job.min_seq)
}
