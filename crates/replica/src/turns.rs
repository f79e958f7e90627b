//! Stores give up damaged states one at a time. Each tells the others how it stands, in every envelope.
//!
//! One goes only after it has said so for some seconds, in which it has heard all other voters, and none of them
//! has lacked rows or had the earlier turn.

/// What a store means to do with its state.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub enum Intent {
    #[default]
    Keep,
    /// Gives it up soon, unless a store with a lower id means to do so too.
    AskForTurn,
    GiveUp,
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub(crate) struct Condition {
    /// All its copies take part in their groups, and know of no damage.
    pub is_whole: bool,
    /// Any of its copies may then be damaged, though none is known to be.
    pub has_bad_file: bool,
    pub intent: Intent,
    /// How often this start has taken back its word that a copy is readable, up to `MAX_RETRACTIONS`.
    pub retractions: u8,
}

/// The most that an envelope can say. A store that has reached it vouches for no copy.
pub(crate) const MAX_RETRACTIONS: u8 = 15;

impl Condition {
    pub fn to_byte(self) -> u8 {
        let flags = u8::from(self.has_bad_file) << 1 | u8::from(self.is_whole);
        self.retractions << 4 | (self.intent as u8) << 2 | flags
    }

    pub fn from_byte(byte: u8) -> Option<Self> {
        let intent = *[Intent::Keep, Intent::AskForTurn, Intent::GiveUp].get(usize::from(byte >> 2 & 3))?;
        Some(Self { is_whole: byte & 1 == 1, has_bad_file: byte & 2 == 2, intent, retractions: byte >> 4 })
    }

    pub fn as_seen(self, has_lower_id: bool) -> Others {
        match self.intent {
            Intent::GiveUp => Others::Away,
            Intent::AskForTurn if has_lower_id => Others::Away,
            _ if self.is_whole => Others::Whole,
            _ => Others::Lacking,
        }
    }
}

/// How the stores of a group's other voters stand. The worst of them counts.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub enum Others {
    Whole,
    /// One has a copy, of any group, that is damaged or recovering.
    Lacking,
    /// One is silent, or has the turn to give up its state.
    Away,
}
