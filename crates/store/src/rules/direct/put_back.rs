//! Making a space that is in use what it was in a backup.
//!
//! That takes many commits, so the space is closed around them: it has no holder, and refuses clients. Its queue,
//! outbox and marks stay as they are, since its neighbours have gone on. Each step can be repeated, and another
//! run can take over from one that was interrupted. No limit refuses a step for good once the space is closed.

use std::collections::{BTreeMap, BTreeSet};

use tidewell_model::backup::{PutBack, Restoring, STILL_PENDING, SavedProgram, StoredRow};
use tidewell_model::bounds::{BoundsChange, Deployer};
use tidewell_model::era::after_a_restore;
use tidewell_model::event::Source;
use tidewell_model::program::common_senders;
use tidewell_model::request::{CodeRef, Commit, Request};
use tidewell_model::storage::Table;
use tidewell_model::{DocId, EventError, EventErrorCode, Json, Name, Seq, Text};

use super::still_pending::PendingWork;
use crate::format::releases::ADOPTED;
use crate::format::rows::{DELETION_KEYS, DOCS, EARLY_TOKENS, EVENTS, HOOK_KEYS, PROGRAMS, REMOVED, SECRETS};
use crate::format::{Deletion, Family, Header, Span, name_in, number_in};
use crate::part;
use crate::problem::{Problem, Result, absent_if_malformed};
use crate::rules::events::queue::{decode_event, is_stand_in};
use crate::rules::restore::{claim_of, refusal};
use crate::rules::{Edit, being_deleted};

