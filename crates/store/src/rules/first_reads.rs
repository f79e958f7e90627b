//! Makes the reads that a rule would, for a call that may have to wait for the disk. It changes nothing.

use tidewell_model::{Name, Text};

use super::{Cache, KeyClaim};
use crate::format::rows::{KEYS, MARKS, OUTBOX_ENDS};
use crate::format::{Header, Reader};
use crate::known_keys::KnownKeys;

pub struct FirstReads<'a> {
    pub stored: Reader<'a>,
    pub header: &'a Header,
    pub cache: &'a Cache,
    pub known_keys: &'a KnownKeys,
}

impl FirstReads<'_> {
    pub fn program(&self, name: &Name) {
        if self.cache.program(name).is_none() {
            self.stored.program(name).ok();
        }
    }

    pub fn key(&self, user: &Text, key: &Text) {
        let mut periods =
            self.cache.periods.whole().unwrap_or_else(|| self.stored.periods().unwrap_or_default());
        let claim = KeyClaim::with_fingerprint(user, key, 0);
        self.known_keys.rule_out(
            (self.stored.space, self.header),
            (&claim.digest, claim.made_at),
            &mut periods,
        );
        periods.into_iter().for_each(|period| _ = self.stored.get(&KEYS.of(period), &claim.digest));
    }

    pub fn mark_of(&self, source: &Name) {
        if !self.cache.marks.knows(source) {
            self.stored.get(&MARKS, source).ok();
        }
    }

    pub fn counter_for(&self, target: &Name) {
        if !self.cache.outbox_ends.knows(target) {
            self.stored.get(&OUTBOX_ENDS, target).ok();
        }
    }
}
