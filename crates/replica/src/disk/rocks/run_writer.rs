//! Writes an import's rows as compressed files, like those that a compaction leaves in the last level.

use tempfile::TempDir;

use super::Rocks;
use super::file_writer::FileWriter;
use super::ingest::Run;
use super::keys::row_key;
use crate::command::Rows;
use crate::disk::leisure::Stints;
use crate::disk::tuning;

pub struct RunWriter {
    /// The last file of the last run.
    open: Option<FileWriter>,
    runs: Vec<Run>,
    file_bytes: u64,
    folder: TempDir,
}

impl RunWriter {
    pub fn new(rocks: &Rocks) -> Result<Self, String> {
        let folder = rocks.folder.new_temporary().map_err(|error| error.to_string())?;
        Ok(Self { open: None, runs: Vec::new(), file_bytes: rocks.limits().file_bytes, folder })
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
            file.put(&row_key(row.table, row.key), value)?;
            if file.bytes() >= self.file_bytes {
                self.end_file()?;
            }
            stints.count(value.len());
        }
        Ok(())
    }

    /// On the disk so far.
    pub fn bytes(&self) -> u64 {
        let ended = self.runs.iter().flat_map(|run| &run.files).map(|(_, bytes)| bytes).sum::<u64>();
        ended + self.open.as_ref().map_or(0, FileWriter::bytes)
    }

    /// The files are synced, and last as long as the folder.
    pub fn finish(mut self) -> Result<(Vec<Run>, TempDir), String> {
        self.end_file()?;
        Ok((self.runs, self.folder))
    }

    fn begin_file(&mut self) -> Result<&mut FileWriter, String> {
        let number = self.runs.len();
        let files = &mut self.runs[number - 1].files;
        let path = self.folder.path().join(format!("{number}-{}", files.len()));
        let file = FileWriter::create(&path, &tuning::imported_file())?;
        files.push((path, 0));
        Ok(self.open.insert(file))
    }

    fn end_file(&mut self) -> Result<(), String> {
        let last = self.runs.last_mut().and_then(|run| run.files.last_mut());
        let Some((file, (_, bytes))) = self.open.take().zip(last) else { return Ok(()) };
        *bytes = file.bytes();
        file.finish()
    }
}
