//! Releases: a project's programs under a number, for all spaces whose names have a prefix.
//!
//! The cluster's settings say which is in force, and each shard's leader moves its spaces to it. Code and history are kept
//! once, in the [library](Name::library). See `journal/releases.md`.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;

use bytes::Bytes;
use serde::{Deserialize, Serialize};
use xxhash_rust::xxh3::{xxh3_64, xxh3_64_with_seed};

use crate::lineage::{LeftOut, Lineage};
use crate::marks::Field;
use crate::program::{Code, Manifest, Program};
use crate::request::Secret;
use crate::settings::{Setting, Topic};
use crate::{ApiError, CodeHash, ErrorCode, Name, SpaceHash, Text, UnixMs, ids};

/// Of each prefix.
pub const KEPT_RELEASES: u64 = 100;
/// Of the spaces that cannot take a release, and of those that have patched it, so many are named.
pub const NAMED_SPACES: usize = 20;
/// Why a release has to be added again.
pub const CODE_WAS_SWEPT: &str = "another release has been added meanwhile";

/// What the names of a release's spaces start with. It may be empty.
pub fn parse_prefix(text: &str) -> Result<Text, ApiError> {
    if text.is_empty() || Name::new(text).is_ok() {
        return Ok(text.into());
    }
    let message = format!(
        "no space's name starts with {:?}: give the start of the names, without a wildcard",
        ids::excerpt(text)
    );
    Err(ApiError::new(ErrorCode::InvalidName, message))
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct ReleasedProgram {
    pub program: Program,
    /// See [`Code::may_set_keyed_timers`].
    pub may_set_keyed_timers: bool,
}

pub type Programs = BTreeMap<Name, ReleasedProgram>;

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Release {
    pub prefix: Text,
    pub number: u64,
    /// Of all the rest, and never 0. Another cluster may give other programs the same number.
    /// It changes each time that the release is put in force, so that spaces which have changed its programs take it anew.
    pub id: u64,
    pub programs: Programs,
}

impl Release {
    pub fn new(prefix: Text, number: u64, programs: Programs) -> Self {
        let bytes = postcard::to_stdvec(&(&prefix, number, &programs)).expect("programs encode");
        Self { prefix, number, id: xxh3_64(&bytes) | 1, programs }
    }

    pub fn codes(&self) -> BTreeSet<CodeHash> {
        self.programs.values().map(|it| it.program.code).collect()
    }
}

/// A part of a prefix's spaces, in hundredths of a percent.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Share(u16);

impl Share {
    pub const ALL: Self = Self(10_000);

    pub fn of_percent(percent: f64) -> Result<Self, ApiError> {
        if (0.01..=100.0).contains(&percent) {
            return Ok(Self((100.0 * percent).round() as u16));
        }
        Err(ApiError::new(
            ErrorCode::BadRequest,
            format!("`percent` must be from 0.01 to 100, not {percent}"),
        ))
    }

    pub fn percent(self) -> f64 {
        f64::from(self.0) / 100.0
    }

    /// It goes by the name alone, and not by the hash that places the space, so a trial loads all lanes alike.
    pub fn has(self, space: &Name) -> bool {
        xxh3_64_with_seed(space.as_bytes(), 1) % u64::from(Self::ALL.0) < u64::from(self.0)
    }
}

/// What is in force under a prefix.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Rollout {
    /// For the spaces outside the trial.
    pub base: Option<Arc<Release>>,
    pub trial: Option<(Arc<Release>, Share)>,
    /// As the store has encrypted them.
    pub secrets: BTreeMap<Name, Bytes>,
    /// How often a release has been put in force.
    rounds: u64,
}

impl Setting for Rollout {
    const TOPIC: Topic = Topic::Releases;
}

impl Rollout {
    /// It ends any other trial.
    pub fn begin(&mut self, release: Arc<Release>, share: Share) {
        self.rounds += 1;
        let id = xxh3_64_with_seed(&release.id.to_le_bytes(), self.rounds) | 1;
        let release = Arc::new(Release { id, ..Arc::unwrap_or_clone(release) });
        self.base = if share == Share::ALL { Some(release.clone()) } else { self.base.take() };
        self.trial =
            self.base.as_ref().is_none_or(|it| it.number != release.number).then_some((release, share));
    }

    pub fn has_had_a_release(&self) -> bool {
        self.rounds > 0
    }

    /// The trial's first.
    pub fn releases(&self) -> impl Iterator<Item = &Arc<Release>> {
        self.trial.iter().map(|(release, _)| release).chain(&self.base)
    }

