//! The rows that a call will most likely need, and that its leader does not hold in memory.
//!
//! They are read and thrown away, so that the engine fetches them from its disk while the call waits. A wrong guess costs only time.

use tidewell_model::Name;
use tidewell_model::outbox::{Effect, Parcel};
use tidewell_model::request::{Commit, Request};
use tidewell_model::storage::View;

use super::residents::Resident;
use crate::Shard;
use crate::format::{Reader, SpacePrefix};
use crate::rules::{Cache, FirstReads};

impl Shard {
    /// It goes on after an error, which only `view` learns of.
    pub fn try_first_reads(&self, view: &dyn View, space: &Name, request: &Request) {
        match request {
            Request::Post { program, user, key, .. } => self.first_reads_in(view, space, |reads| {
                reads.program(program);
                key.iter().for_each(|key| reads.key(user, key));
            }),
            Request::PostAll(batch) => self.first_reads_in(view, space, |reads| {
                let keys = batch.events.iter().map(|event| &event.key).chain([&batch.key]);
                keys.flatten().for_each(|key| reads.key(&batch.user, key));
            }),
            Request::Commit(Commit { user, key, .. }) => {
                self.first_reads_in(view, space, |reads| key.iter().for_each(|key| reads.key(user, key)))
            }
            Request::Wave(wave) => self.first_reads_in(view, space, |reads| {
                for effect in wave.handled.iter().flat_map(|run| &run.effects) {
                    if let Effect::Send { target, delay_ms: 0, .. } = effect {
                        reads.counter_for(target);
                    }
                }
            }),
            Request::Deliver(deliveries) => {
                let is_here = |target: &Name| {
                    self.range.contains(target.space_hash()) && self.config.lane.has(target.space_hash())
                };
                for delivery in deliveries.iter().filter(|it| is_here(&it.target)) {
                    self.first_reads_in(view, &delivery.target, |reads| {
                        reads.mark_of(&delivery.source);
                        if let Some(Parcel::Letter { letter, .. } | Parcel::LetterOfTenant { letter, .. }) =
                            delivery.rows.first().map(|row| &row.parcel)
                        {
                            reads.program(&letter.program);
                        }
                    });
                }
            }
            _ => {}
        }
    }

    fn first_reads_in(&self, view: &dyn View, space: &Name, read: impl FnOnce(&FirstReads<'_>)) {
        let known_keys = &self.spaces.known_keys;
        if let Some(Resident { prefix, header, cache, .. }) = self.spaces.residents.get(space) {
            return read(&FirstReads { stored: Reader { view, space, prefix }, header, cache, known_keys });
        }
        let stored = Reader { view, space, prefix: &SpacePrefix::of(space) };
        if let Ok(header) = &stored.header() {
            read(&FirstReads { stored, header, cache: &Cache::default(), known_keys });
        }
    }
}
