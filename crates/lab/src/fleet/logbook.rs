//! What happened on one machine: a file of short JSON lines, which outlives a loss of power.

use std::fs::{self, File};
use std::io::Write;
use std::path::Path;

use anyhow::{Context, Result};
use serde::{Deserialize, Serialize};

use super::{UnixMs, now};

pub const PREFIX: &str = "machine-";

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
#[serde(rename_all = "camelCase")]
pub enum Note {
    Started {
        cores: u16,
    },
    #[serde(rename = "u")]
    Used(Usage),
    /// The whole machine stood still for this long, until now.
    Stalled {
        ms: u64,
    },
    Killed {
        node: String,
    },
    Paused {
        node: String,
    },
    /// For whatever reason, with the end of its log.
    Ended {
        node: String,
        log: String,
    },
}

/// The milliseconds since the last such note, the CPU milliseconds that the whole machine spent in
/// them, and each node's part. These are tuples to keep the lines short.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Usage(pub u64, pub u64, pub Vec<NodeUsage>);

/// CPU milliseconds, resident MiB, and open files, most of which are connections.
#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
pub struct NodeUsage(pub u64, pub u64, pub u64, pub Traffic);

/// Writes to other nodes' sockets, the connections with them that were made, and those that are open.
#[derive(Clone, Copy, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct Traffic(pub u64, pub u64, pub u64);

pub struct Logbook(File);

impl Logbook {
    /// Several processes may have it open at once.
    pub fn open(folder: &Path, machine: usize) -> Result<Self> {
        fs::create_dir_all(folder).with_context(|| format!("creating {}", folder.display()))?;
        let path = folder.join(format!("{PREFIX}{machine}.jsonl"));
        let file = File::options().create(true).append(true).open(&path);
        Ok(Self(file.with_context(|| format!("opening {}", path.display()))?))
    }

    pub fn write(&self, note: Note) -> Result<()> {
        // Starting a line ends one that was cut short.
        let line = format!("\n{}", serde_json::to_string(&(now(), note))?);
        (&self.0).write_all(line.as_bytes()).context("writing the logbook")
    }
}

/// The machine's index and its notes, without any that was cut short.
pub fn read(path: &Path) -> Result<(usize, Vec<(UnixMs, Note)>)> {
    let index = path.file_stem().and_then(|stem| stem.to_str()?.strip_prefix(PREFIX)?.parse().ok());
    let bytes = fs::read(path)?;
    let notes = bytes.split(|byte| *byte == b'\n').filter_map(|line| serde_json::from_slice(line).ok());
    Ok((index.context("its name has no machine's number")?, notes.collect()))
}
