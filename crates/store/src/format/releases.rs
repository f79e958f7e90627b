//! The rows of releases: what a space has of its own release, and what the library keeps. All are from version 6.

use std::collections::BTreeMap;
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

/// Which release a space has taken, and when.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Adoption {
    pub prefix: Text,
    pub number: u64,
    /// It is 0 once the space has been put back from a backup, and so has to take its release anew.
    pub id: u64,
    /// The last number that the space had given to a failure.
    pub last_failure: u64,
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
    /// What the space has laid over that.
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
