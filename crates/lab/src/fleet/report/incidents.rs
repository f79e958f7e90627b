//! What faults cost.
//!
//! Faults from outside are announced nowhere, so incidents are found from their signs: a note in a
//! logbook, events that missed or waited long, nodes that went down, and shards that lacked a copy.
//! Signs that follow each other closely are one incident.

use std::fmt::{self, Formatter};

use super::{Logbooks, list};
use crate::bench::{Second, Stage, row};
use crate::fleet::UnixMs;
use crate::fleet::layout::machine_name;
use crate::fleet::logbook::Note;
use crate::fleet::share::Terms;
use crate::fleet::status::Status;

const LONG_WAIT_MS: f64 = 1_000.0;
/// Clients feel a fault some seconds before the cluster's status shows it.
const CALM_MS: u64 = 8_000;

#[derive(Debug, Default, PartialEq)]
pub struct Incident {
    pub from: UnixMs,
    pub to: UnixMs,
    pub causes: Vec<String>,
    pub missed: u64,
    /// Of any event, from when it was due: the time until the last space served again.
    pub longest_wait_ms: f64,
    /// The most shards that lacked a copy at once.
    pub under_replicated: u64,
    /// When the last of them had three again, if that was seen.
    pub restored: Option<UnixMs>,
}

impl Incident {
    fn caused(from: UnixMs, to: UnixMs, cause: String) -> Self {
        Self { from, to, causes: vec![cause], ..Self::default() }
    }

    fn absorb(&mut self, later: Self) {
        self.to = self.to.max(later.to);
        self.causes.extend(later.causes);
        self.missed += later.missed;
        self.longest_wait_ms = self.longest_wait_ms.max(later.longest_wait_ms);
        if later.under_replicated > 0 {
            self.under_replicated = self.under_replicated.max(later.under_replicated);
            self.restored = later.restored;
        }
    }
}

pub fn find(
    terms: &Terms,
    stages: &[Stage],
    logbooks: &Logbooks,
    statuses: &[(UnixMs, Status)],
) -> Vec<Incident> {
    let mut signs: Vec<_> = stages.iter().flat_map(|stage| &stage.timeline).filter_map(felt).collect();
    let during = terms.start..=terms.schedule.end(terms.start);
    for (machine, notes) in logbooks {
        let notes = notes.iter().filter(|(time, _)| during.contains(time));
        signs.extend(notes.filter_map(|(time, note)| noted(*machine, *time, note)));
    }
    signs.extend(seen(statuses).into_iter().filter(|sign| sign.to >= terms.start));
    signs.sort_by_key(|sign| sign.from);

    let mut incidents: Vec<Incident> = Vec::new();
    for sign in signs {
        match incidents.last_mut() {
            Some(last) if sign.from <= last.to + CALM_MS => last.absorb(sign),
            _ => incidents.push(sign),
        }
    }
    incidents
}

fn felt(second: &Second) -> Option<Incident> {
    let (longest_wait_ms, missed) = (second.max_ms.unwrap_or(0.0), second.missed);
    // The event ended at some time in this second, so it was due no earlier than this.
    let from = second.unix_ms.saturating_sub(1_000 + longest_wait_ms as u64);
    let sign = Incident { from, to: second.unix_ms, missed, longest_wait_ms, ..Incident::default() };
    (missed > 0 || longest_wait_ms >= LONG_WAIT_MS).then_some(sign)
}

fn noted(machine: usize, time: UnixMs, note: &Note) -> Option<Incident> {
    let machine = machine_name(machine);
    let (from, cause) = match note {
        Note::Started { .. } => (time, format!("{machine} started")),
        Note::Stalled { ms } => (time.saturating_sub(*ms), format!("{machine} stood still")),
        Note::Killed { node } => (time, format!("{node} killed")),
        Note::Paused { node } => (time, format!("{node} paused")),
        Note::Used(_) | Note::Ended { .. } => return None,
    };
    Some(Incident::caused(from, time, cause))
}

fn seen(statuses: &[(UnixMs, Status)]) -> Vec<Incident> {
    let mut signs = Vec::new();
    for (index, (time, status)) in statuses.iter().enumerate() {
        let before = &statuses[index.saturating_sub(1)].1;
        let newly_down = status.down.iter().filter(|machine| !before.down.contains(machine));
        signs.extend(newly_down.map(|machine| Incident::caused(*time, *time, format!("{machine} down"))));
        if status.under_replicated > 0 {
            let next = statuses.get(index + 1);
            signs.push(Incident {
                from: *time,
                to: next.map_or(*time, |(time, _)| *time),
                under_replicated: status.under_replicated,
                restored: next.filter(|(_, next)| next.under_replicated == 0).map(|(time, _)| *time),
                ..Incident::default()
            });
        }
    }
    signs
}

impl fmt::Display for Incident {
    fn fmt(&self, f: &mut Formatter<'_>) -> fmt::Result {
        row(f, "signs", list(self.causes.iter()).as_deref().unwrap_or("none but what follows"))?;
        let wait = self.longest_wait_ms.max(LONG_WAIT_MS) / 1e3;
        row(f, "served again", format_args!("within {wait:.1} s, {} events missed", self.missed))?;
        let (name, shards) = ("three copies", self.under_replicated);
        match self.restored.map(|time| (time - self.from) as f64 / 1e3) {
            Some(seconds) => {
                row(f, name, format_args!("after {seconds:.0} s; up to {shards} shards lacked one"))
            }
            None if shards > 0 => {
                row(f, name, format_args!("NOT RESTORED; up to {shards} shards lacked one"))
            }
            None => Ok(()),
        }
    }
}

#[cfg(test)]
mod tests {
    use std::time::Duration;

    use super::*;
    use crate::fleet::share::Schedule;

    #[test]
    fn close_signs_are_one_incident_that_lasts_until_the_copies_are_back() {
        let schedule = Schedule { rates: vec![1], duration: Duration::from_secs(100), ..Schedule::default() };
        let terms = Terms { schedule, ..Terms::default() };
        let second = |unix_ms, ms| Second { unix_ms, max_ms: Some(ms), ..Second::default() };
        let timeline = vec![second(5_000, 40.0), second(14_000, 3_000.0)];
        let status =
            |under_replicated| Status { under_replicated, down: vec!["m4".into()], ..Status::default() };
        let statuses =
            [(0, Status::default()), (18_000, status(6)), (30_000, status(2)), (45_000, status(0))];
        let logbooks = [(1, vec![(80_000, Note::Paused { node: "a".into() })])].into();

        let incidents = find(&terms, &[Stage { timeline, ..Stage::default() }], &logbooks, &statuses);
        let loss = Incident {
            longest_wait_ms: 3_000.0,
            under_replicated: 6,
            restored: Some(45_000),
            ..Incident::caused(10_000, 45_000, "m4 down".into())
        };
        assert_eq!(incidents, [loss, Incident::caused(80_000, 80_000, "a paused".into())]);
    }
}