const ROWS_PER_STEP: usize = 2_000;
const BYTES_PER_STEP: usize = 2 << 20;
/// The steps after `Close` that are remembered.
const KEEP_ONLY: &str = "keep only";
const OPEN: &str = "open";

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
    /// `searched` is how far the run has got in the queue. It may be forgotten between any two steps.
    pub(in crate::rules) fn put_back(
        &mut self,
        run: u64,
        step: PutBack,
        searched: &mut Seq,
    ) -> Result<Option<Text>> {
        let is_ours = self.header.cold.life.restoring == Some(Restoring::PutBack(run));
        let taken_over = |space: &Name| {
            Problem::not_found(format!(
                "the space {space:?} has been deleted meanwhile, or another restore has taken it over"
            ))
        };
        if step != PutBack::Open {
            self.check_disk()?;
        }
        match step {
            PutBack::Inspect { after } => return self.inspect(after),
            PutBack::Close => self.once(run, "close", |edit| edit.close(run))?,
            PutBack::Open => self.once(run, OPEN, |edit| {
                if !is_ours {
                    return Err(taken_over(edit.space()));
                }
                *edit.header.restoring_mut() = None;
                let seq = after_a_restore(edit.header.seq);
                edit.life().leap_to(seq);
                edit.next_seq();
                edit.quota().forget_count()
            })?,
            _ if !is_ours => return Err(taken_over(self.space())),
            PutBack::KeepOnly { programs, secrets } => {
                // A late copy must not forget the keys that have been put back since.
                let claim = claim_of(run, KEEP_ONLY);
                if self.keys().earlier_answer(Some(&claim))?.is_some() {
                    return Ok(None);
                }
                if !self.fail_events_of_predecessors(&programs, searched)? {
                    return Ok(Some(Text::default()));
                }
                let mut stopped_at = self.remove_all_but(&PROGRAMS, &programs, |edit, name| {
                    edit.programs().remove_program(name)
                })?;
                if stopped_at.is_none() {
                    stopped_at = self.remove_all_but(&SECRETS, &secrets, |edit, name| {
                        edit.secrets().set_secret(&name, None)
                    })?;
                }
                if stopped_at.is_none() && !self.posts().forget_handled_webhooks(ROWS_PER_STEP)? {
                    stopped_at = Some(Text::default());
                }
                if stopped_at.is_none() {
                    self.programs().put_adoption_back(None)?;
                    let seq = self.header.seq;
                    self.keys().remember_answer(Some(claim), Ok(seq));
                }
                return Ok(stopped_at);
            }
            PutBack::Rows(rows) => {
                let (mut work, mut marks) = (PendingWork::of(self.stored), String::new());
                for row in &rows {
                    self.put_row_back(row)?;
                    marks.push(if work.has(row)? { STILL_PENDING } else { '-' });
                }
                return Ok(Some(marks.into()));
            }
            PutBack::Documents { after, documents, is_last } => {
                return self.replace_documents(after, documents, is_last);
            }
            PutBack::Program(saved) => return Ok(self.put_program_back(saved)?.map(Text::from)),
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

    /// Its bounds and senders never widen, or a program that was stopped would act as soon as the space opens.
    fn put_program_back(&mut self, saved: SavedProgram) -> Result<Option<&'static str>> {
        let SavedProgram { name, code, config, accept_from, bounds: saved, annotation } = saved;
        let present = absent_if_malformed(self.program(&name))?;
        let removed = self.programs().bounds_at_removal(&name)?;
        let bounds = saved.within(present.as_ref().map_or(&removed, |it| &it.program.bounds));
        if bounds.can.as_ref().is_some_and(|can| can.check_code(self.space(), &name, &code.manifest).is_err())
        {
            return Ok(Some("was not restored, since its code needs rights that have been taken away"));
        }
        let admitted = match &present {
            Some(row) => Some(row.program.accept_from.clone()),
            None => absent_if_malformed(self.get(&REMOVED, &name))?,
        };
        let senders = admitted.map_or_else(|| accept_from.clone(), |now| common_senders(&accept_from, &now));
        let remark = (bounds != saved || senders != accept_from).then_some(
            "keeps the narrower rights, `acceptFrom`, lower limit or pause that it was given later",
        );
        self.programs().deploy(vec![Request::Deploy {
            program: name.clone(),
            code: Some(CodeRef::New(code)),
            config: Some(config),
            accept_from: Some(senders),
            annotation: Some(annotation),
            bounds: BoundsChange::to(bounds, Deployer::Admin),
        }])?;
        self.programs().forget_previous(&name)?;
        Ok(remark)
    }

    /// A late copy must not close a space that has been opened since.
    fn once(&mut self, run: u64, what: &str, step: impl FnOnce(&mut Self) -> Result<()>) -> Result<()> {
        let claim = claim_of(run, what);
        if self.keys().earlier_answer(Some(&claim))?.is_none() {
            step(self)?;
            let seq = self.header.seq;
            self.keys().remember_answer(Some(claim), Ok(seq));
        }
        Ok(())
    }

    fn close(&mut self, run: u64) -> Result<()> {
        if self.header.is_stand_in() {
            return Err(refusal(self.space(), "is part of a whole restore that is unfinished"));
        }
        // Each would wait for the other.
        if self.header.is_being_deleted() {
            return Err(being_deleted(self.space()));
        }
        // No inspection reads the keys, and these may fall into a bad block.
        for step in [KEEP_ONLY, OPEN] {
            self.keys().earlier_answer(Some(&claim_of(run, step)))?;
        }
        if self.header.cold.life.restoring.is_none() {
            // The triggers that earlier writes still owe must not be skipped with the restore's.
            self.followed().check_followed_values(true)?;
        }
        *self.header.restoring_mut() = Some(Restoring::PutBack(run));
        self.next_seq();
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

    fn put_row_back(&mut self, StoredRow { table, key, value }: &StoredRow) -> Result<()> {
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
            self.programs().put_adoption_back(absent_if_malformed(ADOPTED.decode(value).map(Some))?)?;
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
        self.commits().commit(commit, &mut None)?.map_err(Problem::Refused)?;
        Ok(stopped_at.map(|id| id.as_str().into()))
    }
}
