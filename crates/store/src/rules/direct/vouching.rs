//! A full wave may leave a followed value right, and those that it reads marked stale.
//!
//! The next holder cannot tell that from a value that is behind them, and marks it too. Such a mark owes nothing to earlier
//! writes. So a full wave vouches for the values that it leaves right. If it was its holder's last, their next marks are
//! muted as of its state. The change rows still hold all writes since, so no notes are needed before a handover.

use tidewell_model::wave::{ALL_STALE, DerivedUpdate, Wave};
use tidewell_model::{DocId, Seq, mark};

use crate::format::rows::VOUCHED;
use crate::format::{Span, decode, number_in};
use crate::problem::Result;
use crate::rules::Edit;

/// Stretches of ids, and the seq at which their values were right.
type Vouched = (Seq, Vec<(DocId, DocId)>);

fn holds(stretches: &[(DocId, DocId)], id: &DocId) -> bool {
    stretches.get(stretches.partition_point(|(_, last)| last < id)).is_some_and(|(first, _)| first <= id)
}

impl Edit<'_> {
    /// Comes after the wave's marks, and before its writes are noted and its changes taken off the record.
    pub(super) fn renew_vouching(&mut self, wave: &Wave, seq: Seq) -> Result<()> {
        let last = std::mem::take(&mut self.header.vouched_at);
        let changes = if wave.is_first && last != 0 { self.firing_changes()? } else { None };
        let void = (last != 0 && changes.is_none()).then_some(last);
        void.inspect(|key| self.delete(&VOUCHED, key));
        if self.header.has_inherited || changes.is_some() {
            let inherited = self.vouched_but(void)?;
            self.mute_new_marks(wave, seq, &inherited)?;
            // A new holder marks all the followed values that it doubts, as soon as it has room.
            self.header.has_inherited = wave.stale_count == ALL_STALE && !wave.followed_are_current;
            if !self.header.has_inherited {
                inherited.iter().for_each(|(key, _)| self.delete(&VOUCHED, key));
            }
        }
        for (change, keys) in changes.into_iter().flatten() {
            // It may have overtaken a wave that had not seen it.
            self.note(keys.into_iter(), change.max(last + 1));
        }
        if !wave.vouched.is_empty() {
            self.header.vouched_at = if wave.writes.is_empty() { wave.seen } else { seq };
            self.put(&VOUCHED, &self.header.vouched_at.clone(), &wave.vouched);
        }
        Ok(())
    }

    /// Oldest first. A row that cannot be read vouches for nothing.
    fn vouched_but(&self, void: Option<Seq>) -> Result<Vec<Vouched>> {
        let mut rows = Vec::new();
        self.stored.scan(&VOUCHED, &Span::all(), |key, row| {
            let key = number_in(key).filter(|key| Some(*key) != void);
            rows.extend(key.map(|key| (key, decode(row).unwrap_or_default())));
            Ok(true)
        })?;
        Ok(rows)
    }

    fn mute_new_marks(&mut self, wave: &Wave, seq: Seq, inherited: &[Vouched]) -> Result<()> {
        for update in &wave.derived {
            if let DerivedUpdate::Mark { id, .. } | DerivedUpdate::Set { id, value: None, .. } = update
                && let Some(&(since, _)) = inherited.iter().rfind(|(_, stretches)| holds(stretches, id))
                && self.is_followed(id)?
            {
                mark!("a new holder marks a value that the last one vouched for");
                self.mute_mark(id, since, |row| row.stale_since == Some(seq) && !row.is_muted)?;
            }
        }
        Ok(())
    }
}
