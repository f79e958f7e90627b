//! The snapshots that a node keeps, so that a backup or an export can read one state in many pages.
//!
//! A snapshot keeps memory and old files from being freed, so they are few, and end once they lie unread.

use std::sync::{Mutex, MutexGuard};

use tidewell_model::backup::{Pin, PinnedRead, snapshot_has_ended};
use tidewell_model::following::FollowerId;
use tidewell_model::message::ReadJob;
use tidewell_model::request::{Refusal, Response, Selection};
use tidewell_model::storage::{HashRange, Scan, SharedView, Table, View};
use tidewell_model::{ErrorCode, Message, Millis, Name, NodeId, Now};

use super::uploads::Uploads;
use super::{Notes, Room, Served, Snapshot, log_reads, rows};
use crate::format::rows::DOCS;
use crate::format::{Reader, SpacePrefix, successor};
use crate::problem::{Problem, Result};
use crate::rules::being_deleted;

/// Any reader of a space can begin an export, and must not keep it for ever.
const LONGEST_EXPORT: Millis = 3_600_000;
const EXPORTS: usize = 32;
const EXPORTS_OF_A_SPACE: usize = 4;
/// An export copies its space's documents out of the write buffers, if they have no more than this of them...
const COPIED_BYTES: usize = 2 << 20;
/// ...and otherwise keeps a whole buffer, as only so many may.
const HEAVY_EXPORTS: usize = 3;
const HEAVY_EXPORTS_OF_A_SPACE: usize = 2;

#[derive(PartialEq)]
enum Subject {
    Shard(HashRange),
    Space(Name),
}

struct Kept {
    pin: Pin,
    subject: Subject,
    follower: Option<FollowerId>,
    /// Once it is gone the entry stays, so that a late repeat of the cut is never read in its place.
    view: Option<SharedView>,
    /// It keeps a write buffer in memory.
    is_heavy: bool,
    has_been_read: bool,
    /// Its last page has been served, but that answer may have been lost.
    is_finished: bool,
    read_at: Millis,
    ends_at: Millis,
}

pub struct Pins {
    node: NodeId,
    /// Oldest first.
    kept: Mutex<Vec<Kept>>,
    uploads: Mutex<Uploads>,
}

impl Pins {
    pub fn new(node: NodeId) -> Self {
        Self { node, kept: Mutex::default(), uploads: Mutex::default() }
    }

    /// Answers a job whose request is `read`. `latest` is the snapshot that came with it.
    pub fn serve(&self, job: &ReadJob, read: &PinnedRead, latest: SharedView, now: Now) -> Served {
        let mut notes = Notes::default();
        let result = self.answer(job, read, latest, now).map_err(|problem| {
            notes.note(&problem);
            match (problem, read) {
                // Its copy is about to be replaced, and another leads the next attempt.
                (Problem::Disk(_), PinnedRead::Docs(..)) => snapshot_has_ended().into(),
                (Problem::Disk(_), PinnedRead::FirstDocs(_)) if !job.other_copies.is_empty() => {
                    Refusal::Unsure
                }
                (_, PinnedRead::Entries(_)) => Refusal::Unsure,
                (problem, _) => problem.into_error().into(),
            }
        });
        let message = Message::Reply { id: job.id, result };
        Served { to: job.asker, message, delay: 0, read_error: notes.read_error }
    }

    pub fn drop_lapsed(&self, now: Millis, idle: Millis) {
        self.lock().retain(|kept| now < kept.ends_at.min(kept.read_at + idle));
        self.uploads().drop_lapsed(now);
    }

