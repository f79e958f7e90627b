//! The ways in which a copy's state changes without an entry: founding, a snapshot, removal, and a takeover (`takeover.rs`).
//!
//! Each ends with a new record in the engine. The log follows only when that is flushed, so a crash
//! finds either the old log, or a state that is at least as new as the log's start. A snapshot's rows
//! are written or [imported](Import) under a record that calls them partial until the engine has them all.
//!
//! Rows are deleted for three reasons only: a checked chunk of a newer state has arrived, a newer state lives on
//! without the copy, or the group has lost the copy's history (`rollback.rs`). Always, only rows in a range that it claims.

use tidewell_model::cluster::CONTROL_GROUP;
use tidewell_model::storage::HashRange;
use tidewell_model::{Millis, NodeId, mark};

use super::fetch::Goal;
use super::recover::{Recovery, Step};
use super::{Group, Phase};
use crate::command::{Rows, Territory};
use crate::context::{Context, Offspring};
use crate::layout::{Contents, Layout, Position, Record, Standing};
use crate::sources::unpacked;
use crate::window::Window;
use crate::wire::{Chunk, Cursor, Message, Pull};
use crate::{Import, ImportState};

pub(super) struct Install {
    pub source: NodeId,
    /// The chunk that is wanted next.
    pub pull: Pull,
    /// Known from the first chunk on.
    applied: Option<Position>,
    /// What has come of the present table.
    table_bytes: usize,
    /// Some of its rows are.
    pub is_imported: bool,
    /// All of them are, and the copy's own rows stay until the last has come.
    pub keeps_rows: bool,
}

impl Install {
    /// Where either copy is damaged, this one is kept until the other has proved readable throughout.
    pub fn new(source: NodeId, nonce: u64, own: &Record, theirs: &Record) -> Self {
        let rehearsal = own.has_state() && [own.contents, theirs.contents].contains(&Contents::Damaged);
        let pull = Pull { nonce, from: Cursor::default(), rehearsal, window: Window::default() };
        Self { source, pull, applied: None, table_bytes: 0, is_imported: false, keeps_rows: false }
    }
}

pub(super) struct Rewrite {
    pub flush: u64,
    record: Record,
    then: Then,
}

impl Rewrite {
    pub fn goal(&self) -> Option<&Goal> {
        if let Then::Fetch(goal) = &self.then { Some(goal) } else { None }
    }
}

/// How recovery goes on after a rewrite.
pub(super) enum Then {
    Probe,
    Fetch(Goal),
    Finish,
    Sleep,
}

impl<T> Group<T> {
    /// A founder may be one whose disk was emptied, so it recovers like any other copy.
    pub fn found(&mut self, context: &mut Context<T>, layout: Layout) {
        if self.record.layout.generation > 0 || self.log().base() > Position::BIRTH {
            return;
        }
        self.start_recovery(context);
        (self.record.layout, self.record.contents) = (layout, Contents::Partial);
        let record = Record { applied: Position::BIRTH, contents: Contents::Whole, ..self.record.clone() };
        self.rewrite(context, record, Then::Probe);
    }

    /// The generation passes all terms and indexes of the lost copies too.
    pub fn begin_again(&mut self, context: &mut Context<T>, range: HashRange, generation: u64) {
        if self.record.layout.generation >= generation || self.record.has_state() || self.is_rewriting() {
            return;
        }
        tracing::warn!(group = self.id, "this shard was given up, and begins again empty");
        mark!("a shard that was given up begins again");
        self.forfeit_ticket(context);
        self.start_recovery(context);
        self.clear_claim(context);
        let layout = Layout { generation, range, members: vec![(context.me(), Standing::Voter)] };
        (self.record.layout, self.record.contents, self.lost) = (layout.clone(), Contents::Partial, false);
        let applied = Position { term: generation, index: generation };
        let record = Record { layout, applied, splits: Vec::new(), contents: Contents::Whole };
        self.rewrite(context, record, Then::Finish);
    }

    pub(super) fn can_install(&self, theirs: &Record) -> bool {
        theirs.has_state()
            && theirs.applied >= self.record.applied.max(Position::BIRTH)
            && theirs.applied.index >= self.record.applied.index
            && theirs.layout.generation >= self.record.layout.generation
    }

