//! `tidewell import`.

use std::collections::{BTreeMap, VecDeque};
use std::ops::Range;
use std::path::PathBuf;

use anyhow::{Context, Result, bail, ensure};
use serde::{Deserialize, Serialize};
use serde_json::json;
use tidewell_model::era::SPACE_LEAP;
use tidewell_model::{DocId, HashSet, Json, Seq, Tenant};
use ureq::http::Method;

use super::records::{self, Record, Shape};
use super::resume::{Batch, Stop};
use crate::client::{Client, Key, Refusal, Reply, fresh_key, is_refusal};
use crate::commands::connection::InSpace;
use crate::commands::docs::{Doc, Page};
use crate::{input, interruption, output};

/// Well under a commit's limits, so that an import does not hold up the space's events.
const BATCH_DOCS: usize = 2_000;
/// With the JSON around them, under the 1 MiB that many proxies take.
const BATCH_BYTES: usize = 1_000_000;
const TENANT_GONE: &str = "the import cannot go on, since the space has another tenant";
const GO_ON: &str = "to go on without writing any twice";

/// The batch that is under way, the last known seq, and the tenant.
type Place = (Batch, Seq, Option<Tenant>);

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
    resume: Option<Stop>,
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
    /// The commit is refused if one would
    #[value(skip)]
    Refuse,
}

impl Import {
    pub fn run(self) -> Result<()> {
        let nothing = || format!("nothing was imported from {}", self.file.display());
        let records =
            records::parse(&self.file, &input::text(&self.file)?, &self.shape).with_context(nothing)?;
        let stop = self.resume.as_ref();
        ensure!(
            stop.is_none_or(|it| it.fits(&self.place.space, &records)),
            "--resume is of another file or space, or the records before its place have changed, so {}",
            nothing()
        );
        let mut left = VecDeque::from_iter(stop.map(|it| it.batch.clone()));
        let sent = stop.map_or(0, |it| it.batch.records.end);
        left.extend(stretches(&records, sent).map(|it| Batch::new(it, stop)));
        let mut client = self.place.connection.open()?;
        if let Some(tenant) = stop.and_then(|it| it.tenant) {
            let given = *client.tenants.given.get_or_insert(tenant);
            ensure!(given == tenant, "--resume is of the tenant {tenant}, so {}", nothing());
        }
        let triggers = match self.triggers {
            Some(given) => given,
            None => left
                .iter()
                .try_fold(Triggers::Run, |_, batch| {
                    self.check_fires_none(&client, &records[batch.records.clone()])
                })
                .with_context(nothing)?,
        };
        let advice = |place: &Place| self.advice(&records, place.clone(), GO_ON);
        interruption::with_advice(advice, |note| {
            self.write(&client, &records, left, triggers, note)?;
            self.check_still_there(&client, &records[..sent])
                .context("the rest of the file has been imported")
        })?;
        match self.place.connection.json {
            true => output::line(json!({ "imported": records.len() })),
            false => output::line(format!("Imported {} documents into {}", records.len(), self.place.space)),
        }
    }

    fn advice(&self, records: &[Record], (batch, seq, tenant): Place, aim: &str) -> String {
        let start = batch.records.start;
        format!(
            "stopped at line {}, after {start} documents; {aim}, run it again with `--resume {}`",
            records[start].line,
            Stop::at(batch, &self.place.space, records, seq, tenant)
        )
    }