    fn answer(&self, job: &ReadJob, read: &PinnedRead, view: SharedView, now: Now) -> Result<Response> {
        let space = || Subject::Space(job.space.clone());
        let kept = |pin, subject, view| Kept {
            pin,
            subject,
            follower: None,
            view: Some(view),
            is_heavy: true,
            has_been_read: false,
            is_finished: false,
            read_at: now.mono,
            ends_at: Millis::MAX,
        };
        match read {
            &PinnedRead::KeepShard(pin, range) => {
                self.keep_for_backup(kept(pin, Subject::Shard(range), view));
                Ok(Response::Pinned(pin))
            }
            &PinnedRead::KeepMarked(pin, range, follower) => {
                let new = Kept { follower: Some(follower), ..kept(pin, Subject::Shard(range), view) };
                let first = self.keep_for_backup(new);
                let log = first.as_ref().and_then(|view| view.log());
                let marked = log.and_then(|log| Some((pin, log_reads::bookmark(log, pin.id)?, log.copies())));
                Ok(Response::Marked(Box::new(marked.ok_or_else(lacks_entries)?)))
            }
            PinnedRead::Entries(cursor) => {
                log_reads::page(view.log(), cursor).map(Response::Entries).ok_or_else(lacks_entries)
            }
            PinnedRead::Saved(pin, notice) => {
                let is_its =
                    |kept: &Kept| matches!(kept.subject, Subject::Shard(it) if it.first == notice.shard);
                self.lock().retain(|kept| kept.pin != *pin || !is_its(kept));
                Ok(Response::Done)
            }
            PinnedRead::Rows(cursor) => {
                let shard = Subject::Shard(cursor.range);
                let page = rows::page(&*self.find(cursor.pin, &shard, now.mono)?, cursor)?;
                for kept in self.lock().iter_mut().filter(|it| it.pin == cursor.pin && it.subject == shard) {
                    kept.is_finished |= page.next.is_none();
                }
                Ok(Response::Rows(Box::new(page)))
            }
            PinnedRead::Renew(cursor) => {
                self.find(cursor.pin, &Subject::Shard(cursor.range), now.mono)?;
                Ok(Response::Pinned(cursor.pin))
            }
            PinnedRead::AddPart(offset, part) => {
                self.uploads().add(&job.space, *offset, part, now.mono);
                Ok(Response::Done)
            }
            PinnedRead::TakeUpload => Ok(Response::Upload(self.uploads().take(&job.space))),
            PinnedRead::FirstDocs(selection) => {
                let id = xxhash_rust::xxh3::xxh3_64(format!("{:?}", job.id).as_bytes());
                let pin = Pin { node: self.node, id };
                let (response, has_more) = documents(&*view, job, selection, pin, now)?;
                if has_more {
                    let copy = narrowed_to_documents(&*view, &job.space);
                    let (is_heavy, ends_at) = (copy.is_none(), now.mono + LONGEST_EXPORT);
                    self.keep_for_export(Kept {
                        is_heavy,
                        ends_at,
                        ..kept(pin, space(), copy.unwrap_or(view))
                    })?;
                }
                Ok(response)
            }
            PinnedRead::Docs(pin, selection) => {
                let view = self.find(*pin, &space(), now.mono)?;
                let (response, has_more) = documents(&*view, job, selection, *pin, now)?;
                self.lock()
                    .iter_mut()
                    .filter(|kept| kept.pin == *pin)
                    .for_each(|kept| kept.is_finished = !has_more);
                Ok(response)
            }
        }
    }

    /// A cut that fails is tried again and again, and nobody reads its snapshots. So only the last two stay.
    /// Those that have been read to their end go too. Returns the snapshot that the cut's reader will get.
    fn keep_for_backup(&self, new: Kept) -> Option<SharedView> {
        let mut all = self.lock();
        all.iter_mut()
            .filter(|kept| kept.is_finished && matches!(kept.subject, Subject::Shard(_)))
            .for_each(|kept| kept.view = None);
        // A follower that cannot save what it reads leaves two as well: its new one, and perhaps a rival's for its place.
        let is_former =
            |kept: &Kept| new.follower.is_some() && kept.follower == new.follower && kept.pin != new.pin;
        let rival =
            all.iter().filter(|kept| is_former(kept)).max_by_key(|kept| kept.read_at).map(|kept| kept.pin);
        all.iter_mut()
            .filter(|kept| is_former(kept) && Some(kept.pin) != rival)
            .for_each(|kept| kept.view = None);
        let is_unread = |kept: &Kept| matches!(kept.subject, Subject::Shard(_)) && !kept.has_been_read;
        let other = all.iter().rfind(|kept| is_unread(kept) && kept.pin != new.pin).map(|kept| kept.pin);
        all.retain(|kept| !is_unread(kept) || kept.pin == new.pin || Some(kept.pin) == other);
        // A repeat may come after the cut has ended. The first one is the one that is found.
        let first =
            all.iter().find(|it| it.pin == new.pin && it.subject == new.subject).unwrap_or(&new).view.clone();
        all.push(new);
        first
    }

