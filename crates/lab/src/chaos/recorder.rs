//! Keeps the history as it happens, in a file or in memory.

use std::collections::HashSet;
use std::fs::File;
use std::io::{self, BufWriter, Write};
use std::mem::discriminant;
use std::path::{Path, PathBuf};
use std::time::Duration;

use anyhow::{Context, Result, bail};
use parking_lot::Mutex;
use tokio::time::Instant;

use crate::check::history::{self, Entry, Micros, Record};

#[derive(Debug)]
pub struct Recorder {
    start: Instant,
    sink: Mutex<Sink>,
    /// Where writes are noted before they are sent, if the history is to outlive its process.
    intents: Option<File>,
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
        Self { start: Instant::now(), sink: Mutex::new(Sink::Memory(Vec::new())), intents: None }
    }

    pub fn create(path: &Path) -> Result<Self> {
        let file = File::create(path).with_context(|| format!("creating {}", path.display()))?;
        Ok(Self {
            start: Instant::now(),
            sink: Mutex::new(Sink::File(path.into(), BufWriter::new(file))),
            intents: None,
        })
    }

    /// Buffers nothing, and keeps a write-ahead log of requests, so that [`Self::reopen`] finds no hole.
    pub fn write_ahead(path: &Path) -> Result<Self> {
        Ok(Self { intents: Some(File::create(intents_beside(path))?), ..Self::create(path)? })
    }

    /// Goes on in memory with the history of a process that has ended. What it had under way has no answer.
    pub fn reopen(path: &Path) -> Result<Self> {
        let (mut records, intents) = (whole_lines(path)?, whole_lines(&intents_beside(path))?);
        let end = records.iter().chain(&intents).map(|record| record.answered).max().unwrap_or(0) + 1;
        let key = |record: &Record| (record.space.clone(), record.sent, discriminant(&record.entry));
        let answered: HashSet<_> = records.iter().map(key).collect();
        let open = intents.into_iter().filter(|intent| !answered.contains(&key(intent)));
        records.extend(open.map(|intent| Record { answered: end, ..intent }));
        // A read-out that was begun is made anew.
        records.retain(|Record { entry, .. }| {
            !matches!(
                entry,
                Entry::RunReceipt { .. }
                    | Entry::CommitReceipt { .. }
                    | Entry::FailureLeft(_)
                    | Entry::Complete
            )
        });
        let start = Instant::now() - Duration::from_micros(end + 1);
        Ok(Self { start, sink: Mutex::new(Sink::Memory(records)), intents: None })
    }

    /// Returns the time at which a request is sent. `unanswered` is its entry if no answer is ever recorded.
    pub fn begin(&self, space: &str, unanswered: impl FnOnce() -> Entry) -> Micros {
        let Some(mut file) = self.intents.as_ref() else { return self.now() };
        let (mut sink, sent) = (self.sink.lock(), self.now());
        let line = line_of(&Record { space: space.into(), sent, answered: sent, entry: unanswered() });
        if let Err(error) = file.write_all(line.as_bytes()) {
            *sink = Sink::Broken(error);
        }
        sent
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
                let written = file.write_all(line_of(&record).as_bytes());
                if let Err(error) =
                    written.and_then(|()| if self.intents.is_some() { file.flush() } else { Ok(()) })
                {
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

fn intents_beside(history: &Path) -> PathBuf {
    history.with_extension("intents")
}

fn line_of(record: &Record) -> String {
    serde_json::to_string(record).expect("a record is plain data") + "\n"
}

/// The last may have been cut short.
fn whole_lines(path: &Path) -> Result<Vec<Record>> {
    let bytes = std::fs::read(path).with_context(|| format!("reading {}", path.display()))?;
    let lines = bytes.split_inclusive(|&byte| byte == b'\n').filter(|line| line.ends_with(b"\n"));
    lines.map(|line| serde_json::from_slice(line).with_context(|| path.display().to_string())).collect()
}
