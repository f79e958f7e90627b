//! A wave: one atomic commit of many runs.

use std::borrow::Cow;

use bytes::Bytes;
use serde::{Deserialize, Serialize};

use crate::event::{LogLine, Outcome};
use crate::hops::Hops;
use crate::ids::INDEX_ROWS;
use crate::outbox::Effect;
use crate::{DocId, Epoch, EventError, Json, Name, Seq, Text, delta, mark};

/// The ids that a listing depends on: those under `prefix` that lie between the two bounds.
/// Derived values are in it only if the prefix starts with `@`.
#[derive(Clone, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub struct IdRange {
    pub prefix: Text,
    /// Exclusive.
    pub above: Option<Text>,
    /// Exclusive.
    pub below: Option<Text>,
}

impl IdRange {
    pub fn under(prefix: impl Into<Text>) -> Self {
        Self { prefix: prefix.into(), above: None, below: None }
    }

    pub fn contains(&self, id: &str) -> bool {
        is_under(id, &self.prefix)
            && self.above.as_ref().is_none_or(|above| id > above.as_str())
            && self.below.as_ref().is_none_or(|below| id < below.as_str())
    }

    /// Those of the sorted ids that it holds.
    pub fn among<'a>(&'a self, ids: &'a [DocId]) -> impl Iterator<Item = &'a DocId> {
        let is_before = |id: &DocId| {
            id.as_str() < self.prefix.as_str()
                || self.above.as_ref().is_some_and(|above| id.as_str() <= above.as_str())
        };
        let is_not_past = |id: &&DocId| {
            id.starts_with(self.prefix.as_str())
                && self.below.as_ref().is_none_or(|below| id.as_str() < below.as_str())
        };
        ids[ids.partition_point(is_before)..].iter().take_while(is_not_past).filter(|id| self.contains(id))
    }

    pub fn text_bytes(&self) -> usize {
        self.prefix.len() + self.above.iter().chain(&self.below).map(|bound| bound.len()).sum::<usize>()
    }

    /// Whether a deploy of the program can add to a listing of this range, or take from it.
    pub fn may_hold_values_of(&self, program: &str) -> bool {
        let start = format!("@{program}/");
        (is_under(&start, &self.prefix) || self.prefix.starts_with(&start))
            && self.above.as_ref().is_none_or(|above| **above < *start || above.starts_with(&start))
            && self.below.as_ref().is_none_or(|below| *start < **below)
    }
}

/// Whether a prefix selects an id. The empty prefix selects all documents and no derived value.
pub fn is_under(id: &str, prefix: &str) -> bool {
    id.starts_with(prefix)
        && id.starts_with('@') == prefix.starts_with('@')
        && id.starts_with(INDEX_ROWS) == prefix.starts_with(INDEX_ROWS)
}

/// One thing that a derived value read: an edge of the graph.
#[derive(Clone, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub enum Input {
    /// A document, present or absent, or another derived value.
    Doc(DocId),
    Range(Box<IdRange>),
}

impl Input {
    pub fn text_bytes(&self) -> usize {
        match self {
            Self::Doc(id) => id.len(),
            Self::Range(range) => range.text_bytes(),
        }
    }
}

/// Everything that a wave's runs rest on, what they read through derived values included. If they write, the
/// inputs of the derived values that commit with them are in it too.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct ReadSet {
    pub docs: Vec<DocId>,
    pub ranges: Vec<IdRange>,
    pub programs: Vec<Name>,
    /// Any deploy or removal conflicts, as after a listing of derived values.
    pub all_programs: bool,
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Write {
    pub id: DocId,
    /// `None` deletes.
    pub value: Option<Json>,
    /// The fewest of the runs that wrote it, for the triggers that it fires.
    pub hops: Hops,
    /// The last of those, by its place among the wave's. From version 6 it also has the flags below.
    pub run: u32,
}

impl Write {
    /// No other run has written the document.
    pub const ONE_RUN: u32 = 1 << 19;
    /// The events of all that have written it have the same user.
    pub const ONE_USER: u32 = 1 << 20;

    pub fn last_run(&self) -> usize {
        (self.run % Self::ONE_RUN) as usize
    }

    /// False if its holder has not said.
    pub fn is_of_one_run(&self, wave: &Wave) -> bool {
        self.run & Self::ONE_RUN != 0 || wave.handled.len() < 2
    }

