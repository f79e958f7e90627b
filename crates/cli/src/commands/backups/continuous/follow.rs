//! `tidewell backup --follow`.

use std::sync::Arc;
use std::thread::JoinHandle;
use std::time::{Duration, Instant};

use anyhow::{Context, Result, bail, ensure};
use bytesize::ByteSize;
use jiff::Timestamp;
use serde_json::json;
use tidewell_model::following::{FollowerId, LogClaim, MarkedCut, MarkedShard};
use ureq::http::Method;

use super::capture::capture;
use super::layers::{self, Layer};
use super::points::{self, Point, Shard};
use super::upkeep;
use crate::client::cluster::Cluster;
use crate::client::{Client, Request, is_refusal};
use crate::commands::backups::archive::{Archive, CONTINUOUS_FORMAT, Continuous, Damaged, MANIFEST};
use crate::commands::backups::cut::{OtherVersion, check_version, given_up, new_id, report_saved};
use crate::commands::backups::{fetch, post};
use crate::commands::connection::Connection;
use crate::output;

const RETRY_PAUSE: Duration = Duration::from_secs(2);
const LONGEST_UNCHECKED: Duration = Duration::from_secs(3_600);
/// A sweep lists all files, so there are only so many in the time that points are kept.
const SWEEPS: u32 = 20;

#[derive(Clone, Copy)]
pub struct Settings {
    pub every: Duration,
    pub keep: Option<Duration>,
    pub renew_every: Duration,
}

/// Trying again would not help.
#[derive(Debug, thiserror::Error)]
#[error("{0}")]
struct Final(String);

struct Follower<'a> {
    connection: &'a Connection,
    archive: Arc<Archive>,
    settings: Settings,
    id: FollowerId,
    has_claimed_place: bool,
    /// The number and time of the place's last point.
    last: (u64, Timestamp),
    /// That point, unless it cannot be built on.
    base: Option<Point>,
    upkeep: Option<Upkeep>,
    checks_at: Instant,
}

struct Upkeep {
    /// The one at which it began.
    point: Point,
    /// The first of the point's layers that it merges, and what they will be called.
    merge: Option<(usize, String)>,
    thread: JoinHandle<Result<Option<Layer>>>,
}

/// Returns only if it cannot go on.
pub fn follow(connection: &Connection, place: &str, settings: Settings) -> Result<()> {
    // Wrong options are not waited out.
    connection.open()?;
    let mut follower = Follower::resume(connection, place, settings)?;
    let (mut told, mut pause) = (String::new(), RETRY_PAUSE);
    loop {
        let began = Instant::now();
        match follower.add_point() {
            Ok(()) => {
                (told, pause) = (String::new(), RETRY_PAUSE);
                std::thread::sleep(settings.every.saturating_sub(began.elapsed()));
            }
            Err(error) if is_final(&error) => return Err(error),
            Err(error) => {
                let cause = output::one_line(&format!("{error:#}"));
                if cause != std::mem::replace(&mut told, cause.clone()) {
                    eprintln!("No point could be taken, and the command tries again: {cause}");
                }
                // Each cut holds writes up for a moment.
                std::thread::sleep(pause.min(settings.every));
                pause = (2 * pause).min(settings.every / 2);
            }
        }
    }
}

/// The only file that a point reads is the manifest.
fn is_final(error: &anyhow::Error) -> bool {
    error.is::<Final>()
        || error.is::<Damaged>()
        || error.is::<OtherVersion>()
        || is_refusal(error, "unauthorized")
        || is_refusal(error, "forbidden")
}

impl<'a> Follower<'a> {
    fn resume(connection: &'a Connection, place: &str, settings: Settings) -> Result<Self> {
        let archive = Arc::new(Archive::create(place)?);
        let numbers = points::numbers(&archive)?;
        let sound = points::last_sound(&archive, &numbers, Timestamp::MAX)?;
        let number = numbers.last().copied().unwrap_or(0);
        let mut follower = Self {
            connection,
            settings,
            id: u64::from_le_bytes(
                *blake3::hash(place.as_bytes()).as_bytes().first_chunk().expect("it has 32"),
            ),
            last: (number, sound.map_or(Timestamp::MIN, |it| it.taken_at)),
            has_claimed_place: false,
            base: None,
            upkeep: None,
            checks_at: Instant::now(),
            archive: archive.clone(),
        };
        if number > 0 {
            match Point::read(&archive, number).and_then(|it| upkeep::check(&archive, &it).map(|()| it)) {
                Err(error) if error.is::<Damaged>() => follower.begin_anew(&error),
                point => follower.base = Some(point?),
            }
        }
        Ok(follower)
    }

