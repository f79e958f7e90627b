//! `tidewell import`.

use std::collections::BTreeMap;
use std::path::PathBuf;

use anyhow::{Context, Result};
use serde::Serialize;
use serde_json::json;
use tidewell_model::{DocId, Json};
use ureq::http::Method;

use super::records::{self, Record};
use crate::client::fresh_key;
use crate::commands::connection::InSpace;
use crate::{input, output};

/// Well under a commit's limits, so that an import does not hold up the space's events.
const BATCH_DOCS: usize = 2_000;
const BATCH_BYTES: usize = 1 << 20;

#[derive(clap::Args)]
#[command(after_help = "The whole file is checked before anything is written. \
    Documents with the same ids are replaced, and others are left alone.")]
pub struct Import {
    /// JSON Lines or a JSON array of { "id": …, "value": … }; - for standard input
    file: PathBuf,
    #[command(flatten)]
    place: InSpace,
}

impl Import {
    pub fn run(self) -> Result<()> {
        let records = records::parse(&input::text(&self.file)?)
            .with_context(|| format!("nothing was imported from {}", self.file.display()))?;
        let client = self.place.connection.open()?;
        let progress = output::progress("Importing", Some(records.len()));
        let mut rest = records.as_slice();
        while !rest.is_empty() {
            let (batch, later) = rest.split_at(batch_len(rest));
            let request = self.place.request(Method::POST, "commit").body(commit(batch)).key(fresh_key());
            client.call(&request).with_context(|| {
                let (done, line) = (records.len() - rest.len(), batch[0].line);
                format!("stopped at line {line}, after {done} documents; it is safe to import the file again")
            })?;
            progress.inc(batch.len() as u64);
            rest = later;
        }
        drop(progress);
        match self.place.connection.json {
            true => output::line(json!({ "imported": records.len() })),
            false => output::line(format!("Imported {} documents into {}", records.len(), self.place.space)),
        }
    }
}

fn batch_len(records: &[Record]) -> usize {
    let mut bytes = 0;
    let has_room = |record: &&Record| {
        let fits = bytes < BATCH_BYTES;
        bytes += record.id.len() + record.value.byte_len();
        fits
    };
    records.iter().take(BATCH_DOCS).take_while(has_room).count()
}

fn commit(batch: &[Record]) -> Vec<u8> {
    #[derive(Serialize)]
    struct Commit<'a> {
        set: BTreeMap<&'a DocId, &'a Json>,
    }
    let set = batch.iter().map(|record| (&record.id, &record.value)).collect();
    Json::of(&Commit { set }).into_bytes().into()
}