    pub fn is_known_to_have_one_user(&self) -> bool {
        self.run & Self::ONE_USER != 0
    }
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Delta {
    /// Its place among the wave's writes.
    at: usize,
    pub value_bytes: usize,
    steps: Bytes,
}

/// What a derived value holds.
pub type DerivedValue = Result<Json, Box<EventError>>;

/// A derived value, or the list of its inputs, takes no more than its rows do anyway up to this size.
const SMALL_VALUE_BYTES: usize = 256;
/// A run's result or error of up to this size is kept even in a full space.
const SMALL_OUTCOME_BYTES: usize = 4 << 10;
/// About what the error takes that would stand in its place.
const SMALL_CONFINED_RESULT_BYTES: usize = 128;

/// The size of a derived value, or of an event's outcome.
pub fn value_bytes(value: &DerivedValue) -> usize {
    match value {
        Ok(json) => json.byte_len(),
        Err(error) => postcard::experimental::serialized_size(error).expect("errors encode"),
    }
}

/// What it adds to a space when a derived value, or the list of its inputs, goes from one size to another.
pub fn growth_of_value(old: usize, new: usize) -> i64 {
    new.max(SMALL_VALUE_BYTES) as i64 - old.max(SMALL_VALUE_BYTES) as i64
}

/// A change to one stored derived value. What is `None` stays as it is.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum DerivedUpdate {
    Set {
        id: DocId,
        value: Option<DerivedValue>,
        node: Option<GraphNode>,
        hops: Hops,
        /// The value is the one that its program's deploy gave it: nothing that it read has changed since.
        is_initial: bool,
    },
    /// Sets the stored node's stale mark alone, so that its inputs need not travel.
    Mark {
        id: DocId,
        stale: bool,
    },
    /// A stale mark for a followed value whose evaluation has failed, since no copy can read an input. The store remembers
    /// that until the mark is lifted.
    Stuck {
        id: DocId,
    },
    Remove {
        id: DocId,
    },
    /// A row of an index. `None` deletes.
    Row {
        id: DocId,
        value: Option<Json>,
    },
}

impl DerivedUpdate {
    pub fn id(&self) -> &DocId {
        let (Self::Set { id, .. }
        | Self::Mark { id, .. }
        | Self::Stuck { id }
        | Self::Remove { id }
        | Self::Row { id, .. }) = self;
        id
    }

    /// The id, its new value and the hops of its writer, if it changes a value.
    pub fn written(&self) -> Option<(&DocId, Option<&DerivedValue>, Hops)> {
        match self {
            Self::Set { id, value: Some(value), hops, .. } => Some((id, Some(value), *hops)),
            Self::Remove { id } if !id.is_index() => Some((id, None, Hops::NONE)),
            Self::Set { .. }
            | Self::Mark { .. }
            | Self::Stuck { .. }
            | Self::Remove { .. }
            | Self::Row { .. } => None,
        }
    }
}

/// What a cold executor needs to know about a derived value without running it.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct GraphNode {
    /// In the order in which they were read.
    pub inputs: Vec<Input>,
    /// The stored value is missing or may be out of date, and must be recomputed before it is read.
    pub stale: bool,
}

/// One event, handled.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Handled {
    pub seq: Seq,
    pub outcome: Outcome,
    pub effects: Vec<Effect>,
    pub logs: Vec<LogLine>,
    /// Replaces the event's hops, if the run answered a change that is nearer to a client.
    pub nearer_cause: Option<Hops>,
    /// The event has mostly waited for loads, so its wait is no sign of overload.
    pub was_parked: bool,
    /// It has failed only because the store had called the space full.
    pub lacked_room: bool,
    /// For traces. It does not travel between nodes.
    #[serde(skip)]
    pub spent: Option<crate::trace::Spent>,
}

/// Whether a run that sets no document needs room all the same.
pub fn needs_room(outcome: &Outcome, effects: &[Effect]) -> bool {
    value_bytes(outcome) > SMALL_OUTCOME_BYTES
        || effects.iter().any(|it| !matches!(it, Effect::Cancel { .. } | Effect::KeepSeed(_)))
}

/// The same for a confined program's share. Nobody can delete a result, while listed failures get their program cut off.
pub fn needs_share(outcome: &Outcome, effects: &[Effect]) -> bool {
    let is_listed = outcome.as_ref().is_err_and(|error| error.code != crate::EventErrorCode::Rejected);
    needs_room(outcome, effects) || !is_listed && value_bytes(outcome) > SMALL_CONFINED_RESULT_BYTES
}

/// In place of a count of stale marks: they did not all fit the wave, so any derived value or index may be stale.
pub const ALL_STALE: u64 = u64::MAX;

