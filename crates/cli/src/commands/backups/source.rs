//! The state that a restore reads: a single backup, or one point of a continuous one.

use std::io::{Read, Seek, Write};

use anyhow::{Context, Result, ensure};
use jiff::Timestamp;
use tempfile::SpooledTempFile;
use tidewell_model::Name;
use tidewell_model::backup::{GivenUp, Piece};
use tidewell_model::storage::HashRange;

use super::archive::{Archive, Damaged, Manifest, RowFile};
use super::continuous::{Point, numbers, point_at};
use crate::output;

const TRY_EARLIER: &str = "this point cannot be read, though an earlier one may, with --at";
const NO_COPY: &str = "the space's rows cannot be kept in a temporary file; TMPDIR names its folder";
const COPY_IN_MEMORY: usize = 8 << 20;

pub struct Source {
    pub id: u64,
    pub taken_at: String,
    pub given_up: Vec<GivenUp>,
    archive: Archive,
    rows: Rows,
    /// The only one that is wanted.
    space: Option<Name>,
}

enum Rows {
    Files(Vec<RowFile>),
    Layers(Box<Point>),
    Copied(Spool),
}

/// A follower may delete a point at any time, and must not leave a space closed by that. So its rows are read once.
struct Spool {
    file: SpooledTempFile,
    /// Of each batch.
    lengths: Vec<usize>,
}

impl Spool {
    fn add(&mut self, pieces: &[Piece]) -> Result<()> {
        let bytes = postcard::to_stdvec(pieces)?;
        self.lengths.push(bytes.len());
        self.file.write_all(&bytes).context(NO_COPY)
    }

    fn read(&mut self, what: &'static str, mut visit: impl FnMut(Vec<Piece>) -> Result<()>) -> Result<()> {
        self.file.rewind().context(NO_COPY)?;
        for &length in output::progress(what, Some(self.lengths.len())).wrap_iter(self.lengths.iter()) {
            let mut bytes = vec![0; length];
            self.file.read_exact(&mut bytes).context(NO_COPY)?;
            visit(postcard::from_bytes(&bytes)?)?;
        }
        Ok(())
    }
}

impl Source {
    pub fn open(place: &str, at: Option<Timestamp>, space: Option<Name>) -> Result<Self> {
        let archive = Archive::open(place)?;
        let manifest = archive.manifest();
        let is_continuous = match &manifest {
            Ok(manifest) => manifest.is_continuous(),
            // A point needs nothing of it.
            Err(error) => error.is::<Damaged>() && numbers(&archive).is_ok_and(|it| !it.is_empty()),
        };
        if is_continuous {
            let point = point_at(&archive, at)?;
            if let Some(earliest) = point.earliest {
                eprintln!(
                    "This point was taken while clocks disagreed, between {earliest} and {}",
                    point.taken_at
                );
            }
            let (id, taken_at, given_up) = (point.id, point.taken_at.to_string(), point.given_up.clone());
            return Ok(Self { id, taken_at, given_up, archive, rows: Rows::Layers(point.into()), space });
        }
        let Manifest { id, taken_at, files, given_up, .. } = manifest?.open()?;
        if let Some(at) = at {
            ensure!(
                taken_at.parse::<Timestamp>()? <= at,
                "{place} holds one backup, as of {taken_at}, which is after {at}"
            );
        }
        Ok(Self { id, taken_at, given_up, archive, rows: Rows::Files(files), space })
    }

    /// Visits its rows a batch at a time, those of each space in order. A later pass skips the files that had none.
    pub fn read(
        &mut self,
        what: &'static str,
        mut visit: impl FnMut(Vec<Piece>) -> Result<()>,
    ) -> Result<()> {
        let Self { archive, space, .. } = self;
        let chosen = |mut pieces: Vec<Piece>| {
            pieces.retain(|piece| space.as_ref().is_none_or(|space| piece.space == *space));
            (!pieces.is_empty()).then_some(pieces)
        };
        match &mut self.rows {
            Rows::Files(files) => {
                let mut wanted = Vec::new();
                for file in output::progress(what, Some(files.len())).wrap_iter(files.iter()) {
                    let pieces = postcard::from_bytes(&archive.read(file)?)
                        .with_context(|| format!("{} is not a file of rows", archive.path(&file.name)))?;
                    wanted.extend(chosen(pieces).map(&mut visit).transpose()?.map(|()| file.clone()));
                }
                *files = wanted;
            }
            Rows::Layers(point) => {
                let hash = space.as_ref().map(Name::space_hash);
                let wanted = hash.map_or(HashRange::ALL, |hash| HashRange { first: hash, last: hash });
                let progress = output::progress(what, None);
                let mut copy =
                    hash.map(|_| Spool { file: SpooledTempFile::new(COPY_IN_MEMORY), lengths: Vec::new() });
                for pieces in point.pieces(archive, wanted).context(TRY_EARLIER)? {
                    let pieces = pieces.context(TRY_EARLIER)?;
                    progress.inc(pieces.iter().map(|piece| piece.rows.len() as u64).sum());
                    let Some(pieces) = chosen(pieces) else { continue };
                    copy.iter_mut().try_for_each(|copy| copy.add(&pieces))?;
                    visit(pieces)?;
                }
                if let Some(copy) = copy {
                    self.rows = Rows::Copied(copy);
                }
            }
            Rows::Copied(copy) => copy.read(what, visit)?,
        }
        Ok(())
    }
}