    /// Whether it has taken in some of a snapshot's rows.
    pub(super) fn has_begun_install(&self) -> bool {
        let Phase::Recovering(recovery) = &self.phase else { return false };
        let Step::Installing(_, Install { pull, .. }) = &recovery.step else { return false };
        !pull.rehearsal && pull.from != Cursor::default()
    }

    /// Whether the snapshot's next chunk must wait for the disk. The first need not: it replaces all the rows that
    /// the copy has, which may be what fills the disk. For entries, see `missed.rs`.
    pub(super) fn awaits_room(&self, context: &Context<T>) -> bool {
        let Phase::Recovering(recovery) = &self.phase else { return false };
        let Step::Installing(_, Install { pull, keeps_rows, .. }) = &recovery.step else { return false };
        if *keeps_rows || pull.rehearsal && !self.record.has_state() {
            return false;
        }
        let is_new = self.is_learner(context) && self.record.applied == Position::default();
        let lacks_room = context.is_nearly_full && is_new || self.is_out_of_room(context);
        let yields =
            context.fetches_scarce_rows && self.id != CONTROL_GROUP && self.sound_sources(context) >= 2;
        (lacks_room || yields) && (self.has_begun_install() || context.now < self.drop_at)
    }

    /// Whether a source has a bad file, and has not vouched for its copy. Such rows get the disk's room first, since
    /// a state that was set aside is kept until they are here.
    pub fn is_fetching_scarce_rows(&self, context: &Context<T>) -> bool {
        let Phase::Recovering(recovery) = &self.phase else { return false };
        matches!(recovery.step, Step::Installing(..) | Step::Importing(..))
            && !self.record.has_state()
            && self.record.applied != Position::default()
            && self.sound_sources(context) < 2
            && recovery.answers.iter().any(|(&node, it)| !context.peers.is_readable(node, it.vouch))
    }

    pub(super) fn is_out_of_room(&self, context: &Context<T>) -> bool {
        context.room_to_fetch == 0 && self.id != CONTROL_GROUP
    }

    /// `is_taken` says that another group on this node claims part of the snapshot's range: one that has
    /// yet to hear of a split. It will, and then gives the range up.
    pub fn on_chunk(&mut self, context: &mut Context<T>, mut chunk: Chunk, is_taken: bool) {
        self.mark_dirty(context);
        let Some(Recovery { step: Step::Installing(goal, install), .. }) = self.recovery() else { return };
        let (goal, &mut Install { source, mut is_imported, mut table_bytes, keeps_rows, .. }) =
            (*goal, &mut *install);
        if chunk.pull != install.pull {
            return;
        }
        let is_same_state = *install.applied.get_or_insert(chunk.record.applied) == chunk.record.applied;
        let territory = Territory::of(self.id, chunk.record.layout.range);
        chunk.rows = unpacked(chunk.rows).unwrap_or_default();
        let is_inside = Rows::of(&chunk.rows).is_some_and(|mut rows| {
            rows.is_valid() && rows.all(|row| territory.contains(row.table, row.key))
        });
        if is_taken || !is_same_state || !is_inside || !self.can_install(&chunk.record) {
            mark!("a snapshot's chunk is refused");
            return self.retry_recovery(context);
        }
        context.pace.spend(&context.config, &chunk.record.layout, chunk.rows.len());
        let Pull { nonce, mut rehearsal, from, .. } = chunk.pull;
        if !rehearsal {
            if from == Cursor::default() && self.awaits_split(context, &chunk.record) {
                return;
            }
            if keeps_rows && (self.is_out_of_room(context) || self.has_backlog()) {
                self.has_import_failed = true;
                return self.retry_recovery(context);
            }
            if from == Cursor::default() && !keeps_rows {
                context.engine.imports.forget(self.id);
                self.make_room(context, &chunk.record);
            }
            if from == Cursor::default() && chunk.next.is_some() && self.is_out_of_room(context) {
                // Each further attempt would leave a chunk on the disk, and has nothing to drop.
                self.drop_at = Millis::MAX;
                return;
            }
            context.room_to_fetch = context.room_to_fetch.saturating_sub(chunk.rows.len() as u64);
            if self.is_out_of_room(context) {
                // Rows may take less on the disk than they were counted for in memory.
                context.engine.want_flush();
            }
            let goes_on = chunk.next.as_ref().is_some_and(|next| next.table == from.table);
            table_bytes = if goes_on { table_bytes + chunk.rows.len() } else { 0 };
            if keeps_rows || table_bytes > context.config.import_after_bytes() && self.may_import(context) {
                if !std::mem::replace(&mut is_imported, true) {
                    mark!("a snapshot is imported");
                    context.engine.imports.stage(self.id, Import::Begin(chunk.record.layout.range));
                }
                context.engine.imports.stage(self.id, Import::Rows(chunk.rows));
            } else {
                context.engine.rows(chunk.rows);
            }
            if chunk.next.is_none() {
                if keeps_rows {
                    self.make_room(context, &chunk.record);
                    context.engine.imports.stage(self.id, Import::Cleared);
                }
                return self.on_last_chunk(context, goal, chunk.record, is_imported);
            }
        }
        mark!("a snapshot takes more than one chunk");
        if chunk.next.is_none() && !self.record.has_state() {
            self.proved_source = Some(source);
        }
        rehearsal &= chunk.next.is_some();
        let window = self.recovery().map(|recovery| recovery.on_reply(context)).unwrap_or_default();
        let pull = Pull { nonce, from: chunk.next.unwrap_or_default(), rehearsal, window };
        self.set_step(
            context,
            Step::Installing(
                goal,
                Install {
                    source,
                    pull,
                    applied: Some(chunk.record.applied),
                    table_bytes,
                    is_imported,
                    keeps_rows,
                },
            ),
        );
    }

