//! A store on a disk whose syncs and reads fail.

mod kernel;
mod reads;
mod starts;
mod syncs;
mod tails;

use std::fs;
use std::path::{Path, PathBuf};
use std::sync::Arc;

use tidewell_model::storage::Table;
use tidewell_replica::disk::{DataFolder, Disk};
use tidewell_replica::{Engine, EngineWrite, WriteError};

fn open(path: &Path) -> Disk {
    Disk::open(&Arc::new(DataFolder::lock(path, "store").unwrap()), 64 << 20).unwrap()
}

/// The first whose name has `part`.
fn file_in(folder: PathBuf, part: &str) -> PathBuf {
    let files = fs::read_dir(folder).unwrap().map(Result::unwrap);
    files.filter(|it| it.file_name().to_str().unwrap().contains(part)).map(|it| it.path()).min().unwrap()
}

/// The largest.
fn file_of_rows(folder: PathBuf) -> PathBuf {
    let files = fs::read_dir(folder).unwrap().map(|it| it.unwrap().path());
    let files = files.filter(|it| it.extension().is_some_and(|it| it == "sst"));
    files.max_by_key(|it| it.metadata().unwrap().len()).unwrap()
}

fn write_rows(disk: &mut Disk, count: u64, bytes: usize) -> Result<(), WriteError> {
    for row in 0..count {
        let (key, value) = (&[7, row].map(u64::to_be_bytes).concat(), &vec![7; bytes]);
        disk.engine.write(&[EngineWrite::Put { table: Table::Data, key, value }])?;
    }
    let (done, flushed) = std::sync::mpsc::channel();
    disk.engine.flush(move |result| done.send(result).unwrap());
    flushed.recv().unwrap().and_then(|()| disk.engine.retire_buffers())
}