    fn begin_anew(&mut self, damage: &anyhow::Error) {
        eprintln!("The next point takes the whole cluster, since {damage:#}");
        self.base = None;
    }

    fn add_point(&mut self) -> Result<()> {
        self.end_upkeep();
        // A local cluster's file may name other nodes by now.
        let client = self.connection.open()?;
        if !self.has_claimed_place {
            check_version(&client)?;
            self.claim_place(&client)?;
            self.has_claimed_place = true;
        }
        let cut: MarkedCut = fetch(&client, post("/v1/backup/follow", &self.id)?.impatient())?;
        let (cut_at, shards) = (Instant::now(), &cut.shards);
        let (point, bytes, whole) = self.make_point(&client, &cut)?;
        self.write(&point)?;
        let claimed = shards.iter().map(|MarkedShard { cursor, bookmark, .. }| {
            let claim =
                LogClaim { follower: self.id, after: Some(bookmark.first - 1), latest_cut: bookmark.last };
            (cursor.clone(), Some(claim))
        });
        report_saved(&client, cut_at, claimed.collect());
        let (taken_at, shards) = (point.taken_at, shards.len());
        self.last = (point.number, taken_at);
        self.begin_upkeep(&point);
        self.base = Some(point);
        output::line(match (self.connection.json, whole) {
            (true, _) => {
                json!({ "takenAt": taken_at, "bytes": bytes, "shards": shards, "wholeShards": whole })
                    .to_string()
            }
            (false, 0) => format!("Backed up as of {taken_at}, with {} of changes", ByteSize(bytes)),
            (false, _) => format!(
                "Backed up as of {taken_at}, with {whole} of {shards} shards whole, in {}",
                ByteSize(bytes)
            ),
        })
    }

    /// Writes its layer. Returns it with the bytes of that, and the number of shards that were read whole.
    fn make_point(&self, client: &Client, cut: &MarkedCut) -> Result<(Point, u64, usize)> {
        let (number, shards) = (self.last.0 + 1, &cut.shards);
        let now = cut.time_given(Timestamp::now().as_millisecond().cast_unsigned()).cast_signed();
        let taken_at = Timestamp::from_millisecond(now.max(self.last.1.as_millisecond()) + 1)?;
        let (before, mut layers, mut based_at) = match &self.base {
            Some(base) => (&base.shards[..], base.layers.clone(), base.based_at),
            None => (&[][..], Vec::new(), taken_at),
        };
        let Settings { every, renew_every, .. } = self.settings;
        let is_late = taken_at.duration_since(self.last.1).unsigned_abs() > every + every / 4;
        let hurries_at = Instant::now() + if is_late { Duration::ZERO } else { every / 4 };
        let name = layers::name_for(number);
        let draft = layers::draft(&self.archive, &name);
        let (index, layer) = draft.or_discard(|| {
            let index = capture(client, &draft, before, shards, hurries_at, renew_every)?;
            // Otherwise its logs have proved which cluster it is.
            if index.is_whole() {
                self.claim_place(client)?;
            }
            let is_empty = index.runs.is_empty() && index.whole.is_empty();
            (!is_empty).then(|| index.save(&draft, name)).transpose().map(|layer| (index, layer))
        })?;
        if index.is_whole() {
            (layers, based_at) = (Vec::new(), taken_at);
        }
        let bytes = layer.as_ref().map_or(0, |layer| layer.bytes);
        layers.extend(layer);
        let marked = shards.iter().map(|MarkedShard { cursor, bookmark, .. }| Shard {
            first: cursor.range.first,
            last: cursor.range.last,
            era: cursor.era,
            bookmark: *bookmark,
        });
        let point = Point {
            number,
            id: new_id(),
            taken_at,
            layers,
            based_at,
            merging: self.upkeep.as_ref().and_then(|it| Some(it.merge.as_ref()?.1.clone())),
            shards: marked.collect(),
            given_up: given_up(shards.iter().map(|shard| &shard.cursor)),
        };
        Ok((point, bytes, index.whole.len()))
    }

