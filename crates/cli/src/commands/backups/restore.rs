//! `tidewell restore`.

use std::collections::BTreeSet;
use std::time::{Duration, Instant};

use anyhow::{Context, Result, bail, ensure};
use jiff::Timestamp;
use serde_json::json;
use tidewell_model::Name;
use tidewell_model::backup::{Occupancy, Piece, RestoreStep, Restoring, StoredRow, found};
use tidewell_model::settings::Settings;
use tidewell_model::storage::Table;
use tidewell_store::{Kind, settings_in};
use ureq::http::Method;

use super::source::Source;
use super::{Counts, NOTHING, detached, fetch, moment, one_space, post, steps_of, take_all, take_steps};
use crate::client::{Client, Request, is_refusal};
use crate::commands::connection::{Connection, InSpace};
use crate::output;

const UNFIT: &str = "a client has written to one of the backup's spaces first, and nothing was restored; \
                     found another cluster, and keep clients away until the restore is writing";
const UNKNOWN: &str = "The backup knows nothing of later changes. Before you let clients in, delete the spaces that have \
                       been deleted since, whose tokens hold again, and withdraw the rights, senders and secrets that \
                       programs have lost since";
/// A token gives the time of its signing in whole ones.
const SECOND: Duration = Duration::from_secs(1);

#[derive(clap::Args)]
#[command(after_help = "All that is to be restored is checked before anything is written.")]
pub struct Restore {
    /// A folder, or s3://BUCKET/PATH with the settings in AWS_* variables
    #[arg(long, value_name = "PLACE")]
    from: String,
    /// The last point that is not after this time, such as "2027-03-01 14:30" in this machine's zone,
    /// 2027-03-01T13:30:00Z or "10m ago" [default: the latest point]
    #[arg(long, value_name = "TIME", value_parser = moment::parse)]
    at: Option<Timestamp>,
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
        let mut source = Source::open(&self.from, self.at, self.space.clone()).context(NOTHING)?;
        if let Some(space) = self.space {
            let place = InSpace { space, connection: self.connection };
            let at = source.taken_at.parse().ok();
            let library = |name| Source::open(&self.from, at, Some(name));
            return one_space::restore(&place, &mut source, library, self.accept_lost_secrets);
        }
        let taken_at = source.taken_at.clone();
        let unfinished = format!(
            "the restore is unfinished; run it again, with `--at {taken_at}` if there are later points by now"
        );
        let run = Run { client: self.connection.open()?, id: source.id, unfinished };
        let mut counts = Counts::default();
        let keyed = run.check_has_room(Request::new(Method::GET, "/v1/restore")).context(NOTHING)?.keyed;
        let mut settings = None;
        let (headers, progress) = run
            .prepare(&mut source, &mut counts, &mut settings, self.accept_lost_secrets)
            .context(NOTHING)?;
        let began = Instant::now();
        if progress == Progress::Unwritten {
            run.begin(&headers)?;
        }
        run.finish(&mut source, &headers, settings, &progress).context(run.unfinished.clone())?;
        if let Progress::Unsure(open) = progress {
            bail!(
                "the spaces that were closed are now restored, but {} were open already, such as {:?}, and stay as they \
                 are. If tidewell 0.2.0 had begun to open them, all is done. If clients wrote to them first, they lack \
                 the backup's data: use `restore --space` for each",
                open.len(),
                open.first().expect("some are open")
            );
        }
        for (space, _) in headers.iter().filter(|(_, header)| Kind::of(header) == Kind::Closed) {
            eprintln!(
                "The space {space:?} was being restored at that time, and is closed until `restore --space` is run again"
            );
        }
        // No token that is signed after this command may seem older than the restore.
        std::thread::sleep(SECOND.saturating_sub(began.elapsed()));
        eprintln!("{UNKNOWN}");
        if let Some(id) = keyed {
            eprintln!(
                "New spaces take only tokens that are signed with this cluster's own key. Give your servers the key that \
                 `tidewell token --signing-key --cluster {id}` prints"
            );
        }
        let Counts { spaces, documents } = counts;
        output::line(match self.connection.json {
            true => json!({ "takenAt": taken_at, "spaces": spaces, "documents": documents }).to_string(),
            false => format!("Restored {spaces} spaces with {documents} documents, as of {taken_at}"),
        })
    }
}

/// How far earlier runs have got.
#[derive(PartialEq)]
enum Progress {
    Unwritten,
    Written,
    /// These spaces are open, and nothing shows who opened them, since all others are empty in the backup.
    Unsure(BTreeSet<Name>),
}

/// The restore of a whole cluster.
struct Run {
    client: Client,
    /// The backup's.
    id: u64,
    /// What a failure tells the operator.
    unfinished: String,
}