    /// While the cluster's secret is being changed, the store encrypts each secret twice. A row's second byte says so.
    pub fn bytes_of_second_copies(&self) -> usize {
        let with_its_length = |bytes: usize| bytes + 1 + bytes.ilog2() as usize / 7;
        let surplus = |row: &Bytes| match &row[..] {
            [_, 1, both @ ..] => with_its_length(row.len()) - with_its_length(row.len() - both.len() / 2),
            _ => 0,
        };
        self.secrets.values().map(surplus).sum()
    }

    fn release_for(&self, space: &Name) -> Option<&Arc<Release>> {
        let trial = self.trial.as_ref().filter(|(_, share)| share.has(space));
        trial.map(|(release, _)| release).or(self.base.as_ref())
    }
}

/// By prefix. Where several fit a space, the longest that has something for it counts.
#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub struct Rollouts {
    pub by_prefix: BTreeMap<Text, Rollout>,
    pub lineages: BTreeMap<Text, Lineage>,
}

impl Rollouts {
    pub fn of(settings: &crate::settings::Settings) -> Self {
        Self { by_prefix: settings.all().collect(), lineages: settings.all().collect() }
    }

    /// The longest prefix first.
    fn over<'a>(&'a self, space: &Name) -> impl Iterator<Item = &'a Rollout> {
        (0..=space.len()).rev().filter_map(move |length| self.by_prefix.get(&space[..length]))
    }

    pub fn cover(&self, space: &Name) -> bool {
        !self.by_prefix.is_empty() && self.over(space).next().is_some()
    }

    pub fn release_for(&self, space: &Name) -> Option<&Arc<Release>> {
        self.over(space).find_map(|rollout| rollout.release_for(space))
    }

    /// The same for a space that has this prefix's release, or with the number 0 none.
    pub fn release_after(&self, space: &Name, prefix: &str, number: u64) -> Option<&Arc<Release>> {
        let end = self.lineages.get(prefix).and_then(|it| it.last_end.as_ref());
        let end = end.filter(|end| (1..=end.last_number).contains(&number));
        self.release_for(space).filter(|it| end.is_none_or(|end| !end.ids_in_force.contains(&it.id)))
    }

    /// Of a release in force, unless a rollback has put it there.
    pub fn left_out_by(&self, release: &Release) -> Option<&LeftOut> {
        self.lineages
            .get(&release.prefix)
            .filter(|it| it.rollback != Some(release.id))?
            .left_out_by(release.number)
    }

    pub fn secret_for(&self, space: &Name, name: &Name) -> Option<&Bytes> {
        self.over(space).find_map(|rollout| rollout.secrets.get(name))
    }

    pub fn codes(&self) -> BTreeSet<CodeHash> {
        self.by_prefix.values().flat_map(Rollout::releases).flat_map(|release| release.codes()).collect()
    }
}

