//! Making a space that is in use what it was in a backup.
//!
//! That takes many commits, so the space is closed around them: it has no holder, and refuses clients. Its queue,
//! outbox and marks stay as they are, since its neighbours have gone on. Each step can be repeated, and another
//! run can take over from one that was interrupted. No limit refuses a step for good once the space is closed.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;

use tidewell_model::backup::{HAS_EARLIER_TENANT, Plan, PutBack, Restoring, STILL_PENDING, StoredRow};
use tidewell_model::era::after_a_restore;
use tidewell_model::event::Source;
use tidewell_model::request::Commit;
use tidewell_model::storage::Table;
use tidewell_model::version::SEVENTH;
use tidewell_model::{DocId, ErrorCode, EventError, EventErrorCode, Json, Name, Seq, Text};

use super::still_pending::PendingWork;
use crate::format::layers::unlayered;
use crate::format::releases::{ADOPTED, Adopted};
use crate::format::restores::{LAST_RESTORE, LastRestore};
use crate::format::rows::{DELETION_KEYS, DOCS, EARLY_TOKENS, EVENTS, HOOK_KEYS, PROGRAMS, SECRETS};
use crate::format::{Deletion, Family, Header, Span, name_in, number_in};
use crate::part;
use crate::problem::{Problem, Result, absent_if_malformed};
use crate::rules::events::queue::{decode_event, is_stand_in};
use crate::rules::restore::{claim_of, refusal};
use crate::rules::{Edit, being_deleted};

const ROWS_PER_STEP: usize = 2_000;
const BYTES_PER_STEP: usize = 2 << 20;
/// The steps after `Close` that are remembered, if they come without a plan.
const KEEP_ONLY: &str = "keep only";
const OPEN: &str = "open";

/// What a leader remembers of a run. It may be forgotten between any two steps.
#[derive(Clone, Debug, Default)]
pub struct Progress {
    /// How far it has got in the queue.
    searched: Seq,
    /// The backup's record of its release, for programs that come without their layers.
    saved_release: Option<Arc<Adopted>>,
}

/// What a step has read.
#[derive(Default)]
pub(super) struct StepReads {
    rows: usize,
    bytes: usize,
}

impl StepReads {
    pub(super) fn is_spent_by(&mut self, row: &[u8]) -> bool {
        (self.rows, self.bytes) = (self.rows + 1, self.bytes + row.len());
        self.rows >= ROWS_PER_STEP || self.bytes >= BYTES_PER_STEP
    }
}

pub(super) fn document_id(key: &[u8]) -> Result<DocId> {
    str::from_utf8(key).ok().and_then(|id| DocId::new(id).ok()).ok_or(DOCS.malformed())
}

