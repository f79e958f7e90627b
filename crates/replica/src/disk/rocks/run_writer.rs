//! Writes an import's rows as compressed files, like those that a compaction leaves in the last level.

use std::path::PathBuf;

use rocksdb::{Options, SstFileWriter};
use tempfile::TempDir;

use super::Rocks;
use super::ingest::Run;
use super::keys::row_key;
use crate::command::Rows;
use crate::disk::leisure::Stints;
use crate::disk::tuning;

self_cell::self_cell!(
    struct OpenFile {
        owner: Options,
        #[covariant]
        dependent: SstFileWriter,
    }
);

pub struct RunWriter {
    /// The last file of the last run.
    open: Option<OpenFile>,
    runs: Vec<Run>,
    file_bytes: u64,
    folder: TempDir,
}

impl RunWriter {
    pub fn new(rocks: &Rocks) -> Result<Self, String> {
        let folder = rocks.folder.new_temporary().map_err(|error| error.to_string())?;
        Ok(Self { open: None, runs: Vec::new(), file_bytes: rocks.scale().file_bytes(), folder })
    }

    /// A file holds one table, or it would span other shards' rows.
    pub fn write(&mut self, rows: Rows<'_>, stints: &mut Stints) -> Result<(), String> {
        for row in rows {
            if self.runs.last().is_none_or(|run| run.table != row.table) {
                self.end_file()?;
                self.runs.push(Run { table: row.table, files: Vec::new() });
            }
            let value = row.value.ok_or("a snapshot deletes a row")?;
            let file = match &mut self.open {
                Some(file) => file,
                None => self.begin_file()?,
            };
            file.with_dependent_mut(|_, file| file.put(row_key(row.table, row.key), value))?;
            if file.borrow_dependent().file_size() >= self.file_bytes {
                self.end_file()?;
            }
            stints.count(value.len());
        }
        Ok(())
    }

    /// On the disk so far.
    pub fn bytes(&self) -> u64 {
        let ended = self.runs.iter().flat_map(|run| &run.files).map(|(_, bytes)| bytes).sum::<u64>();
        ended + self.open.as_ref().map_or(0, |file| file.borrow_dependent().file_size())
    }

    /// The files are synced, and last as long as the folder.
    pub fn finish(mut self) -> Result<(Vec<Run>, TempDir), String> {
        self.end_file()?;
        Ok((self.runs, self.folder))
    }

    fn begin_file(&mut self) -> Result<&mut OpenFile, rocksdb::Error> {
        let number = self.runs.len();
        let files = &mut self.runs[number - 1].files;
        let path: PathBuf = self.folder.path().join(format!("{number}-{}", files.len()));
        let file = self
            .open
            .insert(OpenFile::new(tuning::imported_file(), |options| SstFileWriter::create(options)));
        file.borrow_dependent().open(&path)?;
        files.push((path, 0));
        Ok(file)
    }

    fn end_file(&mut self) -> Result<(), rocksdb::Error> {
        let last = self.runs.last_mut().and_then(|run| run.files.last_mut());
        let Some((mut file, (_, bytes))) = self.open.take().zip(last) else { return Ok(()) };
        *bytes = file.borrow_dependent().file_size();
        file.with_dependent_mut(|_, file| file.finish())
    }
}