/// From version 6. All but the rehearsals, `Stranded` and `Own` are for the library. Each says which [`ReleaseAnswer`] it gets.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum ReleaseRequest {
    /// `Done`. It is kept at least until the next release is added.
    Shelve(Arc<Code>),
    /// `Release`: the prefix's last if that has these programs, or else a new one with a number above `after`.
    /// If the numbers that spaces have are known, older releases that none has are forgotten.
    Add { prefix: Text, programs: Programs, after: u64, in_use: Option<BTreeSet<u64>> },
    /// `Code`.
    Code(CodeHash),
    /// `Release`.
    Get(Text, u64),
    /// `History`, newest first.
    History(Text),
    /// `Encrypted`.
    Encrypt(Secret),
    /// `Done`, if the space could take the release now. It changes nothing.
    Rehearse(Arc<Release>),
    /// `Stranded`, if the space got these programs. A release also removes the others of the one before it.
    Stranded { programs: BTreeMap<Name, Manifest>, is_release: bool },
    /// As `Add`, but a new one is refused with `VersionMismatch` unless the prefix's last number is `last`. From version 7.
    AddNext { prefix: Text, programs: Programs, after: u64, in_use: Option<BTreeSet<u64>>, last: u64 },
    /// As `Rehearse`, for a release that is no rollback. From version 7.
    RehearseLeavingOut(Arc<Release>, LeftOut),
    /// `Own`. From version 7.
    Own(Name),
    /// `EncryptedAndHashed`. From version 7.
    EncryptAndHash(Secret),
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum ReleaseAnswer {
    Done,
    Release(Arc<Release>),
    Code(Arc<Code>),
    History(Vec<Summary>),
    Encrypted(Bytes),
    /// The flag says that the space has more work than was looked at.
    Stranded(Vec<Stranded>, bool),
    /// With the shard's last hash, and how many lanes its leader has.
    Tally(Tally, (SpaceHash, usize)),
    /// The settings that a space has given its program, if a release or project has deployed that.
    Own(Option<Vec<Field>>),
    /// The hash is keyed by the cluster's secret. Those under its former secrets follow.
    EncryptedAndHashed(Bytes, u64, Vec<u64>),
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Summary {
    pub number: u64,
    pub created_at: UnixMs,
    pub programs: Vec<(Name, CodeHash)>,
}

impl Summary {
    pub fn of(release: &Release, created_at: UnixMs) -> Self {
        let programs = release.programs.iter().map(|(name, it)| (name.clone(), it.program.code));
        Self { number: release.number, created_at, programs: programs.collect() }
    }
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum Work {
    Event,
    Timer,
    /// That of an HTTP request or of a delayed send.
    Reply,
}

/// Pending work of one kind that a release would leave without its handler.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Stranded {
    pub kind: Work,
    pub program: Name,
    pub stream: Text,
    pub count: u64,
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Counts {
    /// Those that run all of its code.
    pub spaces: u64,
    /// Those that have taken it, and have since replaced or removed one of its programs.
    pub patched: u64,
    /// Those that spaces got while they had the release, and still have.
    pub failures: u64,
}

impl Counts {
    pub fn is_in_use(&self) -> bool {
        self.spaces + self.patched > 0
    }
}

/// How far the spaces under a prefix have got.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Tally {
    /// By the number of the prefix's release that they have, or have failures of.
    pub releases: BTreeMap<u64, Counts>,
    /// Those that have none of them.
    pub others: u64,
    /// Those that their leader has yet to look at. They are in none of the counts above.
    pub unread: u64,
    /// Those that are to have another of its releases, and have not been refused it for good.
    pub moving: u64,
    pub refused: u64,
    /// The first by name that have been refused, for good or for now, and why.
    pub refusals: BTreeMap<Name, String>,
    /// The first by name that are counted as patched.
    pub patched: BTreeSet<Name>,
}

impl Tally {
    pub fn note_refusal(&mut self, space: Name, reason: String) {
        self.refusals.insert(space, reason);
        if self.refusals.len() > NAMED_SPACES {
            self.refusals.pop_last();
        }
    }

    pub fn note_patched(&mut self, space: Name) {
        self.patched.insert(space);
        if self.patched.len() > NAMED_SPACES {
            self.patched.pop_last();
        }
    }

    pub fn and(mut self, other: Self) -> Self {
        for (number, Counts { spaces, patched, failures }) in other.releases {
            let counts = self.releases.entry(number).or_default();
            counts.spaces += spaces;
            counts.patched += patched;
            counts.failures += failures;
        }
        other.patched.into_iter().for_each(|space| self.note_patched(space));
        other.refusals.into_iter().for_each(|(space, reason)| self.note_refusal(space, reason));
        Self {
            others: self.others + other.others,
            unread: self.unread + other.unread,
            moving: self.moving + other.moving,
            refused: self.refused + other.refused,
            ..self
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn release(prefix: &str, number: u64) -> Arc<Release> {
        Arc::new(Release::new(prefix.into(), number, Programs::new()))
    }

    fn spaces(prefix: &str) -> impl Iterator<Item = Name> {
        (0..10_000).map(move |number| Name::new(&format!("{prefix}{number}")).unwrap())
    }

    #[test]
    fn a_share_is_about_its_percent_and_a_larger_one_includes_it() {
        let [few, more] = [5.0, 50.0].map(|percent| Share::of_percent(percent).unwrap());
        assert!((400..600).contains(&spaces("t-").filter(|it| few.has(it)).count()));
        assert!(spaces("t-").all(|it| (!few.has(&it) || more.has(&it)) && Share::ALL.has(&it)));
    }

    #[test]
    fn the_longest_prefix_counts_where_it_has_a_release_for_the_space() {
        let (mut rollouts, half) = (Rollouts::default(), Share::of_percent(50.0).unwrap());
        rollouts.by_prefix.entry("t-".into()).or_default().begin(release("t-", 1), Share::ALL);
        rollouts.by_prefix.entry("t-eu-".into()).or_default().begin(release("t-eu-", 1), half);
        for space in spaces("t-eu-") {
            let prefix = &rollouts.release_for(&space).unwrap().prefix;
            assert_eq!(prefix, if half.has(&space) { "t-eu-" } else { "t-" });
        }
        assert_eq!(rollouts.release_for(&Name::new("t").unwrap()), None);
    }

    #[test]
    fn a_trial_of_the_release_that_all_have_is_none() {
        let (mut rollout, few) = (Rollout::default(), Share::of_percent(5.0).unwrap());
        rollout.begin(release("", 1), Share::ALL);
        rollout.begin(release("", 2), few);
        assert_eq!(Vec::from_iter(rollout.releases().map(|it| it.number)), [2, 1]);
        rollout.begin(release("", 1), few);
        assert_eq!(Vec::from_iter(rollout.releases().map(|it| it.number)), [1]);
    }
}