    fn write(
        &self,
        client: &Client,
        records: &[Record],
        mut left: VecDeque<Batch>,
        triggers: Triggers,
        note: &dyn Fn(Place),
    ) -> Result<()> {
        let tenant = || client.tenants.of_space(&self.place.space);
        let progress = output::progress("Importing", Some(records.len()));
        // A full space's refusal leaves the batch's key open, so no part of it may go under another.
        let is_over_a_limit = |error: &anyhow::Error| {
            error.downcast_ref().is_some_and(|it: &Refusal| it.code == "limit_exceeded" && !it.retryable)
        };
        // Any restore makes the space's seq leap.
        let mut known: Seq = 0;
        if let Some(stop) = &self.resume {
            note((stop.batch.clone(), stop.seq, tenant()));
            known = self.commit(client, b"{}".into(), fresh_key(), || {}).map_err(|error| {
                let is_gone = is_refusal(&error, "wrong_tenant");
                error.context(if is_gone { TENANT_GONE } else { "give the same --resume again" })
            })?;
            if known.abs_diff(stop.seq) >= SPACE_LEAP {
                self.check_not_undone(client, records, 0..stop.batch.records.start, left.front(), known)?;
            }
        }
        while let Some(batch) = left.pop_front() {
            let Range { start, end } = batch.records;
            let body = commit(&records[start..end], triggers);
            let bytes = body.len();
            // Its triggers' events count too, and their size depends on what it replaces.
            let is_too_large = |error: &anyhow::Error| {
                is_over_a_limit(error) || is_refusal(error, "forbidden") && bytes > client.largest_body()
            };
            match self.commit(client, body, batch.key.clone(), || note((batch.clone(), known, tenant()))) {
                Ok(seq) => {
                    if seq.abs_diff(known) >= SPACE_LEAP {
                        // A key outlasts a restore, and so its answer can be from before that.
                        let earlier = if seq < known { start..end } else { 0..start };
                        self.check_not_undone(client, records, earlier, left.front(), known.max(seq))?;
                    }
                    known = known.max(seq);
                    progress.set_position(end as u64);
                }
                Err(error) if is_refusal(&error, "version_mismatch") => {
                    let aim = "to go on, choose `--triggers skip` or `--triggers run`; with that";
                    let place = (Batch::new(start..end, None), known, tenant());
                    return Err(error.context(self.advice(records, place, aim)));
                }
                Err(error) if is_too_large(&error) && batch.records.len() > 1 => {
                    left.push_front(Batch::new(start.midpoint(end)..end, self.resume.as_ref()));
                    left.push_front(Batch::new(start..start.midpoint(end), self.resume.as_ref()));
                }
                Err(error) if is_refusal(&error, "wrong_tenant") => return Err(error.context(TENANT_GONE)),
                Err(error) => {
                    let is_too_old = is_refusal(&error, "key_expired");
                    // Its key would get that refusal again.
                    let is_final = is_too_old || is_over_a_limit(&error);
                    let batch = if is_final { Batch::new(start..end, None) } else { batch };
                    let aim = match is_too_old {
                        true => "it is too late to tell if more were written; to write all from that line",
                        false => GO_ON,
                    };
                    return Err(error.context(self.advice(records, (batch, known, tenant()), aim)));
                }
            }
        }
        Ok(())
    }

    fn commit(&self, client: &Client, body: Vec<u8>, key: Key, before_sending: impl FnOnce()) -> Result<Seq> {
        #[derive(Deserialize)]
        struct Committed {
            seq: Seq,
        }
        let request = self.place.request(Method::POST, "commit").body(body).key(key);
        client.learn_tenant(&request)?;
        before_sending();
        Ok(client.call(&request)?.parse::<Committed>()?.seq)
    }

    /// A loss of all power makes a seq leap too, and undoes nothing. So only the user can tell a restore from later edits.
    fn check_not_undone(
        &self,
        client: &Client,
        records: &[Record],
        earlier: Range<usize>,
        next: Option<&Batch>,
        seq: Seq,
    ) -> Result<()> {
        for stretch in stretches(&records[..earlier.end], earlier.start) {
            let stored = self.stored(client, &Vec::from_iter(&records[stretch.clone()]));
            let mut stored = stored.into_iter().flatten();
            let is_doubtful = |at: &usize| !stored.next().is_some_and(|doc| holds(&doc, &records[*at]));
            let Some(first) = stretch.clone().find(is_doubtful) else { continue };
            let tenant = client.tenants.of_space(&self.place.space);
            let stop = |batch: Batch| Stop::at(batch, &self.place.space, records, seq, tenant);
            let Record { line, id, .. } = &records[first];
            bail!(
                "the space has been restored, or its stores have recovered, since line {line} was imported, and \
                 {id:?} now differs or cannot be read. To write the file again from that line, run it with \
                 `--resume {}`. If nothing was undone, {}",
                stop(Batch::new(first..stretch.end, None)),
                next.map_or("all is imported".into(), |it| format!(
                    "go on with `--resume {}`",
                    stop(it.clone())
                ))
            );
        }
        Ok(())
    }

