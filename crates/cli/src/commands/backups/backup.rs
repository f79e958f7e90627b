//! `tidewell backup`.

use std::collections::{BTreeMap, VecDeque};
use std::sync::mpsc::{self, RecvTimeoutError};
use std::time::{Duration, Instant, SystemTime};

use anyhow::{Context, Result, ensure};
use bytesize::ByteSize;
use serde_json::json;
use tidewell_model::backup::{Cursor, GivenUp, RowPage};
use tidewell_store::Kind;
use ureq::http::Method;

use super::archive::{Archive, Manifest};
use super::{fetch, post};
use crate::client::{Client, NoAnswer, Request, is_refusal};
use crate::commands::connection::Connection;
use crate::output;

const RENEW: &str = "/v1/backup/renew";
const FILE_BYTES: usize = 8 << 20;
/// A backup that loses its snapshots is given up only after both.
const ATTEMPTS: u32 = 5;
const PATIENCE: Duration = Duration::from_secs(3_600);
const DAMAGE_PAUSE: Duration = Duration::from_secs(2);

#[derive(clap::Args)]
#[command(after_help = "Example: tidewell backup --to s3://backups/monday")]
pub struct Backup {
    /// A folder, or s3://BUCKET/PATH with the settings in AWS_* variables
    #[arg(long, value_name = "PLACE")]
    to: String,
    /// A store drops snapshots that have lain idle for 120 s. Tests shorten both
    #[arg(long, hide = true, default_value = "20s", value_parser = humantime::parse_duration)]
    renew_every: Duration,
    #[command(flatten)]
    connection: Connection,
}

impl Backup {
    pub fn run(self) -> Result<()> {
        let client = self.connection.open()?;
        let manifest =
            take(&client, &Archive::create(&self.to)?, self.renew_every).context("no backup was made")?;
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

/// The manifest names this command's format, which must be that of the cluster's rows.
fn check_version(client: &Client) -> Result<()> {
    const OWN: &str = env!("CARGO_PKG_VERSION");
    let health: serde_json::Value = client.call(&Request::new(Method::GET, "/healthz"))?.parse()?;
    let version = health["version"].as_str().unwrap_or("a version before 0.4.0");
    ensure!(
        version == OWN,
        "the cluster runs {version}, and this command is {OWN}; use the `tidewell` command of the cluster's own version"
    );
    Ok(())
}

fn take(client: &Client, archive: &Archive, renew_every: Duration) -> Result<Manifest> {
    check_version(client)?;
    let (mut attempts, began) = (1, Instant::now());
    loop {
        let cursors: VecDeque<Cursor> = fetch(client, post("/v1/backup", &())?)?;
        let taken_at = humantime::format_rfc3339_seconds(SystemTime::now()).to_string();
        // It stays exact in any reader of JSON.
        let id = rand::random::<u64>() >> 12;
        let given_up = cursors.iter().filter(|it| it.era.first_tenant() > 0);
        let given_up =
            given_up.map(|it| GivenUp { first: it.range.first, last: it.range.last, era: it.era }).collect();
        let mut manifest = Manifest { id, taken_at, spaces: 0, documents: 0, files: Vec::new(), given_up };
        let Err(error) = copy(client, archive, cursors, &mut manifest, renew_every) else {
            return archive.finish(&manifest).map(|()| manifest);
        };
        // The next attempt's files have other names.
        if let Err(error) = archive.discard(&manifest) {
            eprintln!(
                "The files {:013x}-*.rows are not needed, and could not be deleted: {error:#}",
                manifest.id
            );
        }
        let has_lost_a_snapshot = error.is::<NoAnswer>() || is_refusal(&error, "not_found");
        let may_go_on = match attempts < ATTEMPTS {
            // A damaged copy gives up its leadership, and another may be sound.
            true => has_lost_a_snapshot || is_refusal(&error, "load_failed"),
            false => has_lost_a_snapshot && began.elapsed() < PATIENCE,
        };
        if !may_go_on {
            return Err(error);
        }
        eprintln!("The backup starts again: {error:#}");
        if !has_lost_a_snapshot {
            std::thread::sleep(DAMAGE_PAUSE * attempts);
        }
        attempts += 1;
    }
}

/// Takes the shards in turn, which spreads the reads over the stores.
fn copy(
    client: &Client,
    archive: &Archive,
    mut cursors: VecDeque<Cursor>,
    manifest: &mut Manifest,
    renew_every: Duration,
) -> Result<()> {
    let progress = output::progress("Backing up", None);
    let (mut pieces, mut bytes) = (Vec::new(), 0);
    let mut renewal = Renewal { client, every: renew_every, due_at: Instant::now() + renew_every };
    while let Some(cursor) = cursors.pop_front() {
        let page: RowPage = fetch(client, post("/v1/backup/rows", &cursor)?)?;
        for row in page.pieces.iter().flat_map(|piece| &piece.rows) {
            bytes += row.bytes();
            manifest.spaces += u64::from(Kind::of(row) == Kind::Space);
            manifest.documents += u64::from(Kind::of(row) == Kind::Document);
        }
        pieces.extend(page.pieces);
        cursors.extend(page.next);
        renewal.send_if_due(&cursors)?;
        if bytes >= FILE_BYTES || cursors.is_empty() {
            let pieces = std::mem::take(&mut pieces);
            renewal.send_during(&cursors, || archive.add(manifest, &pieces))?;
            bytes = 0;
        }
        progress.set_position(manifest.documents);
    }
    Ok(())
}

/// Keeps the snapshots that have yet to be read, however long an upload or a round of the shards takes.
struct Renewal<'a> {
    client: &'a Client,
    every: Duration,
    due_at: Instant,
}

impl Renewal<'_> {
    fn send_if_due(&mut self, cursors: &VecDeque<Cursor>) -> Result<()> {
        if Instant::now() >= self.due_at {
            for cursor in BTreeMap::from_iter(cursors.iter().map(|it| (it.pin.node, it))).into_values() {
                fetch::<()>(self.client, post(RENEW, cursor)?)?;
            }
            self.due_at = Instant::now() + self.every;
        }
        Ok(())
    }

    fn send_during(
        &mut self,
        cursors: &VecDeque<Cursor>,
        work: impl FnOnce() -> Result<()> + Send,
    ) -> Result<()> {
        let (done, outcome) = mpsc::channel();
        std::thread::scope(|scope| {
            scope.spawn(move || done.send(work()));
            loop {
                match outcome.recv_timeout(self.due_at.saturating_duration_since(Instant::now())) {
                    Err(RecvTimeoutError::Timeout) => self.send_if_due(cursors)?,
                    outcome => return outcome?,
                }
            }
        })
    }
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
