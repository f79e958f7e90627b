//! `tidewell restore`.

use std::collections::BTreeSet;

use anyhow::{Context, Result, bail, ensure};
use serde_json::json;
use tidewell_model::Name;
use tidewell_model::backup::{Occupancy, Piece, RestoreStep, Restoring, StoredRow, found};
use tidewell_model::storage::Table;
use tidewell_store::{Contents, Kind};
use ureq::http::Method;

use super::archive::{Archive, Manifest};
use super::{NOTHING, one_space, steps_of, take_all, take_steps};
use crate::client::{Client, Request, is_refusal};
use crate::commands::connection::{Connection, InSpace};
use crate::output;

const UNFINISHED: &str = "the restore is unfinished; run it again";
const UNFIT: &str = "a client has written to one of the backup's spaces first, and nothing was restored; \
                     found another cluster, and keep clients away until the restore is writing";

#[derive(clap::Args)]
#[command(after_help = "The whole backup is checked before anything is written.")]
pub struct Restore {
    /// A folder, or s3://BUCKET/PATH with the settings in AWS_* variables
    #[arg(long, value_name = "PLACE")]
    from: String,
    /// Only this space's documents, programs and secrets, into a cluster that is in use
    #[arg(long)]
    space: Option<Name>,
    /// Go on although the cluster cannot open some of the programs' secrets, which must then be set again
    #[arg(long)]
    accept_lost_secrets: bool,
    #[command(flatten)]
    connection: Connection,
}

impl Restore {
    pub fn run(self) -> Result<()> {
        let archive = Archive::open(&self.from).context(NOTHING)?;
        let manifest = archive.manifest().context(NOTHING)?;
        if let Some(space) = self.space {
            let contents = contents_of(&archive, &manifest, &space).context(NOTHING)?;
            let place = InSpace { space, connection: self.connection };
            return one_space::restore(&place, contents, self.accept_lost_secrets);
        }
        let run = Run { client: self.connection.open()?, archive: &archive, manifest: &manifest };
        let (headers, is_written) = run.prepare(self.accept_lost_secrets).context(NOTHING)?;
        if !is_written {
            run.begin(&headers)?;
        }
        run.finish(&headers, is_written).context(UNFINISHED)?;
        let Manifest { taken_at, spaces, documents, .. } = manifest;
        output::line(match self.connection.json {
            true => json!({ "takenAt": taken_at, "spaces": spaces, "documents": documents }).to_string(),
            false => format!("Restored {spaces} spaces with {documents} documents, as of {taken_at}"),
        })
    }
}

/// Reads every file, and returns the rows that are wanted.
fn check(
    archive: &Archive,
    manifest: &Manifest,
    is_wanted: impl Fn(&Name, &StoredRow) -> bool,
) -> Result<Vec<Piece>> {
    let (progress, mut wanted) = (output::progress("Checking", Some(manifest.files.len())), Vec::new());
    for file in progress.wrap_iter(manifest.files.iter()) {
        for Piece { space, rows } in archive.read(file)? {
            let rows = Vec::from_iter(rows.iter().filter(|row| is_wanted(&space, row)).cloned());
            wanted.extend((!rows.is_empty()).then_some(Piece { space, rows }));
        }
    }
    Ok(wanted)
}

fn contents_of(archive: &Archive, manifest: &Manifest, space: &Name) -> Result<Contents> {
    let pieces = check(archive, manifest, |of, _| of == space)?;
    let rows = Vec::from_iter(pieces.into_iter().flat_map(|piece| piece.rows));
    // What a deletion has left, or has yet to erase, must not replace the name's next tenant.
    ensure!(rows.iter().any(|row| Kind::of(row) == Kind::Space), "the backup has no space {space:?}");
    Ok(Contents::of(rows)?)
}

/// The restore of a whole cluster.
struct Run<'a> {
    client: Client,
    archive: &'a Archive,
    manifest: &'a Manifest,
}