    /// The space may have been deleted since the stop.
    fn check_still_there(&self, client: &Client, sent: &[Record]) -> Result<()> {
        let (mut gone, mut changed) = (0, 0);
        for stretch in stretches(sent, 0) {
            let records = Vec::from_iter(&sent[stretch]);
            for (doc, record) in self.stored(client, &records)?.iter().zip(records) {
                gone += usize::from(doc.value.is_none());
                changed += usize::from(doc.value.is_some() && !holds(doc, record));
            }
        }
        let advice = "To write them again, run the import without --resume";
        if changed > 0 {
            eprintln!("{changed} documents from before the stop have been changed since. {advice}");
        }
        ensure!(gone == 0, "{gone} documents from before the stop have been deleted since. {advice}");
        Ok(())
    }

    fn ask_about(&self, client: &Client, path: &str, records: &[&Record]) -> Result<Reply> {
        let ids: Vec<_> = records.iter().map(|record| &record.id).collect();
        let request = self.place.request(Method::POST, path).body(json!({ "ids": ids }).to_string());
        // A name that has been deleted shows its release's triggers only to its next tenant.
        client.call(&request.repeatable().for_one_tenant_of(&self.place.space))
    }

    /// Their documents in order, or none if they may not be read, or not at once.
    fn stored(&self, client: &Client, records: &[&Record]) -> Result<Vec<Doc>> {
        match self.ask_about(client, "read", records) {
            Err(error) if is_refusal(&error, "forbidden") || is_refusal(&error, "limit_exceeded") => {
                Ok(Vec::new())
            }
            reply => Ok(reply?.parse::<Page>()?.docs),
        }
    }

    /// A program may get a trigger afterwards, so it tells what the commits are to do about that.
    fn check_fires_none(&self, client: &Client, batch: &[Record]) -> Result<Triggers> {
        #[derive(Deserialize)]
        #[serde(rename_all = "camelCase")]
        struct Watched {
            ids: HashSet<DocId>,
            #[serde(default)]
            can_refuse: bool,
        }
        let mut records: Vec<_> = batch.iter().collect();
        let Watched { ids, can_refuse } = self.ask_about(client, "triggers", &records)?.parse()?;
        let later = if can_refuse { Triggers::Refuse } else { Triggers::Run };
        records.retain(|record| ids.contains(&record.id));
        if records.is_empty() {
            return Ok(later);
        }
        // A document that is written as it is fires nothing. One that cannot be compared counts as changed.
        let mut stored = self.stored(client, &records)?.into_iter();
        match records.iter().find(|record| !stored.next().is_some_and(|doc| holds(&doc, record))) {
            None => Ok(later),
            Some(Record { line, id, .. }) => bail!(
                "line {line}: writing {id:?} can fire an onChange handler. Add `--triggers skip` if the file holds \
                 the handlers' results already, as an export does, or `--triggers run` if they are to see it"
            ),
        }
    }
}

fn holds(doc: &Doc, record: &Record) -> bool {
    doc.value.as_ref().is_some_and(|value| value.get().as_bytes() == record.value.as_bytes())
}

/// Those of the batches from `end` on.
fn stretches(records: &[Record], mut end: usize) -> impl Iterator<Item = Range<usize>> {
    std::iter::from_fn(move || {
        let start = end;
        end += batch_len(&records[start..]);
        (start < end).then_some(start..end)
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
