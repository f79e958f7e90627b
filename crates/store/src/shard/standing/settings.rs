//! The cluster's settings, as far as this shard has heard of them.
//!
//! A lane logs them before anything that rests on them. So the next leader goes on with them even if its own map is behind.

use std::sync::Arc;

use tidewell_model::release::Rollouts;
use tidewell_model::request::{Refusal, Response};
use tidewell_model::settings::Settings;
use tidewell_model::storage::{ReadError, Scan, Table, View};
use tidewell_model::version::SIXTH;
use tidewell_model::{Millis, Name, SpaceHash};

use super::beginnings;
use crate::context::Asker;
use crate::format::{Row, decode, decode_start, encode_at};
use crate::shard::Shard;
use crate::shard::chores::RETRY_AFTER;
use crate::{Action, Context};

/// For so long an event waits for its space to leave a lost release, before it fails.
const GOING_BACK_TAKES: Millis = 60_000;

impl Row for Settings {}

/// Each lane has a row of its own, behind those of the beginnings.
fn key(first: SpaceHash, lane: u16) -> Vec<u8> {
    [&beginnings::key(first, u16::MAX)[..], &lane.to_be_bytes()].concat()
}

/// The latest of the lanes'.
pub(crate) fn saved(view: &dyn View, first: SpaceHash) -> Result<Arc<Settings>, ReadError> {
    latest(view, first, decode::<Settings>, |it| it.revision).map(Arc::new)
}

/// Its revision, which a row begins with.
pub(crate) fn saved_revision(view: &dyn View, first: SpaceHash) -> Result<u64, ReadError> {
    latest(view, first, |row| Some(decode_start(row)?.0), |&it| it)
}

fn latest<T: Default>(
    view: &dyn View,
    first: SpaceHash,
    decode: impl Fn(&[u8]) -> Option<T>,
    revision: impl Fn(&T) -> u64,
) -> Result<T, ReadError> {
    let (start, end, mut latest) = (&key(first, 0), &key(first, u16::MAX), Some(T::default()));
    view.scan(Scan { table: Table::Data, start, end: Some(end), reverse: false }, &mut |_, row| {
        let both = latest.take().zip(decode(row));
        latest = both.map(|(latest, row)| std::cmp::max_by_key(latest, row, &revision));
        true
    })?;
    latest.ok_or_else(|| ReadError("the row with a shard's settings is malformed".into()))
}

impl Shard {
    /// Unless it has later ones, or has yet to hear of the version that they came with.
    pub fn take_settings(&mut self, context: &mut Context<'_>, settings: &Arc<Settings>) {
        if settings.revision <= self.settings.revision || self.version < SIXTH {
            return;
        }
        self.close_edits(context);
        self.settings = settings.clone();
        for &first in self.standing.split_points.iter().chain([&self.range.first]) {
            self.save_settings(context, first);
        }
        self.on_new_settings();
        self.copy_settings_if_due(context);
    }

    /// Also as the shard opens. Each concern decodes its topic here.
    pub(in crate::shard) fn on_new_settings(&mut self) {
        self.recorder.take_settings(&self.settings);
        self.note_rollouts(&self.settings.clone());
    }

    /// Into the library, once they name no release that it has lost.
    pub(in crate::shard) fn copy_settings_if_due(&mut self, context: &mut Context<'_>) {
        let (now, settings) = (context.now.mono, self.settings.clone());
        if self.rollout.copy_at.is_none_or(|at| at > now) {
            return;
        }
        let outcome = self.chore(context, &Name::library(), |edit| {
            match edit.programs().without_lost_releases(&settings)? {
                None => edit.programs().copy_settings(&settings).map(|()| None),
                proposal => Ok(proposal),
            }
        });
        self.rollout.copy_at = (outcome != Some(None)).then_some(now + RETRY_AFTER);
        if let Some(proposal) = outcome.flatten() {
            let lost = &self.rollout.rollouts.codes() - &Rollouts::of(&proposal).codes();
            tracing::error!(
                ?lost,
                "releases in force have lost their code, so the ones before take their place"
            );
            self.rollout.lost_code.extend(lost.into_iter().map(|code| (code, now + GOING_BACK_TAKES)));
            context.out.held.push(Action::Propose(proposal.into()));
        }
    }

    /// Answers once they, or later ones, have committed.
    pub(in crate::shard) fn settle(
        &mut self,
        context: &mut Context<'_>,
        asker: Asker,
        asked: SpaceHash,
        settings: &Arc<Settings>,
    ) {
        self.take_settings(context, settings);
        if self.recorder.lacks_a_mark() {
            self.close_edits(context);
            // An annex needs a write to go with.
            self.save_settings(context, self.range.first);
            self.recorder.mark(context.txn);
        }
        let answer = match self.settings.revision >= settings.revision {
            true => Ok(Response::Settled(self.end_of_visit(asked))),
            false => Err(Refusal::Unsure),
        };
        context.out.held.push(asker.reply(answer));
    }

    /// For the shard that begins at `first`, or will once it has split off.
    pub(in crate::shard) fn save_settings(&self, context: &mut Context<'_>, first: SpaceHash) {
        if self.settings.revision > 0 {
            let mut row = Vec::new();
            encode_at(self.version, &mut row, &self.settings);
            context.txn.put(Table::Data, &key(first, self.config.lane.index as u16), &row);
        }
    }
}
