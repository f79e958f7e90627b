//! A point's file. Points are numbered without gaps, and each is written only if its number is free.

use anyhow::{Context, Result, bail, ensure};
use jiff::Timestamp;
use serde::{Deserialize, Serialize};
use tidewell_model::SpaceHash;
use tidewell_model::backup::{GivenUp, Piece};
use tidewell_model::era::Era;
use tidewell_model::following::Bookmark;
use tidewell_model::storage::HashRange;

use super::changes::{pieces, surviving};
use super::layers::{Layer, merged};
use crate::commands::backups::archive::{Archive, CONTINUOUS_FORMAT, Damaged};

pub(super) const FOLDER: &str = "points";

#[derive(Clone, Serialize, Deserialize)]
#[serde(rename_all = "camelCase", deny_unknown_fields)]
pub struct Point {
    pub number: u64,
    pub id: u64,
    /// It has nothing that happened later. It rises with the number.
    pub taken_at: Timestamp,
    /// Only while its date is unknown. `taken_at` is then the latest that was possible, and this the earliest.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub earliest: Option<Timestamp>,
    /// Oldest first. The first has all rows.
    pub(super) layers: Vec<Layer>,
    /// The state that the first of them has.
    pub(super) based_at: Timestamp,
    /// A layer that is being written, and that later points may list.
    pub(super) merging: Option<String>,
    pub(super) shards: Vec<Shard>,
    pub given_up: Vec<GivenUp>,
}

#[derive(Clone, Copy, Serialize, Deserialize)]
pub(super) struct Shard {
    pub first: SpaceHash,
    pub last: SpaceHash,
    pub era: Era,
    pub bookmark: Bookmark,
}

pub(super) fn name_of(number: u64) -> String {
    format!("{FOLDER}/{number:010}.json")
}

pub(super) fn number_of(file: &str) -> Option<u64> {
    file.strip_suffix(".json")?.parse().ok()
}

impl Point {
    pub(super) fn read(archive: &Archive, number: u64) -> Result<Self> {
        let (name, path) = (name_of(number), archive.path(&name_of(number)));
        let sealed = archive.sealed(&name)?.ok_or_else(|| Damaged(format!("{path} is missing")))?;
        let point: Self = sealed.open()?;
        ensure!(point.number == number, Damaged(format!("{path} holds another point")));
        Ok(point)
    }

    /// False if its number is taken.
    pub(super) fn write(&self, archive: &Archive) -> Result<bool> {
        archive.seal(&name_of(self.number), CONTINUOUS_FORMAT, self)
    }

    pub(super) fn replace(&self, archive: &Archive) -> Result<()> {
        archive.reseal(&name_of(self.number), CONTINUOUS_FORMAT, self)
    }

    /// Its rows with these hashes.
    pub fn pieces<'a>(
        &self,
        archive: &'a Archive,
        wanted: HashRange,
    ) -> Result<impl Iterator<Item = Result<Vec<Piece>>> + use<'a>> {
        Ok(pieces(surviving(merged(archive, &self.layers, wanted)?)))
    }
}

/// Those of all points, in order.
pub fn numbers(archive: &Archive) -> Result<Vec<u64>> {
    let number = |name: String| number_of(name.strip_prefix(FOLDER)?.strip_prefix('/')?);
    Ok(archive.list(FOLDER)?.into_keys().filter_map(number).collect())
}

/// The last of these that is sound and not after `time`.
pub(super) fn last_sound(archive: &Archive, mut numbers: &[u64], time: Timestamp) -> Result<Option<Point>> {
    let mut found = None;
    while !numbers.is_empty() {
        let (before, rest) = numbers.split_at(numbers.len() / 2);
        numbers = before;
        if let Some(point) = first_sound(archive, rest)?.filter(|it| it.taken_at <= time) {
            numbers = &rest[rest.partition_point(|&number| number <= point.number)..];
            found = Some(point);
        }
    }
    Ok(found)
}

fn first_sound(archive: &Archive, numbers: &[u64]) -> Result<Option<Point>> {
    let mut points = numbers.iter().map(|&number| Point::read(archive, number));
    points.find(|point| !point.as_ref().is_err_and(anyhow::Error::is::<Damaged>)).transpose()
}

/// The latest point, or the last that is not after a time. It never gives another in place of one that is lost or undated.
pub fn point_at(archive: &Archive, wanted: Option<Timestamp>) -> Result<Point> {
    let (numbers, time) = (numbers(archive)?, wanted.unwrap_or(Timestamp::MAX));
    let (&first, &last) = numbers.first().zip(numbers.last()).with_context(|| {
        format!("{} is empty, so this backup has yet to finish its first point", archive.path(FOLDER))
    })?;
    let Some(point) = last_sound(archive, &numbers, time)? else {
        let earliest = Point::read(archive, first)?.taken_at;
        bail!("the backup has no point at or before {time}; its earliest is {earliest}");
    };
    if wanted.is_none() && point.number == last || point.taken_at == time {
        return Ok(point);
    }
    let may_be_lost = || {
        format!("the point that is wanted may be lost; `--at {}` restores the one before it", point.taken_at)
    };
    let next = (point.number < last).then(|| Point::read(archive, point.number + 1));
    let next = next.transpose().with_context(may_be_lost)?;
    ensure!(
        point.earliest.is_none() && next.and_then(|it| it.earliest).is_none_or(|earliest| earliest > time),
        "the points around {time} were taken while clocks disagreed, so their times are unknown; \
         `--at {}` restores the last that no clock put later",
        point.taken_at
    );
    Ok(point)
}