impl Run {
    /// Checks the backup against the cluster. Returns the spaces' headers too.
    fn prepare(
        &self,
        source: &mut Source,
        counts: &mut Counts,
        settings: &mut Option<Settings>,
        accepts_lost_secrets: bool,
    ) -> Result<(Vec<(Name, StoredRow)>, Progress)> {
        let is_header = |row: &StoredRow| row.table == Table::Spaces;
        // One row of each format shows whether the cluster's version has it.
        let mut formats = BTreeSet::new();
        let mut is_wanted = |row: &&StoredRow| {
            let is_secret = Kind::of(row) == Kind::Secret;
            !(is_secret && accepts_lost_secrets)
                && (formats.insert(row.value.first().copied()) || is_secret || is_header(row))
        };
        let (mut pieces, mut filled) = (Vec::new(), BTreeSet::new());
        source.read("Checking", |batch| {
            counts.add(&batch);
            for Piece { space, rows } in batch {
                for row in rows.iter().filter(|_| space == Name::library()) {
                    *settings = settings_in(row)?.or(settings.take());
                }
                if rows.iter().any(|row| matches!(Kind::of(row), Kind::Document | Kind::Program)) {
                    filled.insert(space.clone());
                }
                let rows = Vec::from_iter(rows.iter().filter(&mut is_wanted).map(detached));
                pieces.extend((!rows.is_empty()).then_some(Piece { space, rows }));
            }
            Ok(())
        })?;
        let firsts = pieces.iter().map(|piece| (piece.space.clone(), piece.rows[0].clone()));
        let headers = Vec::from_iter(firsts.filter(|(_, row)| is_header(row)));
        // A space that a client has begun by now may have versions of the old cluster. A later one cannot.
        let given_up = serde_json::to_string(&source.given_up)?;
        let Occupancy { restoring, .. } =
            self.check_has_room(Request::new(Method::POST, "/v1/restore/begin").body(given_up).repeatable())?;
        let progress = match restoring {
            Some(Restoring::Sealed(_)) => Progress::Written,
            Some(Restoring::Begun(_)) => self.probe(&headers, &filled)?,
            _ => Progress::Unwritten,
        };
        if progress != Progress::Unwritten {
            // Some spaces may be open already.
            pieces.iter_mut().for_each(|piece| piece.rows.retain(|row| !is_header(row)));
        }
        self.take(steps_of(pieces, RestoreStep::Check))?;
        Ok((headers, progress))
    }

    /// 0.2.0 opened spaces without a seal. Rows come only once all spaces are closed, so if a closed one has any,
    /// the open ones were opened by the restore, after its last row.
    fn probe(&self, headers: &[(Name, StoredRow)], filled: &BTreeSet<Name>) -> Result<Progress> {
        let (mut open, mut is_written) = (BTreeSet::new(), false);
        for (space, _) in headers {
            let probe = vec![(space.clone(), RestoreStep::Probe)];
            let Some(state) = take_steps(&self.client, self.id, probe)? else {
                return Ok(Progress::Unwritten);
            };
            is_written |= state == found::WRITTEN;
            open.extend((state == found::OPEN).then(|| space.clone()));
        }
        Ok(match open.is_empty() {
            false if is_written => Progress::Written,
            false if filled.is_subset(&open) => Progress::Unsure(open),
            _ => Progress::Unwritten,
        })
    }

    fn check_has_room(&self, question: Request) -> Result<Occupancy> {
        let occupancy @ Occupancy { spaces, restoring, .. } = self.client.call(&question)?.parse()?;
        match restoring {
            // Clients may have begun other spaces since.
            Some(Restoring::Begun(id) | Restoring::Sealed(id)) if id == self.id => {}
            Some(Restoring::Begun(_) | Restoring::Sealed(_)) => {
                bail!(
                    "the cluster holds an unfinished restore of another backup, or of another point, which --at can name"
                )
            }
            _ => ensure!(
                spaces == 0,
                "the cluster is not empty: it has {spaces} spaces. With --space, one can be put back"
            ),
        }
        Ok(occupancy)
    }

    fn begin(&self, headers: &[(Name, StoredRow)]) -> Result<()> {
        self.take(headers.iter().map(|(space, _)| (space.clone(), RestoreStep::Begin))).map_err(|error| {
            let is_taken = is_refusal(&error, "bad_request") || is_refusal(&error, "not_found");
            error.context(if is_taken { UNFIT.into() } else { self.unfinished.clone() })
        })
    }

    fn finish(
        &self,
        source: &mut Source,
        headers: &[(Name, StoredRow)],
        settings: Option<Settings>,
        progress: &Progress,
    ) -> Result<()> {
        let for_all = |step: fn(&StoredRow) -> RestoreStep| {
            self.take(headers.iter().map(|(space, header)| (space.clone(), step(header))))
        };
        if *progress != Progress::Written {
            source.read("Restoring", |mut pieces| {
                pieces.retain(|it| !matches!(progress, Progress::Unsure(open) if open.contains(&it.space)));
                self.take(steps_of(pieces, RestoreStep::Write))
            })?;
        }
        for_all(|_| RestoreStep::Seal)?;
        // Before any space opens, since the command cannot be run again once all have.
        if let Some(settings) = settings {
            fetch::<()>(&self.client, post("/v1/restore/settings", &settings)?)?;
        }
        for_all(|header| RestoreStep::Open(header.value.clone()))
    }

    fn take(&self, steps: impl Iterator<Item = (Name, RestoreStep)>) -> Result<()> {
        take_all(&self.client, self.id, steps)
    }
}
