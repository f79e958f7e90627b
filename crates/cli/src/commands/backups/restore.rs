//! `tidewell restore`.

use anyhow::{Context, Result, ensure};
use serde::Deserialize;
use serde_json::json;
use tidewell_model::Name;
use tidewell_model::backup::{Piece, RestoreStep, StoredRow};
use tidewell_model::storage::Table;
use tidewell_store::Kind;
use ureq::http::Method;

use super::archive::{Archive, Manifest};
use super::{one_space, take_steps};
use crate::client::{Client, Request};
use crate::commands::connection::{Connection, InSpace};
use crate::output;

const SPACES_IN_A_BATCH: usize = 1_000;
/// A row that is larger goes alone.
const BYTES_IN_A_BATCH: usize = 8 << 20;
const NOTHING: &str = "nothing was restored";

#[derive(clap::Args)]
#[command(after_help = "The whole backup is checked before anything is written.")]
pub struct Restore {
    /// A folder, or s3://BUCKET/PATH with the settings in AWS_* variables
    #[arg(long, value_name = "PLACE")]
    from: String,
    /// Only this space's documents, programs and secrets, into a cluster that is in use
    #[arg(long)]
    space: Option<Name>,
    #[command(flatten)]
    connection: Connection,
}

impl Restore {
    pub fn run(self) -> Result<()> {
        let archive = Archive::open(&self.from).context(NOTHING)?;
        let manifest = archive.manifest().context(NOTHING)?;
        if let Some(space) = self.space {
            let rows = check(&archive, &manifest, |of, _| *of == space).context(NOTHING)?;
            // What a deletion has left, or has yet to erase, must not replace the name's next tenant.
            let has_it = rows.iter().any(|(_, row)| Kind::of(row) == Kind::Space);
            ensure!(has_it, "{NOTHING}: the backup has no space {space:?}");
            let rows = rows.into_iter().map(|(_, row)| row).collect();
            return one_space::restore(&InSpace { space, connection: self.connection }, rows);
        }
        let client = self.connection.open()?;
        let headers = prepare(&client, &archive, &manifest).context(NOTHING)?;
        write(&client, &archive, &manifest, &headers)
            .context("the restore is unfinished; run it again, to go on from the start")?;
        for_all(&client, &manifest, &headers, |header| RestoreStep::Open(header.value.clone()))
            .context("only some spaces were opened; restore into another empty cluster")?;
        let Manifest { taken_at, spaces, documents, .. } = manifest;
        output::line(match self.connection.json {
            true => json!({ "takenAt": taken_at, "spaces": spaces, "documents": documents }).to_string(),
            false => format!("Restored {spaces} spaces with {documents} documents, as of {taken_at}"),
        })
    }
}

type Rows = Vec<(Name, StoredRow)>;

/// Reads every file, and returns the rows that are wanted.
fn check(
    archive: &Archive,
    manifest: &Manifest,
    is_wanted: impl Fn(&Name, &StoredRow) -> bool,
) -> Result<Rows> {
    let (progress, mut wanted) = (output::progress("Checking", Some(manifest.files.len())), Vec::new());
    for file in progress.wrap_iter(manifest.files.iter()) {
        for Piece { space, rows } in archive.read(file)? {
            wanted.extend(
                rows.into_iter().filter(|row| is_wanted(&space, row)).map(|row| (space.clone(), row)),
            );
        }
    }
    Ok(wanted)
}

/// Checks the backup and the cluster, and returns the spaces' headers.
fn prepare(client: &Client, archive: &Archive, manifest: &Manifest) -> Result<Rows> {
    #[derive(Deserialize)]
    struct Occupancy {
        spaces: u64,
    }
    let Occupancy { spaces } = client.call(&Request::new(Method::GET, "/v1/restore"))?.parse()?;
    ensure!(
        spaces == 0,
        "the cluster is not empty: it has {spaces} spaces. With --space, one can be put back"
    );
    let headers = check(archive, manifest, |_, row| row.table == Table::Spaces)?;
    for_all(client, manifest, &headers, |header| RestoreStep::Check(header.value.clone()))?;
    Ok(headers)
}

fn write(client: &Client, archive: &Archive, manifest: &Manifest, headers: &Rows) -> Result<()> {
    for_all(client, manifest, headers, |_| RestoreStep::Begin)?;
    let progress = output::progress("Restoring", Some(manifest.files.len()));
    progress.wrap_iter(manifest.files.iter()).try_for_each(|file| {
        let mut batches = batches_of(archive.read(file)?).into_iter();
        batches.try_for_each(|steps| take_steps(client, manifest.id, steps))
    })
}

fn batches_of(pieces: Vec<Piece>) -> Vec<Vec<(Name, RestoreStep)>> {
    let (mut batches, mut bytes) = (Vec::<Vec<_>>::new(), 0);
    for Piece { space, rows } in pieces {
        for row in rows {
            bytes += row.bytes();
            if bytes > BYTES_IN_A_BATCH || batches.last().is_none_or(|it| it.len() > SPACES_IN_A_BATCH) {
                bytes = row.bytes();
                batches.push(Vec::new());
            }
            let batch = batches.last_mut().expect("one has been begun");
            match batch.last_mut() {
                Some((of, RestoreStep::Write(rows))) if *of == space => rows.push(row),
                _ => batch.push((space.clone(), RestoreStep::Write(vec![row]))),
            }
        }
    }
    batches
}

fn for_all(
    client: &Client,
    manifest: &Manifest,
    headers: &Rows,
    step: impl Fn(&StoredRow) -> RestoreStep,
) -> Result<()> {
    headers.chunks(SPACES_IN_A_BATCH).try_for_each(|some| {
        take_steps(
            client,
            manifest.id,
            some.iter().map(|(space, header)| (space.clone(), step(header))).collect(),
        )
    })
}
