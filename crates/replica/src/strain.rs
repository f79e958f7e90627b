//! How this node's engine copes with its writes. One that only makes them wait is slow, and has not failed.

use tidewell_model::Millis;

use crate::{Config, Engine};

/// A log that takes more than so many times [`Config::pending_bytes`] a second is written in bulk.
const BULK_RATE: usize = 3;

#[derive(Default)]
pub(crate) struct Strain {
    /// See [`Engine::is_full`] and [`Engine::is_brimming`].
    pub is_full: bool,
    pub is_brimming: bool,
    /// See [`Engine::fitting_bytes`].
    pub fitting_bytes: Option<usize>,
    full_at: Option<Millis>,
    progress: u64,
    /// When it last had room, or got on with its work.
    moved_at: Millis,
    /// When leaders could last take new work.
    open_at: Millis,
    /// When a log at just that rate would have taken all batches so far, in microseconds.
    logged_at: u64,
    bulk_at: Option<Millis>,
}

impl Strain {
    /// Says whether other writes may go ahead than before.
    pub fn observe(&mut self, engine: &impl Engine, now: Millis) -> bool {
        let (before, progress) = ((self.is_full, self.is_brimming), engine.progress());
        (self.is_full, self.is_brimming) = (engine.is_full(), engine.is_brimming());
        self.fitting_bytes = engine.fitting_bytes();
        if std::mem::replace(&mut self.progress, progress) != progress || !(before.0 && self.is_full) {
            self.moved_at = now;
        }
        if !engine.is_behind() || self.open_at == 0 {
            self.open_at = now;
        }
        if self.is_full {
            self.full_at = Some(now);
        }
        before != (self.is_full, self.is_brimming)
    }

    pub fn note_log_batch(&mut self, config: &Config, bytes: usize, now: Millis) {
        let (now_us, second) = (now * 1_000, 1_000_000);
        let cost = bytes as u64 * second / (BULK_RATE * config.pending_bytes) as u64;
        self.logged_at = (self.logged_at.max(now_us) + cost).min(now_us + second);
        if self.logged_at == now_us + second {
            self.bulk_at = Some(now);
        }
    }

    /// Whether the log was written in bulk, or the engine was full.
    pub fn was_busy_within(&self, span: Millis, now: Millis) -> bool {
        self.bulk_at.max(self.full_at).is_some_and(|at| now < at + span)
    }

    pub fn was_full_within(&self, span: Millis, now: Millis) -> bool {
        self.full_at.is_some_and(|at| now < at + span)
    }

    /// Says whether it did, which it does not while it is full.
    pub fn forget(&mut self) -> bool {
        self.full_at.take_if(|_| !self.is_full);
        !self.is_full
    }

    pub fn is_behind_for(&self, span: Millis, now: Millis) -> bool {
        self.open_at > 0 && now > self.open_at + span
    }

    /// Whether it has been full for so long, and has worked off nothing meanwhile.
    pub fn is_stuck_for(&self, span: Millis, now: Millis) -> bool {
        self.is_full && now > self.moved_at + span
    }
}
