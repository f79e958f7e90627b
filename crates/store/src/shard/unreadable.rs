//! Spaces that need records of their own which no copy can read.
//!
//! Only the holder learns that the last copy has failed too. It goes on trying, and says so after each
//! try, so a report that is not renewed means that the records have been read.

use std::collections::BTreeMap;

use tidewell_model::{Millis, Name, Text};

const LAPSES_AFTER: Millis = 2_000;

#[derive(Debug, Default)]
pub struct Unreadable {
    reports: BTreeMap<Name, (Text, Millis)>,
}

impl Unreadable {
    pub fn report(&mut self, space: &Name, records: Text, now: Millis) {
        self.reports.insert(space.clone(), (records, now + LAPSES_AFTER));
    }

    pub fn tick(&mut self, now: Millis) {
        self.reports.retain(|_, (_, lapses_at)| now < *lapses_at);
    }

    pub fn records_of(&self, space: &Name) -> Option<Text> {
        self.reports.get(space).map(|(records, _)| records.clone())
    }

    pub fn spaces(&self) -> impl Iterator<Item = &Name> {
        self.reports.keys()
    }
}
