//! What a wave adds to its space. That takes a read of each row that it replaces, so it is measured only near the limits.

use tidewell_model::wave::{DerivedUpdate, GraphNode, Input, Verdict, Wave, growth_of_value, value_bytes};
use tidewell_model::{DocId, Json, Millis, limits, mark};

use super::{BOOKKEEPING_BYTES, Growth, Lack};
use crate::format::encoded_size;
use crate::format::rows::GRAPH;
use crate::part;
use crate::problem::{Problem, Result};
use crate::rules::Edit;
use crate::rules::direct::triggers::Firings;

/// A wave that adds less never waits for a count.
const NOTABLE_BYTES: i64 = 64 << 10;
/// Once runs have freed more than they can add, no further row is read to find out how much.
const MOST_FREED: i64 = (limits::RUN_OUTPUT_BYTES + limits::TRIGGER_BYTES) as i64;
const REOPEN_EVERY: Millis = 1_000;

impl Edit<'_, part::Quota> {
    /// The verdict on a wave that lacks room. One that is to wait gets an error, and its holder sends it again.
    pub(in crate::rules) fn room_for_wave(
        &mut self,
        wave: &Wave,
        firings: &Firings,
    ) -> Result<Option<Verdict>> {
        self.waive();
        if wave.handled.iter().any(|run| run.lacked_room) && !self.is_full()? {
            let waits = Verdict::LacksDisk { for_derived: false };
            return Ok(Some(if self.setting.lacks_disk { waits } else { Verdict::HasRoom }));
        }
        if let Some(verdict) = self.share_for_wave(wave, firings)? {
            return Ok(Some(verdict));
        }
        let outruns_its_count = self.outruns_its_count()?;
        if !outruns_its_count && !self.is_short_of_room()? {
            return Ok(None);
        }
        let (mut by_runs, derived) = (0, self.growth_of_derived(&wave.derived));
        if wave.has_runs_that_add() {
            let (added, events) = self.growth_of_runs(wave, |_| true)?;
            if self.setting.ration.whole == 0 && added > BOOKKEEPING_BYTES as i64 {
                // It would wait in flight, and the space's reads behind it.
                return Ok(Some(Verdict::LacksDisk { for_derived: false }));
            }
            by_runs = added - events + firings.weight as i64;
            match self.lack(Growth::Runs(by_runs))? {
                Some(Lack::Size | Lack::Share) => return Ok(Some(Verdict::Full)),
                Some(Lack::Disk) => return Ok(Some(Verdict::LacksDisk { for_derived: false })),
                None => {}
            }
        }
        if let Some(lack) = self.lack(Growth::Derived(derived))? {
            mark!("derived values or indexes find no room");
            self.pace_reopening()?;
            self.gathered.overdraft_mut().has_stopped_derived = true;
            return Ok(Some(match lack {
                Lack::Disk => Verdict::LacksDisk { for_derived: true },
                _ => Verdict::ValueTooLarge { at: 0 },
            }));
        }
        if outruns_its_count && by_runs + derived > NOTABLE_BYTES {
            return Err(Problem::overloaded("the space's size is being counted"));
        }
        Ok(None)
    }

    /// Comes before each refusal after which the holder opens the space afresh.
    pub(super) fn pace_reopening(&mut self) -> Result<()> {
        let now = self.setting.now.mono;
        if now < self.gathered.quota.overdraft.reopens_from {
            return Err(Problem::overloaded("the space's derived values have just been stopped"));
        }
        self.gathered.overdraft_mut().reopens_from = now + REOPEN_EVERY;
        Ok(())
    }

    /// What cannot be read counts as large, so that it can be replaced.
    fn stored_bytes(&self, id: &DocId) -> Option<usize> {
        let found = self.stored.value_or_row(id);
        found.map_or(Some(limits::DOC_BYTES), |row| row.map(|row| value_bytes(&row.value)))
    }

    /// Of those whose place in the wave `counts`: what they add, and the size of the events that go.
    pub(super) fn growth_of_runs(&self, wave: &Wave, counts: impl Fn(usize) -> bool) -> Result<(i64, i64)> {
        let (mut bytes, mut events) = (0, 0);
        for write in wave.writes.iter().filter(|write| counts(write.last_run())) {
            let row = |value: Option<usize>| value.map_or(0, |value| (write.id.len() + value) as i64);
            let old = (bytes > -MOST_FREED).then(|| self.stored_bytes(&write.id)).flatten();
            bytes += row(write.value.as_ref().map(Json::byte_len)) - row(old);
        }
        for (_, run) in wave.handled.iter().enumerate().filter(|(at, _)| counts(*at)) {
            bytes += (encoded_size(&run.effects) + value_bytes(&run.outcome)) as i64;
            if run.outcome.is_ok() {
                events += self.stored_event(run.seq)?.map_or(0, |event| encoded_size(&event)) as i64;
            }
        }
        Ok((bytes, events))
    }

    /// Nothing that a holder still sends once it has been stopped may count: see its `no_room`.
    pub(super) fn growth_of_derived(&self, updates: &[DerivedUpdate]) -> i64 {
        let inputs = |node: &GraphNode| node.inputs.iter().map(Input::text_bytes).sum();
        let growth = |update: &DerivedUpdate| match update {
            DerivedUpdate::Set { id, value, node, .. } if !id.is_index() => {
                let of_value = |new| growth_of_value(self.stored_bytes(id).unwrap_or(0), value_bytes(new));
                let of_node = |new| match self.stored.get(&GRAPH, id) {
                    Ok(old) => growth_of_value(old.map_or(0, |old| inputs(&old.node)), inputs(new)),
                    Err(_) => 0,
                };
                value.as_ref().map_or(0, of_value) + node.as_ref().map_or(0, of_node)
            }
            DerivedUpdate::Row { id, value } if !id.is_note_of_index() => {
                match (self.stored_bytes(id), value) {
                    (None, Some(new)) => (id.len() + new.byte_len()) as i64,
                    (Some(old), None) => -((id.len() + old) as i64),
                    _ => 0,
                }
            }
            _ => 0,
        };
        updates.iter().map(growth).sum()
    }
}