    /// Writes get round a bad block, and outlast more faults of the disk.
    fn may_import(&self, context: &Context<T>) -> bool {
        self.id != CONTROL_GROUP && !self.has_import_failed && !context.peers.has_own_bad_file()
    }

    /// Whether a snapshot may be taken in beside the copy's present rows.
    pub(super) fn may_keep_rows(&self, context: &Context<T>) -> bool {
        self.may_import(context) && !context.is_nearly_full && !self.is_out_of_room(context)
    }

    fn on_last_chunk(&mut self, context: &mut Context<T>, goal: Goal, theirs: Record, is_imported: bool) {
        mark!("a snapshot's last chunk has come");
        self.proved_source = None;
        self.end_install(context);
        let record = Record { contents: Contents::Whole, ..theirs };
        if !is_imported {
            self.has_import_failed = false;
            return self.rewrite(context, record, Then::Fetch(goal));
        }
        context.engine.imports.stage(self.id, Import::End);
        context.engine.want_flush();
        self.set_step(context, Step::Importing(goal, record));
    }

    pub(super) fn advance_import(&mut self, context: &mut Context<T>) {
        let Phase::Recovering(recovery) = &self.phase else { return };
        match (&recovery.step, context.engine.imports.state(self.id)) {
            (Step::Importing(goal, record), Some(ImportState::Done)) => {
                self.rewrite(context, record.clone(), Then::Fetch(*goal))
            }
            (
                Step::Importing(..) | Step::Installing(_, Install { is_imported: true, .. }),
                None | Some(ImportState::Failed),
            ) => {
                mark!("an import fails");
                self.has_import_failed = true;
                self.retry_recovery(context);
            }
            _ => {}
        }
    }

    /// Whether the engine has yet to store what it was given.
    pub(super) fn awaits_engine(&self, context: &Context<T>) -> bool {
        context.strain.is_full || context.engine.imports.state(self.id) == Some(ImportState::Busy)
    }

    /// Whether a split must be applied before the old state is dropped: the child may need this copy's rows.
    fn awaits_split(&mut self, context: &mut Context<T>, theirs: &Record) -> bool {
        for split in &theirs.splits {
            self.learn_commit(context, split.at);
        }
        if self.has_backlog() {
            mark!("a snapshot waits for a split to be applied");
        }
        self.has_backlog()
    }

