//! The row with a program's layers of settings. It outlives the program.

use tidewell_model::Name;
use tidewell_model::bounds::{Bounds, Can};
use tidewell_model::layers::Layers;
use tidewell_model::storage::Table::Data;

pub use super::old::layers as unlayered;
use super::releases::Adopted;
use super::rows::{Installed, REMOVED, REMOVED_CONFINED};
use super::{Family, Reader, Row};
use crate::part;
use crate::problem::{Result, absent_if_malformed};

/// Only a program that a release or project has deployed needs it. From version 7.
pub const LAYERS: Family<Name, Layers, part::Programs> = Family::new(Data, b'L', "program's settings");

impl Row for Layers {}

/// Stands for bounds that cannot be read.
pub fn without_rights() -> Bounds {
    Bounds { can: Some(Can::default()), ..Bounds::default() }
}

impl Reader<'_> {
    /// Those of the `present` program of that name, or else of the last. `None` if there has been none.
    pub fn layers(
        &self,
        name: &Name,
        present: Option<&Installed>,
        adopted: &Adopted,
    ) -> Result<Option<Layers>> {
        if let Some(layers) = absent_if_malformed(self.get(&LAYERS, name))? {
            return Ok(Some(layers));
        }
        if let Some(Installed { program, annotation, .. }) = present {
            return Ok(Some(unlayered::of_program(program, annotation, adopted.live(name))));
        }
        let adopted = adopted.programs.get(name);
        if let Some((program, marks)) = adopted.and_then(|it| it.parked.as_ref()) {
            return Ok(Some(unlayered::of_program(program, marks, adopted)));
        }
        let senders = absent_if_malformed(self.get(&REMOVED, name))?;
        let bounds = absent_if_malformed(self.get(&REMOVED_CONFINED, name).map(Some))?;
        let bounds = bounds.unwrap_or_else(|| Some(without_rights()));
        Ok((senders.is_some() || bounds.is_some() || adopted.is_some())
            .then(|| unlayered::of_removed(senders.unwrap_or_default(), bounds.unwrap_or_default(), adopted)))
    }
}