    /// Those that have been read to their end make room first, and then the space's oldest.
    fn keep_for_export(&self, new: Kept) -> Result<()> {
        let mut all = self.lock();
        let is_export = |kept: &Kept| matches!(kept.subject, Subject::Space(_));
        let is_own = |kept: &Kept| kept.subject == new.subject;
        let is_heavy = |kept: &Kept| is_export(kept) && kept.is_heavy && new.is_heavy;
        let mut ended = Vec::new();
        let mut make_room = |limit: usize, counts: &dyn Fn(&Kept) -> bool, ends_any: bool| {
            let rivals = Vec::from_iter((0..all.len()).filter(|at| !ended.contains(at) && counts(&all[*at])));
            if rivals.len() < limit {
                return true;
            }
            let spare =
                rivals.iter().find(|&&at| all[at].is_finished).or(rivals.first().filter(|_| ends_any));
            ended.extend(spare.copied());
            spare.is_some()
        };
        let has_room = make_room(EXPORTS_OF_A_SPACE, &is_own, true)
            && make_room(HEAVY_EXPORTS_OF_A_SPACE, &|kept| is_own(kept) && is_heavy(kept), false)
            && make_room(HEAVY_EXPORTS, &is_heavy, false)
            && make_room(EXPORTS, &is_export, false);
        if !has_room {
            return Err(Problem::overloaded("the store keeps too many snapshots already"));
        }
        ended.sort_unstable();
        ended.into_iter().rev().for_each(|at| drop(all.remove(at)));
        all.push(new);
        Ok(())
    }

    /// Reading one shard of a backup keeps the others too.
    fn find(&self, pin: Pin, subject: &Subject, now: Millis) -> Result<SharedView> {
        let mut all = self.lock();
        all.iter_mut()
            .filter(|kept| kept.pin == pin)
            .for_each(|kept| (kept.read_at, kept.has_been_read) = (now, true));
        let found = all.iter().find(|kept| kept.pin == pin && kept.subject == *subject);
        found.and_then(|kept| kept.view.clone()).ok_or_else(|| Problem::Refused(snapshot_has_ended()))
    }

    fn uploads(&self) -> MutexGuard<'_, Uploads> {
        self.uploads.lock().expect("no holder of the lock panics")
    }

    fn lock(&self) -> MutexGuard<'_, Vec<Kept>> {
        self.kept.lock().expect("no holder of the lock panics")
    }
}

fn lacks_entries() -> Problem {
    Problem::refused(ErrorCode::Unavailable, "this copy cannot read the newest entries of its log")
}

fn narrowed_to_documents(view: &dyn View, space: &Name) -> Option<SharedView> {
    let prefix = SpacePrefix::of(space);
    let [header, documents] =
        [prefix.bytes().to_vec(), prefix.key(DOCS.tag, &())].map(|start| (successor(start.clone()), start));
    let scans = [(Table::Spaces, &header), (DOCS.table, &documents)];
    view.narrowed(
        &scans.map(|(table, (end, start))| Scan { table, start, end: Some(end), reverse: false }),
        COPIED_BYTES,
    )
}

/// A page, and whether more follow.
fn documents(
    view: &dyn View,
    job: &ReadJob,
    selection: &Selection,
    pin: Pin,
    now: Now,
) -> Result<(Response, bool)> {
    let space = &job.space;
    let rows = Reader { view, space, prefix: &SpacePrefix::of(space) };
    let header = rows.header()?;
    // Either may have begun after the leader let the first page pass.
    header.check_is_open(space)?;
    if !job.is_of_kept_snapshot() && super::is_overtaken(job, &header) {
        return Err(being_deleted(space));
    }
    match (Snapshot { rows, header: &header, now, is_last_copy: true, page_bytes: super::pages::PAGE_BYTES })
        .read(selection, &mut Room { fits: &mut |_| true, lacked: None })?
    {
        Some(Response::Docs(docs)) => {
            let has_more = docs.more;
            Ok((Response::PinnedDocs(docs, pin), has_more))
        }
        _ => Err(Problem::refused(ErrorCode::BadRequest, "a snapshot has no derived values")),
    }
}
