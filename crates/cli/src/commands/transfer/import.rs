//! `tidewell import`.

use std::collections::{BTreeMap, VecDeque};
use std::fmt::{self, Display};
use std::ops::Range;
use std::path::PathBuf;
use std::str::FromStr;

use anyhow::{Context, Result, bail, ensure};
use serde::{Deserialize, Serialize};
use serde_json::json;
use tidewell_model::{DocId, HashSet, Json};
use ureq::http::Method;

use super::records::{self, Record, Shape};
use crate::client::{Client, Key, fresh_key, is_refusal};
use crate::commands::connection::InSpace;
use crate::commands::docs::Page;
use crate::{input, output};

/// Well under a commit's limits, so that an import does not hold up the space's events.
const BATCH_DOCS: usize = 2_000;
/// With the JSON around them, under the 1 MiB that many proxies take.
const BATCH_BYTES: usize = 1_000_000;

#[derive(clap::Args)]
#[command(after_help = "The whole file is checked before anything is written. \
    Documents with the same ids are replaced, and others are left alone.")]
pub struct Import {
    /// An export, or records as JSON Lines, a JSON array or CSV; - for standard input
    file: PathBuf,
    #[command(flatten)]
    shape: Shape,
    /// Whether programs' onChange handlers hear of the documents. Needed only if one would
    #[arg(long)]
    triggers: Option<Triggers>,
    /// Go on where an import of the same file stopped. Its error gives the value
    #[arg(long, value_name = "PLACE")]
    resume: Option<Batch>,
    #[command(flatten)]
    place: InSpace,
}

#[derive(Clone, Copy, Serialize, clap::ValueEnum)]
#[serde(rename_all = "snake_case")]
enum Triggers {
    /// The documents are news to the space
    Run,
    /// The file holds what the handlers made of them, as an export does. Needs the right `deploy`
    Skip,
}

/// The records of one commit, by their places in the file. Under its key it takes effect once.
#[derive(Clone)]
struct Batch {
    records: Range<usize>,
    key: Key,
}

impl Batch {
    fn new(records: Range<usize>) -> Self {
        Self { records, key: fresh_key() }
    }
}

impl Display for Batch {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(f, "{}:{}:{}", self.records.start, self.records.end, self.key)
    }
}

impl FromStr for Batch {
    type Err = anyhow::Error;

    fn from_str(text: &str) -> Result<Self> {
        let [start, end, key] = Vec::from_iter(text.split(':'))[..] else {
            bail!("copy it from the error of the import that stopped")
        };
        Ok(Self { records: start.parse()?..end.parse()?, key: key.parse::<uuid::Uuid>()?.to_string().into() })
    }
}

impl Import {
    pub fn run(self) -> Result<()> {
        let nothing = || format!("nothing was imported from {}", self.file.display());
        let records =
            records::parse(&self.file, &input::text(&self.file)?, &self.shape).with_context(nothing)?;
        let mut left = VecDeque::from_iter(self.resume.clone());
        let is_in_file = |it: &Batch| records.get(it.records.clone()).is_some_and(|it| !it.is_empty());
        ensure!(left.iter().all(is_in_file), "--resume is of another file, so {}", nothing());
        left.extend(batches(&records, left.front().map_or(0, |it| it.records.end)));
        let client = self.place.connection.open()?;
        if self.triggers.is_none() {
            left.iter()
                .try_for_each(|batch| self.check_fires_none(&client, &records[batch.records.clone()]))
                .with_context(nothing)?;
        }
        self.write(&client, &records, left)?;
        match self.place.connection.json {
            true => output::line(json!({ "imported": records.len() })),
            false => output::line(format!("Imported {} documents into {}", records.len(), self.place.space)),
        }
    }

    fn write(&self, client: &Client, records: &[Record], mut left: VecDeque<Batch>) -> Result<()> {
        let progress = output::progress("Importing", Some(records.len()));
        while let Some(batch) = left.pop_front() {
            let Range { start, end } = batch.records;
            let body = commit(&records[start..end], self.triggers.unwrap_or(Triggers::Run));
            let bytes = body.len();
            // Its triggers' events count too, and their size depends on what it replaces.
            let is_too_large = |error: &anyhow::Error| {
                is_refusal(error, "limit_exceeded")
                    || is_refusal(error, "forbidden") && bytes > client.largest_body()
            };
            match client.call(&self.place.request(Method::POST, "commit").body(body).key(batch.key.clone())) {
                Ok(_) => progress.set_position(end as u64),
                Err(error) if is_too_large(&error) && batch.records.len() > 1 => {
                    left.push_front(Batch::new(start.midpoint(end)..end));
                    left.push_front(Batch::new(start..start.midpoint(end)));
                }
                Err(error) => {
                    return Err(error.context(format!(
                        "stopped at line {}, after {start} documents; to go on without writing any twice, \
                         run it again with `--resume {batch}`",
                        records[start].line
                    )));
                }
            }
        }
        Ok(())
    }

    fn check_fires_none(&self, client: &Client, batch: &[Record]) -> Result<()> {
        #[derive(Deserialize)]
        struct Watched {
            ids: HashSet<DocId>,
        }
        let ask = |path, records: &[&Record]| {
            let ids: Vec<_> = records.iter().map(|record| &record.id).collect();
            client.call(
                &self.place.request(Method::POST, path).body(json!({ "ids": ids }).to_string()).repeatable(),
            )
        };
        let mut records: Vec<_> = batch.iter().collect();
        let Watched { ids } = ask("triggers", &records)?.parse()?;
        records.retain(|record| ids.contains(&record.id));
        if records.is_empty() {
            return Ok(());
        }
        // A document that is written as it is fires nothing. One that cannot be compared counts as changed.
        let stored = match ask("read", &records) {
            Err(error) if is_refusal(&error, "forbidden") || is_refusal(&error, "limit_exceeded") => {
                Vec::new()
            }
            reply => reply?.parse::<Page>()?.docs,
        };
        let mut stored = stored.iter().map(|doc| doc.value.as_ref().map(|value| value.get().as_bytes()));
        match records.iter().find(|record| stored.next().flatten() != Some(record.value.as_bytes())) {
            None => Ok(()),
            Some(Record { line, id, .. }) => bail!(
                "line {line}: writing {id:?} can fire an onChange handler. Add `--triggers skip` if the file holds \
                 the handlers' results already, as an export does, or `--triggers run` if they are to see it"
            ),
        }
    }
}

fn batches(records: &[Record], mut end: usize) -> impl Iterator<Item = Batch> {
    std::iter::from_fn(move || {
        let start = end;
        end += batch_len(&records[start..]);
        (start < end).then(|| Batch::new(start..end))
    })
}

fn batch_len(records: &[Record]) -> usize {
    let mut bytes = 0;
    let has_room = |record: &&Record| {
        let is_first = bytes == 0;
        bytes += record.id.len() + record.value.byte_len();
        is_first || bytes <= BATCH_BYTES
    };
    records.iter().take(BATCH_DOCS).take_while(has_room).count()
}

fn commit(batch: &[Record], triggers: Triggers) -> Vec<u8> {
    #[derive(Serialize)]
    struct Commit<'a> {
        set: BTreeMap<&'a DocId, &'a Json>,
        triggers: Triggers,
    }
    let set = batch.iter().map(|record| (&record.id, &record.value)).collect();
    Json::of(&Commit { set, triggers }).into_bytes().into()
}
