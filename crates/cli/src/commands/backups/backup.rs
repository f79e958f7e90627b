//! `tidewell backup`.

use std::time::{Duration, Instant};

use anyhow::{Result, ensure};
use bytesize::ByteSize;
use indicatif::ProgressBar;
use serde_json::json;
use tidewell_model::backup::{Cursor, Cut};

use super::archive::{Archive, Draft, Manifest, RowFile, Unconfirmed};
use super::continuous::{Settings, follow, numbers};
use super::cut::{
    Reader, check_version, given_up, is_time_known, latest_time, new_id, report_saved, side_by_side,
    timestamp,
};
use super::{Counts, Unreachable, fetch, post};
use crate::client::{Client, NoAnswer, is_refusal};
use crate::commands::connection::Connection;
use crate::output;

const FILE_BYTES: usize = 8 << 20;
/// A backup that loses its snapshots is given up only after both.
const ATTEMPTS: u32 = 5;
const PATIENCE: Duration = Duration::from_secs(3_600);
const PAUSE: Duration = Duration::from_secs(2);
const UNCONFIRMED: &str = "all rows were written, but the place may hold this backup, an earlier one or none; \
                           back up to another place to be sure";

#[derive(clap::Args)]
#[command(
    after_help = "Examples:\n  tidewell backup --to s3://backups/monday\n  tidewell backup --to s3://backups/live --follow --keep 7d"
)]
pub struct Backup {
    /// A folder, or s3://BUCKET/PATH with the settings in AWS_* variables
    #[arg(long, value_name = "PLACE")]
    to: String,
    /// Go on, and add a point to restore to every 20 s. Run again, it goes on where it stopped
    #[arg(long)]
    follow: bool,
    /// How far back a restore can go, such as 36h or 7d [default: nothing is deleted]
    #[arg(long, value_name = "TIME", requires = "follow", value_parser = humantime::parse_duration)]
    keep: Option<Duration>,
    /// A point can fail, and still no minute be lost. Tests shorten it
    #[arg(long, hide = true, default_value = "20s", value_parser = humantime::parse_duration)]
    every: Duration,
    /// A store drops snapshots that have lain idle for 120 s. Tests shorten both
    #[arg(long, hide = true, default_value = "20s", value_parser = humantime::parse_duration)]
    renew_every: Duration,
    #[command(flatten)]
    connection: Connection,
}

impl Backup {
    pub fn run(self) -> Result<()> {
        if self.follow {
            let settings = Settings { every: self.every, keep: self.keep, renew_every: self.renew_every };
            return follow(&self.connection, &self.to, settings);
        }
        let (client, archive) = (self.connection.open()?, Archive::create(&self.to)?);
        archive.check_is_free()?;
        // A single backup needs no right to list.
        let has_points = numbers(&archive).is_ok_and(|it| !it.is_empty());
        ensure!(!has_points, "{} holds a continuous backup; give each its own place", self.to);
        let manifest = take(&client, &archive, self.renew_every).map_err(|error| {
            let outcome = if error.is::<Unconfirmed>() { UNCONFIRMED } else { "no backup was made" };
            error.context(outcome)
        })?;
        let Manifest { taken_at, spaces, documents, files, .. } = manifest;
        let bytes: u64 = files.iter().map(|file| file.bytes).sum();
        output::line(match self.connection.json {
            true => json!({ "takenAt": taken_at, "spaces": spaces, "documents": documents, "bytes": bytes })
                .to_string(),
            false => format!(
                "Backed up {spaces} spaces with {documents} documents, as of {taken_at}, in {}",
                ByteSize(bytes)
            ),
        })
    }
}

