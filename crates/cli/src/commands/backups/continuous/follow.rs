//! `tidewell backup --follow`.

use std::sync::Arc;
use std::thread::JoinHandle;
use std::time::{Duration, Instant};

use anyhow::{Context, Result, bail, ensure};
use bytesize::ByteSize;
use jiff::Timestamp;
use serde_json::json;
use tidewell_model::Doubt;
use tidewell_model::following::{FollowerId, LogClaim, MarkedCut, MarkedShard};
use tidewell_model::version::Versions;
use ureq::http::Method;

use super::capture::capture;
use super::dates::{Ages, Clock, date_last_points, take_back_leap};
use super::layers::{self, Layer};
use super::leftovers::Notes;
use super::points::{self, Point, Shard};
use super::upkeep;
use crate::client::cluster::Cluster;
use crate::client::{Client, Request, is_refusal};
use crate::commands::backups::archive::{Archive, CONTINUOUS_FORMAT, Continuous, Damaged, MANIFEST};
use crate::commands::backups::cut::{
    OtherVersion, check_can_follow, given_up, latest_time, new_id, report_saved, timestamp,
};
use crate::commands::backups::{fetch, post};
use crate::commands::connection::Connection;
use crate::output;

const RETRY_PAUSE: Duration = Duration::from_secs(2);
const LONGEST_UNCHECKED: Duration = Duration::from_secs(3_600);
/// A sweep lists all files, so there are only so many in the time that points are kept.
const SWEEPS: u32 = 20;
const LONGEST_UNVERIFIED: Duration = Duration::from_secs(86_400);
/// The same for reading all files.
const VERIFICATIONS: u32 = 4;

#[derive(Clone, Copy)]
pub struct Settings {
    pub every: Duration,
    pub keep: Option<Duration>,
    pub renew_every: Duration,
}

impl Settings {
    /// When something is next due that is done so many `times` while a point is kept.
    fn next_turn(self, times: u32, longest: Duration) -> Instant {
        Instant::now() + self.keep.map_or(longest, |keep| longest.min(keep / times))
    }
}

/// Trying again would not help.
#[derive(Debug, thiserror::Error)]
#[error("{0}")]
struct Final(String);

#[derive(Debug, thiserror::Error)]
#[error("another `backup --follow` may have deleted this point's files")]
struct Cleared;

struct Follower<'a> {
    connection: &'a Connection,
    archive: Arc<Archive>,
    settings: Settings,
    id: FollowerId,
    /// The cluster, once the place has proved to be its own.
    owner: Option<Continuous>,
    clock: Clock,
    ages: Option<Ages>,
    notes: Notes,
    /// The number and time of the place's last point.
    last: (u64, Timestamp),
    /// That time is after the cluster's, and was not found to be wrong.
    stays_ahead: bool,
    /// The last point's date is unknown.
    ends_undated: bool,
    /// This command's own that are so. They are printed once they have their dates.
    undated: Vec<Taken>,
    /// The last point, unless it cannot be built on.
    base: Option<Point>,
    /// The last cut has not become a point.
    has_failed: bool,
    upkeep: Option<Upkeep>,
    checks_at: Instant,
    verifies_at: Instant,
}

/// What the command prints of a point.
struct Taken {
    number: u64,
    id: u64,
    cut_at: Instant,
    bytes: u64,
    shards: usize,
    /// The shards that were read whole.
    whole: usize,
}

