//! Those among whom a space shares out its loads and its time.

use tidewell_model::{DocId, Name};

/// A program, by the hash of its name. The default is all work that is no program's.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub struct Party(u64);

impl Party {
    pub fn of(program: &Name) -> Self {
        Self(program.space_hash())
    }

    /// For a derived value or an index.
    pub fn of_node(id: &DocId) -> Self {
        let program = id.derived_parts().and_then(|(program, _)| Name::new(program).ok());
        program.as_ref().map(Self::of).unwrap_or_default()
    }
}
