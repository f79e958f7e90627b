//! The numbers by which the parts of an executor refer to each other's things.

/// For a call that goes on after its space has closed.
pub const NO_SPACE: SpaceId = 0;

/// One opening of one space. Never reused, so a late answer cannot reach a later lease.
pub type SpaceId = u64;

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord)]
pub struct TopicId(pub u64);
