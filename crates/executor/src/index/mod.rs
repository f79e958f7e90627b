//! What an index consists of, wherever it is made or read. `graph/index` keeps it up to date.

pub mod known_totals;
pub mod rows;
mod sum;

use std::collections::BTreeSet;

use tidewell_model::Json;
use tidewell_model::index::{IndexEntry, IndexSpec};
use tidewell_model::program::Program;
use tidewell_model::wave::DerivedValue;

use crate::size::MIB;

pub const FIRST_BATCH: u16 = 64;
pub const MOST_BATCH: u16 = 512;
pub const BATCH_BYTES: usize = MIB;
const MESSAGE_BYTES: usize = 1024;

/// The indexes that a program has had through some deploys.
#[derive(Default)]
pub struct Lasting(pub BTreeSet<IndexSpec>);

impl Lasting {
    pub fn of(program: Option<&Program>) -> Self {
        let specs = program.into_iter().flat_map(|program| &program.manifest.indexes);
        Self(specs.filter(|spec| spec.version.is_some()).cloned().collect())
    }

    pub fn narrow_to(&mut self, other: &Self) {
        self.0.retain(|spec| other.0.contains(spec));
    }
}

/// The entries that a run has made for so many documents. `None` if it has failed, and one of several is the culprit.
pub fn entries_in(outcome: DerivedValue, count: usize) -> Option<Vec<Option<Json>>> {
    let entries = outcome.map_err(|error| error.message).and_then(|result| {
        IndexEntry::split(&result, count).ok_or_else(|| "the module has changed built-ins".to_owned())
    });
    match entries {
        Err(why) if count == 1 => Some(vec![Some(Json::of(&&why[..why.floor_char_boundary(MESSAGE_BYTES)]))]),
        entries => Some(entries.ok()?.into_iter().map(|it| Some(IndexEntry::stored(it?))).collect()),
    }
}