fn take(client: &Client, archive: &Archive, renew_every: Duration) -> Result<Manifest> {
    check_version(client)?;
    let cut = || fetch::<Cut>(client, post("/v1/backup", &())?);
    // A cluster that gives no first cut is not waited for.
    let (mut attempts, began, mut next) = (1, Instant::now(), Ok(cut()?));
    loop {
        let error = match next.and_then(|cut| save(client, archive, cut, renew_every)) {
            Ok(manifest) => return Ok(manifest),
            Err(error) => error,
        };
        let (is_down, is_damaged) = (error.is::<Unreachable>(), is_refusal(&error, "load_failed"));
        let has_lost_a_snapshot = is_down || error.is::<NoAnswer>() || is_refusal(&error, "not_found");
        let may_go_on = match attempts < ATTEMPTS {
            // A damaged copy gives up its leadership, and another may be sound.
            true => has_lost_a_snapshot || is_damaged,
            false => has_lost_a_snapshot && began.elapsed() < PATIENCE,
        };
        if !may_go_on {
            return Err(error);
        }
        eprintln!("The backup starts again: {error:#}");
        if is_down || is_damaged {
            std::thread::sleep(PAUSE * attempts.min(ATTEMPTS));
        }
        (attempts, next) = (attempts + 1, cut());
    }
}

fn save(client: &Client, archive: &Archive, cut: Cut, renew_every: Duration) -> Result<Manifest> {
    let Cut { cursors, ended_at, doubt } = cut;
    let (taken_at, cut_at) = (timestamp(latest_time(ended_at, doubt) + 1)?.to_string(), Instant::now());
    let (id, progress) = (new_id(), output::progress("Backing up", None));
    let draft = archive.draft(format!("{id:013x}-"));
    let read = |reader: &Reader<'_>, cursors: &[Cursor]| copy(reader, cursors, &draft, &progress);
    let parts = draft.or_discard(|| side_by_side(client, &cursors, |it| vec![it], renew_every, read))?;
    let manifest = Manifest {
        id,
        taken_at,
        spaces: parts.iter().map(|(_, counts)| counts.spaces).sum(),
        documents: parts.iter().map(|(_, counts)| counts.documents).sum(),
        files: parts.into_iter().flat_map(|(files, _)| files).collect(),
        given_up: given_up(cursors.iter()),
    };
    archive.finish(&manifest, &draft)?;
    if !is_time_known(doubt) {
        let earliest = timestamp(doubt.earliest(ended_at))?;
        eprintln!("The cluster's time is unknown, so this backup may be as old as {earliest}");
    }
    report_saved(client, cut_at, cursors.into_iter().map(|cursor| (cursor, None)).collect());
    Ok(manifest)
}

fn copy(
    reader: &Reader<'_>,
    cursors: &[Cursor],
    draft: &Draft<'_>,
    progress: &ProgressBar,
) -> Result<(Vec<RowFile>, Counts)> {
    let (mut files, mut counts, mut pieces, mut bytes) = (Vec::new(), Counts::default(), Vec::new(), 0);
    for cursor in cursors {
        reader.read_rows(cursor, |page| {
            let before = counts.documents;
            counts.add(&page);
            progress.inc(counts.documents - before);
            bytes += page.iter().flat_map(|piece| &piece.rows).map(|row| row.bytes()).sum::<usize>();
            pieces.extend(page);
            if bytes >= FILE_BYTES {
                files.push(draft.add("rows", postcard::to_stdvec(&std::mem::take(&mut pieces))?)?);
                bytes = 0;
            }
            Ok(())
        })?;
    }
    if !pieces.is_empty() {
        files.push(draft.add("rows", postcard::to_stdvec(&pieces)?)?);
    }
    Ok((files, counts))
}

#[cfg(test)]
mod tests {
    use super::*;

    fn default_of<A: clap::Args>(flag: &str) -> Duration {
        let command = A::augment_args(clap::Command::new("tidewell"));
        let flag = command.get_arguments().find(|it| it.get_id() == flag).unwrap();
        humantime::parse_duration(flag.get_default_values()[0].to_str().unwrap()).unwrap()
    }

    #[test]
    fn by_default_a_snapshot_is_renewed_long_before_it_lapses() {
        let idle = default_of::<tidewell_node::Options>("snapshot_idle");
        assert!(idle.as_secs() >= 120 && 4 * default_of::<Backup>("renew_every") <= idle);
    }
}
