//! The rows of releases: what a space has of its own release, and what the library keeps. All are from version 6.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;

use serde::{Deserialize, Serialize};
use tidewell_model::program::Program;
use tidewell_model::release::Release;
use tidewell_model::settings::Settings;
use tidewell_model::storage::Table::Data;
use tidewell_model::{CodeHash, Json, Name, Text, UnixMs};

use super::{Family, Row};
use crate::part;

pub const ADOPTED: Family<(), Adopted, part::Programs> = Family::new(Data, b'A', "record of a release");
/// Absent unless some of the listed failures are from before the space took its release.
pub const EARLIER_FAILURES: Family<(), Stints, part::Programs> = Family::new(Data, b'M', "count of failures");
/// In the library, by prefix, a zero and number.
pub const KEPT: Family<KeptKey, Kept, part::Programs> = Family::new(Data, b'K', "release");
/// In the library, so that each backup has them as of its cut.
pub const SETTINGS: Family<(), Settings, part::Programs> = Family::new(Data, b'Z', "copy of the settings");

pub type KeptKey = (Text, (u8, u64));

#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Kept {
    pub release: Arc<Release>,
    pub created_at: UnixMs,
}

impl Row for Kept {}

/// Which release a space has taken.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Adoption {
    pub prefix: Text,
    pub number: u64,
    /// Release 0.6.0 made it 0 when it put the space back from a backup.
    pub id: u64,
    /// The release's programs that the space has since removed, or given other code.
    pub patched: BTreeSet<Name>,
}

/// Oldest first.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Stints(pub Vec<Stint>);

impl Row for Stints {}

/// A time in which a space had one release, or with the number 0, none that is known.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Stint {
    pub prefix: Text,
    pub number: u64,
    /// The last number that the space had given to a failure at its end.
    pub last_failure: u64,
    /// How many of its failures are still listed. It is never 0.
    pub listed: u64,
}

impl Stints {
    /// How many of all that are listed have come after them.
    pub fn later_among(&self, listed: u64) -> u64 {
        listed.saturating_sub(self.0.iter().map(|it| it.listed).sum())
    }
}

#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct Adopted {
    pub adoption: Adoption,
    pub programs: BTreeMap<Name, AdoptedProgram>,
}

impl Row for Adopted {}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct AdoptedProgram {
    /// The release's. The space need not have a row with it.
    pub code: CodeHash,
    pub config: Json,
    /// What the space has laid over that. From version 7, this and `parked` are in the row of its layers.
    pub own_config: Option<Json>,
    /// A later release has removed the program, which had these settings and marks. They wait for a rollback.
    pub parked: Option<(Program, Text)>,
}

impl Adopted {
    /// The program, if the space's release has it.
    pub fn live(&self, name: &Name) -> Option<&AdoptedProgram> {
        self.programs.get(name).filter(|it| it.parked.is_none())
    }

    /// The library keeps that code for as long as the space has this release.
    pub fn shares(&self, code: CodeHash) -> bool {
        self.programs.values().any(|it| it.code == code && it.parked.is_none())
    }
}
