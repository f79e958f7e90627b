//! What clients ask of the programs' query, and what it must answer. `program.ts` is the other side.

use serde::{Deserialize, Serialize};
use tidewell_model::Text;

use super::script::{Cell, EDITIONS, Range, Step, cold_cell, mix, room_of};
use super::state::State;

/// The query's name.
pub const QUERY: &str = "probe";
/// How many keys a cell can have in the index of [`Marks`].
pub const MARKS: u32 = 4;

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Question {
    pub program: Text,
    pub user: Text,
    /// The arguments. They name neither the user nor the call, so that calls can be equal.
    pub probes: Vec<Probe>,
}

/// All that a query learns goes into a digest, which decides what it does next.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
#[serde(rename_all = "camelCase")]
pub enum Probe {
    /// One of the steps that read.
    Read(Step),
    /// The cold cell that the digest points to.
    Chase,
    Entries(Entries),
    Marks(Marks),
    /// Of the index's entries with this parity.
    Count(u32),
    Sum(u32),
    /// The program's derived value `release`, which must agree with the query's own code and config.
    Release,
    /// Reads `ctx.user` if the digest is odd.
    MaybeUser,
    /// Ends so if the digest is a multiple of 3.
    MaybeEnd(Ending),
}

/// A part of the index of hot cells. A key is the value's parity, and then `first` for cells 0 and 1, or else `second`.
/// An edition without the index works the same out from a listing.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
#[serde(rename_all = "camelCase")]
pub struct Entries {
    pub parity: u32,
    pub starts_with: Option<Text>,
    pub limit: usize,
    pub reverse: bool,
}

/// A part of the index that lists a few cells under some of their bits, their marks. Which those are depends on the index's version.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Marks {
    pub after: Option<Place>,
    pub through: Option<Place>,
    pub ids: Option<Vec<Text>>,
    pub limit: usize,
    pub reverse: bool,
}

/// One entry, or all with that mark.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Place {
    pub mark: u32,
    pub id: Option<Text>,
}

impl Marks {
    /// Where the version changes, the cells are seldom written, so that an outdated entry would last.
    pub fn prefix(room: &str) -> String {
        format!("{room}/cell/{}", if room == "a" { "hot/" } else { "cold/00" })
    }

    /// The digest of the entries' marks and values, and of the whole index's count.
    fn answer(&self, state: &State, room: &str, edition: u32) -> Cell {
        let version = Some(if room == "a" { edition.min(1) } else { edition }).filter(|&it| it > 0)?;
        let cells = state.list(&Range::first(usize::MAX, Self::prefix(room)));
        let pairs =
            (0..MARKS).flat_map(|mark| cells.iter().filter_map(move |&id| Some((mark, id, state.get(id)?))));
        let mut entries =
            Vec::from_iter(pairs.filter(|(mark, _, value)| (value >> (mark + version)) % 2 == 1));
        let count = entries.len() as u32;
        if self.reverse {
            entries.reverse();
        }
        entries.retain(|&(mark, id, _)| {
            let is_past = |place: &Place| {
                let order = (mark, id).cmp(&(place.mark, place.id.as_ref().unwrap_or(id)));
                if self.reverse { order.is_lt() } else { order.is_gt() }
            };
            self.after.as_ref().is_none_or(is_past)
                && !self.through.as_ref().is_some_and(is_past)
                && self.ids.as_ref().is_none_or(|ids| ids.contains(id))
        });
        let seen = entries.into_iter().take(self.limit).flat_map(|(mark, _, value)| [mark, value]);
        Some(seen.chain([count]).map(Some).fold(1, mix))
    }
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "camelCase")]
pub enum Ending {
    Return,
    Reject,
    Throw,
}

/// A query's result, the data of its rejection, or the message that it threw.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Report {
    /// See [`installation`](super::script::installation).
    pub release: u32,
    /// The answer to each read.
    pub saw: Vec<Cell>,
    /// If it was read.
    pub user: Option<Text>,
    pub ending: Ending,
}

impl Question {
    pub(super) fn report_on(&self, state: &State, release: u32) -> Report {
        let (room, mut digest) = (room_of(&self.program), 1);
        let mut report = Report { release, saw: Vec::new(), user: None, ending: Ending::Return };
        for probe in &self.probes {
            let cell = match probe {
                Probe::Read(step) => state.answer(step).flatten(),
                Probe::Chase => state.get(&cold_cell(room, Some(digest))),
                Probe::Entries(Entries { parity, starts_with, limit, reverse }) => {
                    let mut values = indexed(state, room, *parity, starts_with.as_deref().unwrap_or(""));
                    if *reverse {
                        values.reverse();
                    }
                    Some(values.into_iter().take(*limit).map(Some).fold(1, mix))
                }
                Probe::Marks(marks) => marks.answer(state, room, release % EDITIONS),
                Probe::Count(parity) => Some(indexed(state, room, *parity, "").len() as u32),
                Probe::Sum(parity) => {
                    Some(indexed(state, room, *parity, "").into_iter().fold(0, u32::wrapping_add))
                }
                Probe::Release => Some(release),
                Probe::MaybeUser if digest % 2 == 1 => {
                    report.user = Some(self.user.clone());
                    self.user.bytes().next().map(u32::from)
                }
                &Probe::MaybeEnd(ending) if digest % 3 == 0 => return Report { ending, ..report },
                Probe::MaybeUser | Probe::MaybeEnd(_) => continue,
            };
            report.saw.push(cell);
            digest = mix(digest, cell);
        }
        report
    }
}

fn indexed(state: &State, room: &str, parity: u32, starts_with: &str) -> Vec<u32> {
    let half = |id: &str| if id.ends_with(['0', '1']) { "first" } else { "second" };
    let ids = state.list(&Range::first(usize::MAX, format!("{room}/cell/hot/")));
    let values =
        ids.into_iter().filter(|id| half(id).starts_with(starts_with)).filter_map(|id| state.get(id));
    values.filter(|value| value % 2 == parity).collect()
}