impl Run<'_> {
    /// Checks the backup and the cluster. Returns the spaces' headers, and whether an earlier run has written all rows.
    fn prepare(&self, accepts_lost_secrets: bool) -> Result<(Vec<(Name, StoredRow)>, bool)> {
        self.check_has_room(Request::new(Method::GET, "/v1/restore"))?;
        let is_header = |row: &StoredRow| row.table == Table::Spaces;
        let mut pieces = check(self.archive, self.manifest, |_, row| {
            is_header(row) || (!accepts_lost_secrets && Kind::of(row) == Kind::Secret)
        })?;
        let firsts = pieces.iter().map(|piece| (piece.space.clone(), piece.rows[0].clone()));
        let headers = Vec::from_iter(firsts.filter(|(_, row)| is_header(row)));
        // A space that a client has begun by now may have versions of the old cluster. A later one cannot.
        let given_up = serde_json::to_string(&self.manifest.given_up)?;
        let restoring =
            self.check_has_room(Request::new(Method::POST, "/v1/restore/begin").body(given_up).repeatable())?;
        let is_written = match restoring {
            Some(Restoring::Sealed(_)) => true,
            Some(Restoring::Begun(_)) => self.is_half_opened(&headers)?,
            _ => false,
        };
        if is_written {
            // Some spaces may be open already.
            pieces.iter_mut().for_each(|piece| piece.rows.retain(|row| !is_header(row)));
        }
        self.take(steps_of(pieces, RestoreStep::Check))?;
        Ok((headers, is_written))
    }

    /// 0.2.0 opened spaces without a seal. Rows come only once all spaces are closed, so if a closed one has any,
    /// the open ones were opened by the restore, after its last row.
    fn is_half_opened(&self, headers: &[(Name, StoredRow)]) -> Result<bool> {
        let mut states = BTreeSet::new();
        for (space, _) in headers {
            let probe = vec![(space.clone(), RestoreStep::Probe)];
            let Some(state) = take_steps(&self.client, self.manifest.id, probe)? else { return Ok(false) };
            states.insert(state);
        }
        Ok(states.contains(found::OPEN) && states.contains(found::WRITTEN))
    }

    /// Returns how far an earlier run has got.
    fn check_has_room(&self, question: Request) -> Result<Option<Restoring>> {
        let Occupancy { spaces, restoring } = self.client.call(&question)?.parse()?;
        match restoring {
            // Clients may have begun other spaces since.
            Some(Restoring::Begun(id) | Restoring::Sealed(id)) if id == self.manifest.id => {}
            Some(Restoring::Begun(_) | Restoring::Sealed(_)) => {
                bail!("the cluster holds an unfinished restore of another backup")
            }
            _ => ensure!(
                spaces == 0,
                "the cluster is not empty: it has {spaces} spaces. With --space, one can be put back"
            ),
        }
        Ok(restoring)
    }

    fn begin(&self, headers: &[(Name, StoredRow)]) -> Result<()> {
        self.take(headers.iter().map(|(space, _)| (space.clone(), RestoreStep::Begin))).map_err(|error| {
            let is_taken = is_refusal(&error, "bad_request") || is_refusal(&error, "not_found");
            error.context(if is_taken { UNFIT } else { UNFINISHED })
        })
    }

    fn finish(&self, headers: &[(Name, StoredRow)], is_written: bool) -> Result<()> {
        let for_all = |step: fn(&StoredRow) -> RestoreStep| {
            self.take(headers.iter().map(|(space, header)| (space.clone(), step(header))))
        };
        if !is_written {
            let files = &self.manifest.files;
            for file in output::progress("Restoring", Some(files.len())).wrap_iter(files.iter()) {
                self.take(steps_of(self.archive.read(file)?, RestoreStep::Write))?;
            }
        }
        for_all(|_| RestoreStep::Seal)?;
        for_all(|header| RestoreStep::Open(header.value.clone()))
    }

    fn take(&self, steps: impl Iterator<Item = (Name, RestoreStep)>) -> Result<()> {
        take_all(&self.client, self.manifest.id, steps)
    }
}