/// Only clients' direct writes and deploys can come between what a wave read and its commit, and
/// each leaves a change row. So the store checks `reads` against the change rows after `seen`.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Wave {
    pub epoch: Epoch,
    /// From 1 in each epoch. The next is sent only once the feed has shown this one's fate.
    pub number: u64,
    /// Every change up to this seq is reflected in the wave's reads, and in the stored derived values
    /// and stale marks as the wave leaves them. Committing consumes those change rows.
    pub seen: Seq,
    pub reads: ReadSet,
    /// Each document once, with its last value.
    pub writes: Vec<Write>,
    /// On the way to another node, these stand for the values of some writes. See [`Wave::make_deltas`].
    pub deltas: Vec<Delta>,
    pub derived: Vec<DerivedUpdate>,
    /// How many derived values are marked stale once this wave has committed, or [`ALL_STALE`].
    pub stale_count: u64,
    /// Though some are stale, those that triggers follow are current, or marked as stuck.
    pub followed_are_current: bool,
    /// Its writes leave no followed value to be computed.
    pub spares_followed: bool,
    /// It has no runs, and is to be refused if writes must still wait for the followed values.
    pub asks_to_write: bool,
    /// In the order in which they ran.
    pub handled: Vec<Handled>,
    /// Logs of derived values that this wave recomputed.
    pub derived_logs: Vec<(DocId, Vec<LogLine>)>,
    /// Also asks for a turn for the next wave, which begins once the writes that waited for this one are done.
    pub takes_turn: bool,
    /// It does not end the present turn, which is for a run that still has loads to make.
    pub keeps_turn: bool,
    pub index_lag: Option<IndexLag>,
    /// The store is to note all writes until the next wave, since the holder's record of them for first values is full.
    pub needs_notes: bool,
    /// The values that are initial only if the notes agree, each with its deploy's seq. Earlier waves have brought the
    /// inputs of all that they rest on.
    pub first_values: Vec<(DocId, Seq)>,
    pub effort: Effort,
}

/// What a space's runs have taken since its last wave, for admission.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Effort {
    pub micros: u32,
    /// The longest that an event which could run has waited for the thread.
    pub waited: crate::Millis,
}

/// Some indexes are more than a wave behind, so direct writes under their prefixes must slow down.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct IndexLag {
    pub prefixes: Vec<Text>,
    /// How many more documents may be written there, for what the indexes have done since the last wave.
    pub allowance: usize,
}

impl Wave {
    /// Takes fewer bytes, given documents that the store is believed to have.
    pub fn make_deltas<'a>(&mut self, stored: impl Fn(&DocId) -> Option<&'a Json>) {
        for (at, Write { id, value, .. }) in self.writes.iter_mut().enumerate() {
            if let (Some(base), Some(value)) = (stored(id), value)
                && let Some(delta) = delta::between(base.as_bytes(), value.as_bytes())
            {
                mark!("a wave carries a delta");
                self.deltas.push(Delta { at, value_bytes: value.byte_len(), steps: delta.into() });
                *value = Json::NULL;
            }
        }
    }

    /// As it was cut. `None` if a stored document is not the one that a delta was made from.
    pub fn without_deltas(&self, mut stored: impl FnMut(&DocId) -> Option<Json>) -> Option<Cow<'_, Self>> {
        let mut wave = Cow::Borrowed(self);
        for Delta { at, value_bytes, steps } in &self.deltas {
            wave.to_mut().deltas.clear();
            let write = wave.to_mut().writes.get_mut(*at)?;
            let value = delta::apply(stored(&write.id)?.as_bytes(), steps, *value_bytes)?;
            write.value = Some(Json::from_compact(value));
        }
        Some(wave)
    }

    pub fn has_runs_that_add(&self) -> bool {
        self.writes.iter().any(|write| write.value.is_some())
            || self.handled.iter().any(|run| needs_room(&run.outcome, &run.effects))
    }

    /// The updates and logs of derived values that could have been left for a later wave.
    pub fn derived_items(&self) -> usize {
        let updates = self.derived.iter().filter(|update| !matches!(update, DerivedUpdate::Row { .. }));
        updates.count().max(self.derived_logs.len())
    }
}

/// What became of a wave. It takes a seq of its own and is final: a resend changes nothing.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct WaveFate {
    pub number: u64,
    pub seq: Seq,
    pub verdict: Verdict,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Verdict {
    /// Its documents and derived values have the fate's seq as their version.
    Committed,
    /// A change that the feed shows before this fate touched what it read, or one of its deltas does not fit.
    Conflict,
    /// It named an event that is not pending. The executor must start the space afresh.
    Invalid,
    /// With the triggers, replies and failures that follow from them, its runs are too much for one
    /// commit. The executor must send fewer. One run alone gets this only for its triggers, and must fail.
    TooLarge,
    /// The space is over its limit of size, so only runs that add nothing can commit.
    Full,
    /// Beside its runs' triggers, there is room only for those of this many of its derived updates.
    TooManyValues { fitting: u32 },
    /// The space, or at version 4 a disk, has no room for what its derived updates from this one on would add.
    ValueTooLarge { at: u32 },
    /// Its derived values, marks and logs make it too much for one commit. The executor must send fewer.
    TooMuchDerived,
    /// It has writes, but followed derived values must first catch up with a commit that skipped triggers.
    FollowedFirst,
    /// A run has failed because the space was full, and it no longer is. The run must be made again.
    HasRoom,
    /// A disk is nearly full, so runs that add to the space must wait, or else derived values. From version 5 on.
    LacksDisk { for_derived: bool },
    /// The space has no room for what its confined programs' runs add, or else their derived values. From version 5 on.
    OverShare { for_derived: bool },
}

/// What keeps a space from growing.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Lack {
    /// It passes by the operator's doing, so nothing fails for it.
    Disk,
    Size,
    /// It stops only confined programs.
    Share,
}
