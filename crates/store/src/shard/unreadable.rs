//! Spaces that need records of their own which no copy can read.
//!
//! Only the holder learns that the last copy has failed too. It goes on trying, and says so after each
//! try, so a report that is not renewed means that the records have been read.

use std::collections::BTreeMap;

use tidewell_model::{Millis, Name, Text};

const LAPSES_AFTER: Millis = 2_000;
/// Until then the cause may be a read error that passes, after which all goes on in order.
const GIVEN_UP_AFTER: Millis = 30_000;

#[derive(Debug)]
struct Complaint {
    records: Text,
    since: Millis,
    renewed_at: Millis,
}

#[derive(Debug, Default)]
pub struct Unreadable {
    reports: BTreeMap<Name, Complaint>,
}

impl Unreadable {
    pub fn report(&mut self, space: &Name, records: Text, now: Millis) {
        let since = self.reports.get(space).map_or(now, |it| it.since);
        self.reports.insert(space.clone(), Complaint { records, since, renewed_at: now });
    }

    pub fn has_lasted(&self, space: &Name) -> bool {
        self.reports.get(space).is_some_and(|it| it.renewed_at >= it.since + GIVEN_UP_AFTER)
    }

    pub fn tick(&mut self, now: Millis) {
        self.reports.retain(|_, it| now < it.renewed_at + LAPSES_AFTER);
    }

    pub fn records_of(&self, space: &Name) -> Option<Text> {
        self.reports.get(space).map(|it| it.records.clone())
    }

    pub fn spaces(&self) -> impl Iterator<Item = &Name> {
        self.reports.keys()
    }
}