    /// Drops the old state.
    fn make_room(&mut self, context: &mut Context<T>, theirs: &Record) {
        tracing::info!(group = self.id, index = theirs.applied.index, "installing a snapshot");
        mark!("a copy drops its rows for a snapshot");
        self.note_missed_splits(context, theirs);
        self.clear_claim(context);
        context.engine.clear(Territory::of(self.id, theirs.layout.range));
        (self.record.layout, self.record.contents) = (theirs.layout.clone(), Contents::Partial);
        context.engine.record_beside_import(self.id, &self.record);
        self.drop_at = context.now + context.config.quiet_ms;
        if context.is_nearly_full || self.is_out_of_room(context) {
            // The old rows give their disk back only after a flush.
            context.engine.want_flush();
        }
    }

    fn note_missed_splits(&self, context: &mut Context<T>, newer: &Record) {
        let missed = newer.splits.iter().filter(|split| !self.lost && split.at > self.record.applied);
        context.offspring.extend(missed.map(|split| (split.child, Offspring::Missed)));
    }

    fn clear_claim(&mut self, context: &mut Context<T>) {
        if let Some(range) = self.claim() {
            context.engine.clear(Territory::of(self.id, range));
        }
        self.record.contents = Contents::Absent;
        context.reshaped = true;
    }

    /// Frees the source's view, if a snapshot is being pulled.
    pub(super) fn end_install(&mut self, context: &mut Context<T>) {
        if let Some(&mut Recovery { step: Step::Installing(_, Install { source, .. }), nonce, .. }) =
            self.recovery()
        {
            self.send(context, source, Message::PullEnded { nonce });
        }
    }

    pub(super) fn on_pull_ended(&mut self, context: &mut Context<T>, nonce: u64) {
        if self.recovery().is_some_and(|it| it.nonce == nonce && matches!(it.step, Step::Installing(..))) {
            mark!("a source gives up on a snapshot");
            self.retry_recovery(context);
        }
    }

    /// Deletes the copy, and keeps the proof for others that are as far behind.
    pub(super) fn remove(&mut self, context: &mut Context<T>, proof: Record) {
        let tombstone = Record { layout: proof.layout, splits: proof.splits, ..Record::BLANK };
        if self.record == tombstone && self.log().last() == Position::default() {
            self.phase = Phase::Dormant;
            return;
        }
        tracing::info!(group = self.id, generation = tombstone.layout.generation, "removing this copy");
        mark!("a copy is removed");
        self.forfeit_ticket(context);
        self.note_missed_splits(context, &tombstone);
        self.clear_claim(context);
        self.rewrite(context, tombstone, Then::Sleep);
    }

    pub(super) fn rewrite(&mut self, context: &mut Context<T>, record: Record, then: Then) {
        context.engine.record(self.id, &record);
        let flush = context.engine.want_flush();
        self.set_step(context, Step::Rewriting(Rewrite { flush, record, then }));
    }

    /// Whether the engine's record is ahead of the one in memory.
    pub fn is_rewriting(&self) -> bool {
        matches!(&self.phase, Phase::Recovering(recovery) if matches!(recovery.step, Step::Rewriting(_)))
    }

    /// The record that the present rows go on under. Only a takeover's rewrite keeps them.
    pub(super) fn record_of_kept_rows(&mut self) -> Option<&mut Record> {
        if let Phase::Recovering(recovery) = &mut self.phase
            && let Step::Rewriting(Rewrite { record, then, .. }) = &mut recovery.step
        {
            return matches!(then, Then::Finish).then_some(record);
        }
        Some(&mut self.record)
    }

    pub(super) fn finish_rewrite(&mut self, context: &mut Context<T>) {
        let step = self.recovery().map(|recovery| std::mem::replace(&mut recovery.step, Step::Finishing));
        let Some(Step::Rewriting(Rewrite { record, then, .. })) = step else { return };
        self.record = record;
        self.follow_record(context);
        match then {
            Then::Probe => self.start_recovery(context),
            Then::Fetch(goal) => self.fetch_after_snapshot(context, goal),
            Then::Finish => {}
            Then::Sleep => {
                (self.phase, self.lost) = (Phase::Dormant, true);
                self.restart_log(context);
                context.tickets.forget(self.id);
            }
        }
    }
}
