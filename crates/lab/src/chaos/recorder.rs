//! Keeps the history as it happens, in a file or in memory.

use std::fs::File;
use std::io::{self, BufWriter, Write};
use std::path::{Path, PathBuf};

use anyhow::{Context, Result, bail};
use parking_lot::Mutex;
use tokio::time::Instant;

use crate::check::history::{self, Entry, Micros, Record};

#[derive(Debug)]
pub struct Recorder {
    start: Instant,
    sink: Mutex<Sink>,
}

#[derive(Debug)]
enum Sink {
    Memory(Vec<Record>),
    File(PathBuf, BufWriter<File>),
    /// A history with a hole cannot be judged.
    Broken(io::Error),
}

impl Recorder {
    pub fn in_memory() -> Self {
        Self { start: Instant::now(), sink: Mutex::new(Sink::Memory(Vec::new())) }
    }

    pub fn create(path: &Path) -> Result<Self> {
        let file = File::create(path).with_context(|| format!("creating {}", path.display()))?;
        Ok(Self { start: Instant::now(), sink: Mutex::new(Sink::File(path.into(), BufWriter::new(file))) })
    }

    pub fn now(&self) -> Micros {
        self.start.elapsed().as_micros() as Micros
    }

    /// Records something that began at `sent` and has just ended.
    pub fn record(&self, space: &str, sent: Micros, entry: Entry) {
        let record = Record { space: space.into(), sent, answered: self.now(), entry };
        let mut sink = self.sink.lock();
        match &mut *sink {
            Sink::Memory(records) => records.push(record),
            Sink::File(_, file) => {
                let line = serde_json::to_string(&record).expect("a record is plain data");
                if let Err(error) = writeln!(file, "{line}") {
                    *sink = Sink::Broken(error);
                }
            }
            Sink::Broken(_) => {}
        }
    }

    /// Everything so far.
    pub fn history(&self) -> Result<Vec<Record>> {
        match &mut *self.sink.lock() {
            Sink::Memory(records) => Ok(records.clone()),
            Sink::File(path, file) => {
                file.flush().context("writing the history")?;
                history::read(path)
            }
            Sink::Broken(error) => bail!("writing the history: {error}"),
        }
    }
}