    /// After a disaster, the empty cluster that answers at the old address must not become the latest point.
    fn claim_place(&self, client: &Client) -> Result<()> {
        let status: Cluster = client.call(&Request::new(Method::GET, "/v1/cluster").impatient())?.parse()?;
        let own = Continuous { cluster: status.id.context("the cluster has no id yet")? };
        if self.archive.sealed(MANIFEST)?.is_none() {
            self.archive.seal(MANIFEST, CONTINUOUS_FORMAT, &own)?;
        }
        let (manifest, place) = (self.archive.manifest()?, self.archive.place());
        ensure!(
            manifest.is_continuous(),
            Final(format!("{place} holds a single backup; give each its own place"))
        );
        let is_own = manifest.open::<Continuous>()? == own;
        ensure!(
            is_own,
            Final(format!("{place} holds the backup of another cluster; give each its own place"))
        );
        Ok(())
    }

    fn write(&mut self, point: &Point) -> Result<()> {
        // A write that failed may have arrived, so no other point can be tried in its place.
        let (is_written, follows_on) = loop {
            let before = points::name_of(point.number - 1);
            match point.write(&self.archive).and_then(|it| Ok((it, self.archive.has(&before)?))) {
                Ok(found) => break found,
                Err(error) => eprintln!("The command tries again: {error:#}"),
            }
            std::thread::sleep(self.settings.every);
        };
        // While this command was paused, another may have used the number, and deleted it as too old.
        let is_stale =
            is_written && !follows_on && points::numbers(&self.archive)?.last() > Some(&point.number);
        if is_stale {
            self.archive.delete(&points::name_of(point.number))?;
        }
        if is_stale || !is_written {
            bail!(Final(format!(
                "another `backup --follow` writes to {}, and has taken over",
                self.archive.place()
            )));
        }
        if !follows_on {
            self.checks_at = Instant::now();
        }
        Ok(())
    }

    /// On a thread of its own, since a merge can take much longer than the time between two points.
    fn begin_upkeep(&mut self, point: &Point) {
        let (keep, checks) = (self.settings.keep, Instant::now() >= self.checks_at);
        let merge = upkeep::due_merge(point, keep).map(|first| (first, layers::name_for(point.number + 1)));
        if self.upkeep.is_some() || (merge.is_none() && !checks) {
            return;
        }
        if checks {
            self.checks_at =
                Instant::now() + keep.map_or(LONGEST_UNCHECKED, |it| LONGEST_UNCHECKED.min(it / SWEEPS));
        }
        let (archive, latest, work) = (self.archive.clone(), point.clone(), merge.clone());
        let thread = std::thread::spawn(move || {
            if checks {
                upkeep::check(&archive, &latest)?;
                if let Some(Err(error)) = keep.map(|keep| upkeep::sweep(&archive, &latest, keep)) {
                    eprintln!("Old points could not be deleted: {error:#}");
                }
            }
            work.map(|(first, name)| upkeep::merge(&archive, &latest.layers, first, name)).transpose()
        });
        self.upkeep = Some(Upkeep { point: point.clone(), merge, thread });
    }

    fn end_upkeep(&mut self) {
        let Some(Upkeep { point, merge, thread }) = self.upkeep.take_if(|it| it.thread.is_finished()) else {
            return;
        };
        let outcome = thread.join().expect("the upkeep does not panic");
        // Unless the whole cluster has been taken since.
        let Some(base) = self.base.as_mut().filter(|base| base.layers.starts_with(&point.layers)) else {
            return;
        };
        match (outcome, merge) {
            (Ok(Some(layer)), Some((first, _))) => {
                base.layers.splice(first..point.layers.len(), [layer]);
                base.based_at = if first == 0 { point.taken_at } else { base.based_at };
            }
            (Ok(_), _) => {}
            (Err(error), _) if error.is::<Damaged>() => self.begin_anew(&error),
            (Err(error), _) => eprintln!("The backup's files could not be checked or merged: {error:#}"),
        }
    }
}
