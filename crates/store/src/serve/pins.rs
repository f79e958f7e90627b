//! The snapshots that a node keeps, so that a backup or an export can read one state in many pages.
//!
//! A snapshot keeps memory and old files from being freed, so they are few, and end once they lie unread.

use std::sync::{Arc, Mutex, MutexGuard};

use tidewell_model::backup::{Pin, PinnedRead};
use tidewell_model::message::ReadJob;
use tidewell_model::request::{Response, Selection};
use tidewell_model::storage::{HashRange, View};
use tidewell_model::{ErrorCode, Message, Millis, Name, NodeId, Now};

use super::{Notes, Served, Snapshot, rows};
use crate::format::{Reader, SpacePrefix};
use crate::problem::{Problem, Result};

const IDLE: Millis = 120_000;
/// Any reader of a space can begin an export, and must not keep it for ever.
const LONGEST_EXPORT: Millis = 3_600_000;
const EXPORTS: usize = 32;
const EXPORTS_OF_A_SPACE: usize = 4;

pub type SharedView = Arc<dyn View + Send + Sync>;

#[derive(PartialEq)]
enum Subject {
    Shard(HashRange),
    Space(Name),
}

struct Kept {
    pin: Pin,
    subject: Subject,
    view: SharedView,
    read_at: Millis,
    ends_at: Millis,
}

pub struct Pins {
    node: NodeId,
    /// Oldest first.
    kept: Mutex<Vec<Kept>>,
}

impl Pins {
    pub fn new(node: NodeId) -> Self {
        Self { node, kept: Mutex::default() }
    }

    /// Answers a job whose request is `read`. `latest` is the snapshot that came with it.
    pub fn serve(&self, job: &ReadJob, read: &PinnedRead, latest: SharedView, now: Now) -> Served {
        let mut notes = Notes::default();
        let result = self.answer(job, read, latest, now).map_err(|problem| {
            notes.note(&problem);
            problem.into_error().into()
        });
        let message = Message::Reply { id: job.id, result };
        Served { to: job.asker, message, delay: 0, read_error: notes.read_error }
    }

    pub fn drop_lapsed(&self, now: Millis) {
        self.lock().retain(|kept| now < kept.ends_at.min(kept.read_at + IDLE));
    }

    fn answer(&self, job: &ReadJob, read: &PinnedRead, view: SharedView, now: Now) -> Result<Response> {
        let space = || Subject::Space(job.space.clone());
        match read {
            &PinnedRead::KeepShard(pin, range) => {
                // A repeat may come after the cut has ended. The first one is the one that is found.
                let subject = Subject::Shard(range);
                self.lock().push(Kept { pin, subject, view, read_at: now.mono, ends_at: Millis::MAX });
                Ok(Response::Pinned(pin))
            }
            PinnedRead::Rows(cursor) => {
                let view = self.find(cursor.pin, &Subject::Shard(cursor.range), now.mono)?;
                rows::page(&*view, cursor).map(|page| Response::Rows(Box::new(page)))
            }
            PinnedRead::FirstDocs(selection) => {
                let id = xxhash_rust::xxh3::xxh3_64(format!("{:?}", job.id).as_bytes());
                let pin = Pin { node: self.node, id };
                let (response, has_more) = documents(&*view, &job.space, selection, pin, now)?;
                if has_more {
                    let ends_at = now.mono + LONGEST_EXPORT;
                    self.keep_for_export(Kept { pin, subject: space(), view, read_at: now.mono, ends_at })?;
                }
                Ok(response)
            }
            PinnedRead::Docs(pin, selection) => {
                let view = self.find(*pin, &space(), now.mono)?;
                let (response, has_more) = documents(&*view, &job.space, selection, *pin, now)?;
                self.lock().retain(|kept| has_more || kept.pin != *pin);
                Ok(response)
            }
        }
    }

    fn keep_for_export(&self, new: Kept) -> Result<()> {
        let mut all = self.lock();
        if all.iter().filter(|kept| kept.subject == new.subject).count() >= EXPORTS_OF_A_SPACE {
            let oldest = all.iter().position(|kept| kept.subject == new.subject);
            all.remove(oldest.expect("some were counted"));
        }
        if all.iter().filter(|kept| matches!(kept.subject, Subject::Space(_))).count() >= EXPORTS {
            return Err(Problem::refused(
                ErrorCode::Overloaded,
                "the store keeps too many snapshots already",
            ));
        }
        all.push(new);
        Ok(())
    }

    /// Reading one shard of a backup keeps the others too.
    fn find(&self, pin: Pin, subject: &Subject, now: Millis) -> Result<SharedView> {
        let mut all = self.lock();
        all.iter_mut().filter(|kept| kept.pin == pin).for_each(|kept| kept.read_at = now);
        let found = all.iter().find(|kept| kept.pin == pin && kept.subject == *subject);
        found.map(|kept| kept.view.clone()).ok_or_else(|| {
            Problem::not_found(
                "the snapshot has ended: it lay unread for too long, or its store was restarted",
            )
        })
    }

    fn lock(&self) -> MutexGuard<'_, Vec<Kept>> {
        self.kept.lock().expect("no holder of the lock panics")
    }
}

/// A page, and whether more follow.
fn documents(
    view: &dyn View,
    space: &Name,
    selection: &Selection,
    pin: Pin,
    now: Now,
) -> Result<(Response, bool)> {
    let rows = Reader { view, space, prefix: &SpacePrefix::of(space) };
    match (Snapshot { rows, header: rows.header()?, now, is_last_copy: true }).read(selection)? {
        Some(Response::Docs(docs)) => {
            let has_more = docs.more;
            Ok((Response::PinnedDocs(docs, pin), has_more))
        }
        _ => Err(Problem::refused(ErrorCode::BadRequest, "a snapshot has no derived values")),
    }
}