impl Taken {
    fn print(&self, taken_at: Timestamp, as_json: bool) -> Result<()> {
        let &Self { bytes, shards, whole, .. } = self;
        output::line(match (as_json, whole) {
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
}

struct Upkeep {
    /// The one at which it began.
    point: Point,
    /// The first of the point's layers that it merges, and what they will be called.
    merge: Option<(usize, String)>,
    verifies: bool,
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
            Err(error) if error.is::<Cleared>() => {
                eprintln!("The command goes on from the last point, since {error}");
                follower = Follower::resume(connection, place, settings)?;
            }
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
            ends_undated: sound.as_ref().is_some_and(|it| it.earliest.is_some()),
            undated: Vec::new(),
            last: (number, sound.map_or(Timestamp::MIN, |it| it.taken_at)),
            owner: None,
            clock: Clock::default(),
            ages: settings.keep.map(|keep| Ages::new(keep, settings.every)),
            notes: Notes::read(&archive)?,
            stays_ahead: false,
            base: None,
            has_failed: false,
            upkeep: None,
            checks_at: Instant::now(),
            verifies_at: Instant::now(),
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
        if self.owner.is_none() {
            check_can_follow(&client)?;
            // Otherwise only the logs can show whose the points are.
            if self.base.is_none() || self.archive.has(MANIFEST)? {
                self.claim_place(&client, false)?;
            }
        }
        // Before the cut, whose snapshots are not renewed meanwhile.
        if self.has_failed
            && let Err(error) = self.clear_leftovers(&client)
        {
            eprintln!("Unfinished files could not be deleted: {error:#}");
        }
        let request = post("/v1/backup/follow", &(self.id, Versions::OF_THIS_RELEASE.newest))?;
        let cut: MarkedCut = fetch(&client, request.impatient())?;
        let (cut_at, shards) = (Instant::now(), &cut.shards);
        // Before anything is written, since the place may be full.
        let passed = timestamp(cut.doubt.floor(cut.ended_at))?;
        self.begin_upkeep(passed);
        self.has_failed = true;
        let (point, bytes, whole) =
            self.make_point(&client, &cut, cut_at).inspect_err(|_| self.sweep_without_base(passed))?;
        self.write(&point, || passed + cut_at.elapsed())?;
        let claimed = shards.iter().map(|MarkedShard { cursor, bookmark, .. }| {
            let claim =
                LogClaim { follower: self.id, after: Some(bookmark.first - 1), latest_cut: bookmark.last };
            (cursor.clone(), Some(claim))
        });
        report_saved(&client, cut_at, claimed.collect());
        let Point { number, id, taken_at, earliest, .. } = point;
        let taken = Taken { number, id, cut_at, bytes, shards: shards.len(), whole };
        (self.last, self.ends_undated) = ((number, taken_at), earliest.is_some());
        self.has_failed = false;
        self.base = Some(point);
        if !self.ends_undated {
            return taken.print(taken_at, self.connection.json);
        }
        if self.undated.is_empty() {
            eprintln!(
                "The cluster's time is unknown. Points are taken, and are dated and printed once it is known"
            );
        }
        self.undated.push(taken);
        Ok(())
    }

    /// Writes its layer. Returns it with the bytes of that, and the number of shards that were read whole.
    fn make_point(
        &mut self,
        client: &Client,
        cut: &MarkedCut,
        cut_at: Instant,
    ) -> Result<(Point, u64, usize)> {
        let (number, shards) = (self.last.0 + 1, &cut.shards);
        let known = self.clock.time_of_cut(cut_at, cut.ended_at, cut.doubt);
        let now = timestamp(known.unwrap_or_else(|| latest_time(cut.ended_at, cut.doubt)))?;
        let earliest = known.is_none().then(|| timestamp(cut.doubt.floor(cut.ended_at))).transpose()?;
        let Settings { every, renew_every, .. } = self.settings;
        let is_late = now.duration_since(self.last.1).unsigned_abs() > every + every / 4;
        let hurries_at = Instant::now() + if is_late { Duration::ZERO } else { every / 4 };
        let (name, archive, base) = (layers::name_for(number), self.archive.clone(), self.base.clone());
        let draft = layers::draft(&archive, &name);
        let (index, layer, taken_at) = draft.or_discard(|| {
            let before = base.as_ref().map_or(&[][..], |base| &base.shards);
            let index = capture(client, &draft, before, shards, hurries_at, renew_every)?;
            self.claim_place(client, !index.is_whole())?;
            let is_empty = index.runs.is_empty() && index.whole.is_empty();
            let layer = (!is_empty).then(|| index.save(&draft, name)).transpose()?;
            if known.is_some() {
                self.correct_dates(cut_at, now, cut.doubt)?;
            }
            Ok((index, layer, now.max(self.last.1) + Duration::from_millis(1)))
        })?;
        let (mut layers, based_at) = base
            .filter(|_| !index.is_whole())
            .map_or((Vec::new(), taken_at), |it| (it.layers, it.based_at.min(taken_at)));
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
            earliest,
            layers,
            based_at,
            merging: self.upkeep.as_ref().and_then(|it| Some(it.merge.as_ref()?.1.clone())),
            shards: marked.collect(),
            given_up: given_up(shards.iter().map(|shard| &shard.cursor)),
        };
        Ok((point, bytes, index.whole.len()))
    }

    /// Times rise with the numbers, so one that was far ahead would be passed on to all later points.
    fn correct_dates(&mut self, cut_at: Instant, now: Timestamp, doubt: Doubt) -> Result<()> {
        if self.ends_undated {
            let known = self
                .undated
                .iter()
                .map(|it| (it.id, now - Duration::from_millis((cut_at - it.cut_at).as_millis() as u64)));
            self.last.1 = date_last_points(&self.archive, self.last.0, now, &known.collect())?;
            self.ends_undated = false;
        }
        let is_ahead = !doubt.is_wide() && self.last.1 > now + Duration::from_millis(Doubt::TOLERANCE);
        if is_ahead
            && !self.stays_ahead
            && take_back_leap(&self.archive, self.last.0, now, self.settings.every)?
        {
            self.last.1 = now;
        }
        self.stays_ahead = is_ahead && self.last.1 > now;
        for taken in std::mem::take(&mut self.undated) {
            if let Ok(point) = Point::read(&self.archive, taken.number) {
                taken.print(point.taken_at, self.connection.json)?;
            }
        }
        Ok(())
    }

    /// After a disaster, the empty cluster that answers at the old address must not become the latest point. Nor
    /// must the old one, if it comes back and its place has been given to another.
    ///
    /// `goes_on` if the cluster's logs have shown that it is the one of the last point.
    fn claim_place(&mut self, client: &Client, goes_on: bool) -> Result<()> {
        let place = self.archive.place();
        let own = match &self.owner {
            Some(owner) if goes_on => owner.clone(),
            _ => {
                let status: Cluster =
                    client.call(&Request::new(Method::GET, "/v1/cluster").impatient())?.parse()?;
                Continuous { cluster: status.id.context("the cluster has no id yet")? }
            }
        };
        let found = self.archive.sealed(MANIFEST)?;
        if found.is_none() {
            ensure!(
                goes_on || self.owner.as_ref() == Some(&own) || points::numbers(&self.archive)?.is_empty(),
                Final(format!(
                    "{place} has lost its {MANIFEST}, and its points may be another cluster's; use a new place"
                ))
            );
            self.archive.seal(MANIFEST, CONTINUOUS_FORMAT, &own)?;
        }
        let manifest = found.map_or_else(|| self.archive.manifest(), Ok)?;
        ensure!(
            manifest.is_continuous(),
            Final(format!("{place} holds a single backup; give each its own place"))
        );
        let is_own = manifest.open::<Continuous>()? == own;
        ensure!(
            is_own,
            Final(format!("{place} holds the backup of another cluster; give each its own place"))
        );
        self.owner = Some(own);
        Ok(())
    }

    fn write(&mut self, point: &Point, passed: impl Fn() -> Timestamp) -> Result<()> {
        let attempt = |follower: &Self| {
            let is_written = point.write(&follower.archive)?;
            let follows_on = follower.archive.has(&points::name_of(point.number - 1))?;
            let is_stale = is_written && !follows_on && follower.has_rival(point)?;
            let is_cleared = is_written && follower.notes.show_a_rival(&follower.archive)?;
            anyhow::Ok((is_written, follows_on, is_stale, is_cleared))
        };
        // A write that failed may have arrived, so no other point can be tried in its place.
        let (is_written, follows_on, is_stale, is_cleared) = loop {
            match attempt(self) {
                Ok(found) => break found,
                Err(error) => eprintln!("The command tries again: {error:#}"),
            }
            self.end_upkeep();
            self.begin_upkeep(passed());
            self.sweep_without_base(passed());
            std::thread::sleep(self.settings.every);
        };
        if is_stale || is_cleared {
            self.archive.delete(&points::name_of(point.number))?;
        }
        if is_stale || !is_written {
            bail!(Final(format!(
                "another `backup --follow` writes to {}, and has taken over",
                self.archive.place()
            )));
        }
        ensure!(!is_cleared, Cleared);
        if !follows_on {
            self.checks_at = Instant::now();
        }
        Ok(())
    }

    /// While this command was paused, another may have used the point's number and deleted it as too old, or have
    /// begun anew in a place that was emptied.
    fn has_rival(&self, point: &Point) -> Result<bool> {
        let mut others = points::numbers(&self.archive)?;
        others.retain(|&number| number != point.number);
        Ok(others.last() > Some(&point.number)
            || points::last_sound(&self.archive, &others, Timestamp::MAX)?
                .is_some_and(|it| it.taken_at > self.last.1))
    }

    /// On a thread of its own, since a merge can take much longer than the time between two points.
    ///
    /// `passed` is a time that has surely come.
    fn begin_upkeep(&mut self, passed: Timestamp) {
        let Some(point) = self.base.clone().filter(|_| self.upkeep.is_none()) else { return };
        let (keep, now) = (self.settings.keep, Instant::now());
        let (checks, verifies) = (now >= self.checks_at, now >= self.checks_at.max(self.verifies_at));
        let due = upkeep::due_merge(&point, keep).filter(|_| !self.has_failed);
        let merge = due.map(|first| (first, layers::name_for(point.number + 1)));
        if merge.is_none() && !checks {
            return;
        }
        if checks {
            self.checks_at = self.settings.next_turn(SWEEPS, LONGEST_UNCHECKED);
        }
        // A full place gets no later point until old ones go.
        let end = if self.has_failed { passed } else { passed.min(point.taken_at) };
        let reach = keep.and_then(|keep| end.checked_sub(keep).ok());
        let last_old = self.ages.as_mut().filter(|_| checks).map(|ages| ages.last_old(now, point.number));
        let (archive, latest, work) = (self.archive.clone(), point.clone(), merge.clone());
        let thread = std::thread::spawn(move || {
            if verifies {
                upkeep::verify(&archive, &latest)?;
            } else if checks {
                upkeep::check(&archive, &latest)?;
            }
            if let Some((reach, last_old)) = reach.zip(last_old)
                && let Err(error) = upkeep::sweep(&archive, &latest, reach, last_old)
            {
                eprintln!("Old points could not be deleted: {error:#}");
            }
            work.map(|(first, name)| upkeep::merge(&archive, &latest.layers, first, name)).transpose()
        });
        self.upkeep = Some(Upkeep { point, merge, verifies, thread });
    }

    fn clear_leftovers(&mut self, client: &Client) -> Result<()> {
        // Another cluster's command is left alone.
        if self.last.0 > 0 || self.archive.has(MANIFEST)? {
            self.claim_place(client, false)?;
        }
        let own = self.upkeep.as_ref().and_then(|it| Some(&*it.merge.as_ref()?.1));
        self.notes.clear(&self.archive, self.last.0, self.base.as_ref(), own)
    }

    /// After damage, the whole cluster may not fit until old points go.
    fn sweep_without_base(&mut self, passed: Timestamp) {
        let now = Instant::now();
        if self.base.is_none()
            && now >= self.checks_at
            && let Some(reach) = self.settings.keep.and_then(|keep| passed.checked_sub(keep).ok())
            && let Some(ages) = &mut self.ages
        {
            self.checks_at = self.settings.next_turn(SWEEPS, LONGEST_UNCHECKED);
            if let Err(error) =
                upkeep::sweep_beside_damage(&self.archive, reach, ages.last_old(now, self.last.0))
            {
                eprintln!("Old points could not be deleted: {error:#}");
            }
        }
    }

    fn end_upkeep(&mut self) {
        let Some(Upkeep { point, merge, verifies, thread }) =
            self.upkeep.take_if(|it| it.thread.is_finished())
        else {
            return;
        };
        let outcome = thread.join().expect("the upkeep does not panic");
        if verifies && outcome.is_ok() {
            self.verifies_at = self.settings.next_turn(VERIFICATIONS, LONGEST_UNVERIFIED);
        }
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