impl Edit<'_, part::Restore> {
    /// Returns the last document or name that it has dealt with, if the step has more, or what [`PutBack`] says.
    pub(in crate::rules) fn put_back(
        &mut self,
        run: u64,
        plan: Option<Plan>,
        step: PutBack,
        progress: &mut Progress,
    ) -> Result<Option<Text>> {
        if step != PutBack::Open {
            self.check_disk()?;
        }
        if let PutBack::Inspect { after } = step {
            return self.inspect(after);
        }
        match plan {
            Some(plan) if self.is_next(run, plan, &step)? => self.take(run, step, progress),
            Some(_) => Ok(None),
            None => self.take_unplanned(run, step, progress),
        }
    }

    fn is_closed_by(&self, run: u64) -> bool {
        self.header.cold.life.restoring == Some(Restoring::PutBack(run))
    }

    /// Refuses a step whose time has passed. False for a repeat of `Close` or `Open`.
    fn is_next(&mut self, run: u64, plan: Plan, step: &PutBack) -> Result<bool> {
        let last = absent_if_malformed(self.get(&LAST_RESTORE, &()))?.unwrap_or_default();
        let is_repeat = last.run == run && last.closed_at > 0;
        let late = |message| Err(Problem::refused(ErrorCode::VersionMismatch, message));
        match step {
            PutBack::Close if is_repeat => Ok(false),
            PutBack::Close if last.closed_at > plan.seen => {
                late("another restore has closed the space meanwhile")
            }
            PutBack::Close if plan.needs_vacancy && self.header.cold.life.is_in_use => {
                Err(Problem::refused(ErrorCode::BadRequest, HAS_EARLIER_TENANT))
            }
            PutBack::Close => Ok(true),
            PutBack::Open if is_repeat && self.header.cold.life.restoring.is_none() => Ok(false),
            _ if is_repeat && plan.number < last.step => late("the restore has gone past this step"),
            _ => {
                self.put(&LAST_RESTORE, &(), &LastRestore { step: plan.number, ..last });
                Ok(true)
            }
        }
    }

    /// A cluster has no plans before version 7. It remembers those steps whose late copies would do most harm.
    fn take_unplanned(&mut self, run: u64, step: PutBack, progress: &mut Progress) -> Result<Option<Text>> {
        let claim = match step {
            PutBack::Close => {
                // No inspection reads the keys, and these may fall into a bad block.
                for step in [KEEP_ONLY, OPEN] {
                    self.keys().earlier_answer(Some(&claim_of(run, step)))?;
                }
                claim_of(run, "close")
            }
            PutBack::KeepOnly { .. } if self.is_closed_by(run) => claim_of(run, KEEP_ONLY),
            PutBack::Open => claim_of(run, OPEN),
            _ => return self.take(run, step, progress),
        };
        if self.keys().earlier_answer(Some(&claim))?.is_some() {
            return Ok(None);
        }
        let stopped_at = self.take(run, step, progress)?;
        let seq = self.header.seq;
        self.keys().remember_answer(stopped_at.is_none().then_some(claim), Ok(seq));
        Ok(stopped_at)
    }

    fn take(&mut self, run: u64, step: PutBack, progress: &mut Progress) -> Result<Option<Text>> {
        match step {
            PutBack::Inspect { after } => return self.inspect(after),
            PutBack::Close => self.close(run)?,
            _ if !self.is_closed_by(run) => {
                return Err(Problem::not_found(format!(
                    "the space {:?} has been deleted meanwhile, or another restore has taken it over",
                    self.space()
                )));
            }
            PutBack::Open => self.reopen()?,
            PutBack::KeepOnly { programs, secrets } => {
                if !self.fail_events_of_predecessors(&programs, &mut progress.searched)? {
                    return Ok(Some(Text::default()));
                }
                let mut stopped_at = self.remove_all_but(&PROGRAMS, &programs, |edit, name| {
                    edit.programs().take_program_back(name)
                })?;
                if stopped_at.is_none() {
                    stopped_at = self.remove_all_but(&SECRETS, &secrets, |edit, name| {
                        edit.secrets().set_secret(&name, None)
                    })?;
                }
                if stopped_at.is_none() && !self.posts().forget_handled_webhooks(ROWS_PER_STEP)? {
                    stopped_at = Some(Text::default());
                }
                return Ok(stopped_at);
            }
            PutBack::Rows(rows) => {
                let (mut work, mut marks) = (PendingWork::of(self.stored), String::new());
                for row in &rows {
                    self.put_row_back(row, progress)?;
                    marks.push(if work.has(row)? { STILL_PENDING } else { '-' });
                }
                return Ok(Some(marks.into()));
            }
            PutBack::Documents { after, documents, is_last } => {
                return self.replace_documents(after, documents, is_last);
            }
            PutBack::Program(saved) => {
                let layers = unlayered::of_saved(&saved, progress.saved_release.as_deref());
                return Ok(self.programs().put_program_back(saved, layers)?.map(Text::from));
            }
            PutBack::Layered(saved, layers) => {
                return Ok(self.programs().put_program_back(saved, *layers)?.map(Text::from));
            }
        }
        Ok(None)
    }

    /// A queued event goes to whichever program has the name at its turn. So those of the `returning` names that are
    /// vacant fail now, as they would have before a deploy. True if none was left.
    fn fail_events_of_predecessors(
        &mut self,
        returning: &BTreeSet<Name>,
        searched: &mut Seq,
    ) -> Result<bool> {
        if self.header.pending_events == 0 || *searched == Seq::MAX {
            return Ok(true);
        }
        let mut vacant = returning.clone();
        self.stored.scan(&PROGRAMS, &Span::all(), |key, _| {
            name_in(key).inspect(|name| _ = vacant.remove(name));
            Ok(!vacant.is_empty())
        })?;
        let (mut effort, mut seqs) = (StepReads::default(), Vec::new());
        let first = std::mem::replace(searched, Seq::MAX).max(self.header.first_event);
        if !vacant.is_empty() {
            self.stored.scan(&EVENTS, &Span::all().from(&first), |key, row| {
                let Some(seq) = number_in(key) else { return Ok(true) };
                let event = decode_event(self.stored.space, seq, row);
                // A marker runs no handler, and fires no timer of a removed program.
                if vacant.contains(&event.program) && event.source != Source::Timers && !is_stand_in(&event) {
                    seqs.push(seq);
                }
                if effort.is_spent_by(row) {
                    *searched = seq + 1;
                }
                Ok(*searched == Seq::MAX)
            })?;
        }
        let message = "its program was removed, and a restore has since brought back one of that name";
        let have_failed =
            self.queue().fail_queued(&seqs, &EventError::new(EventErrorCode::NoHandler, message))?;
        Ok(!have_failed && *searched == Seq::MAX)
    }

    /// A space that lacks its release takes it in the same commit. If it cannot, the rollout tries again and tells why.
    fn reopen(&mut self) -> Result<()> {
        // The move is checked as that of an open space, and made without triggers.
        let closed = self.header.restoring_mut().take();
        let next = self.programs().plan_move().ok().flatten();
        *self.header.restoring_mut() = closed;
        match next {
            Some(next) => self.programs().make_move(next)?,
            None => self.programs().hold_to_refused_release()?,
        }
        *self.header.restoring_mut() = None;
        let seq = after_a_restore(self.header.seq);
        self.life().leap_to(seq);
        self.next_seq();
        self.quota().forget_count()
    }

    fn close(&mut self, run: u64) -> Result<()> {
        if self.header.is_stand_in() {
            return Err(refusal(self.space(), "is part of a whole restore that is unfinished"));
        }
        // Each would wait for the other.
        if self.header.is_being_deleted() {
            return Err(being_deleted(self.space()));
        }
        if self.header.cold.life.restoring.is_none() {
            // The triggers that earlier writes still owe must not be skipped with the restore's.
            self.followed().check_followed_values(true)?;
        }
        *self.header.restoring_mut() = Some(Restoring::PutBack(run));
        let closed_at = self.next_seq();
        if self.setting.version >= SEVENTH {
            self.put(&LAST_RESTORE, &(), &LastRestore { run, closed_at, step: 0 });
        }
        self.lease().end_lease("its space is being restored")?;
        self.cache.clear();
        Ok(())
    }

    fn remove_all_but<R, T, O>(
        &mut self,
        family: &Family<Name, R, O>,
        kept: &BTreeSet<Name>,
        remove: impl Fn(&mut Self, Name) -> Result<T>,
    ) -> Result<Option<Text>> {
        let (stored, mut stopped_at) = (self.stored, None);
        stored.scan(family, &Span::all(), |key, _| {
            if let Some(name) = name_in(key).filter(|name| !kept.contains(name)) {
                remove(self, name.clone())?;
                stopped_at = (self.written_bytes() >= BYTES_PER_STEP).then(|| name.as_str().into());
            }
            Ok(stopped_at.is_none())
        })?;
        Ok(stopped_at)
    }

    fn put_row_back(
        &mut self,
        StoredRow { table, key, value }: &StoredRow,
        progress: &mut Progress,
    ) -> Result<()> {
        if let Some(name) = SECRETS.own_key(*table, key).and_then(name_in) {
            // The operator has accepted that one which cannot be opened stays as it is.
            if let Ok(secret) = SECRETS.decode(value).and_then(|stored| self.decrypt(&stored)) {
                self.secrets().set_secret(&name, Some(&secret))?;
            }
        } else if let Some(key) = DELETION_KEYS.own_key(*table, key) {
            self.put_foreign(&DELETION_KEYS, key, &DELETION_KEYS.decode(value)?);
        } else if let Some(key) = EARLY_TOKENS.own_key(*table, key) {
            self.put_foreign(&EARLY_TOKENS, key, &0u64);
        } else if let Some(key) = HOOK_KEYS.own_key(*table, key) {
            self.posts().restore_hook_key(key, value)?;
        } else if ADOPTED.own_key(*table, key).is_some() {
            progress.saved_release = absent_if_malformed(ADOPTED.decode(value).map(Some))?.map(Arc::new);
        } else if *table == Table::Spaces {
            // Not before, or a run that was interrupted would leave an empty space to the wrong tenant.
            self.take_into_use();
            self.go_on_from(self.saved_header(value)?);
        }
        Ok(())
    }

    /// In another cluster, the space may never have got as far, nor its name have been deleted. Its tenant there may be
    /// one that the backup knows as former, so the later of the two stays.
    fn go_on_from(&mut self, Header { hot, cold }: Header) {
        if hot.seq >= self.header.seq {
            let seq = self.leap_from(hot.seq);
            self.life().leap_to(seq);
        }
        if let Some(saved) = cold.life.deletion {
            let own = self.header.cold.life.deletion.unwrap_or(Deletion { seq: self.header.seq, ..saved });
            let seq = if saved.tenant > own.tenant { self.header.seq } else { own.seq };
            let (tenant, tokens_from) = (own.tenant, own.tokens_from).max((saved.tenant, saved.tokens_from));
            *self.header.deletion_mut() = Some(Deletion { seq, tenant, tokens_from, ..own });
        }
    }

    /// Writes only what differs, so the other documents keep their versions.
    fn replace_documents(
        &mut self,
        after: Option<DocId>,
        saved: Vec<(DocId, Json)>,
        is_last: bool,
    ) -> Result<Option<Text>> {
        let through = saved.last().filter(|_| !is_last).map(|(id, _)| id.clone());
        let mut writes = BTreeMap::from_iter(saved.into_iter().map(|(id, value)| (id, Some(value))));
        let (mut effort, mut stopped_at) = (StepReads::default(), None);
        self.stored.scan(&DOCS, &Span::all().after(after.as_ref()), |key, row| {
            let id = document_id(key)?;
            if through.as_ref().is_some_and(|through| id > *through) {
                return Ok(false);
            }
            let now = absent_if_malformed(DOCS.decode(row).map(Some))?.and_then(|doc| doc.value.ok());
            let saved = writes.entry(id.clone()).or_default();
            if saved.is_some() && *saved == now {
                writes.remove(&id);
            }
            stopped_at = effort.is_spent_by(row).then_some(id);
            Ok(stopped_at.is_none())
        })?;
        writes.retain(|id, _| stopped_at.as_ref().is_none_or(|last| id <= last));
        let (writes, user) = (Vec::from_iter(writes), Text::default());
        let commit = Commit { expect: Vec::new(), writes, user, key: None, skips_triggers: true };
        self.commits().commit(commit, &[], &mut None)?.map_err(Problem::Refused)?;
        Ok(stopped_at.map(|id| id.as_str().into()))
    }
}
