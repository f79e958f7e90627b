//! `tidewell restore --space`: closes a space in use, makes it what it was in a backup, and opens it again.

use std::collections::BTreeMap;
use std::ops::Bound;
use std::time::{Duration, Instant};

use anyhow::{Context, Result};
use serde_json::json;
use tidewell_model::backup::{Piece, PutBack, RestoreStep, StoredRow, VALUES_ARE_CATCHING_UP};
use tidewell_model::{DocId, Json, Name};
use tidewell_store::Contents;

use super::{BYTES_IN_A_STEP, NOTHING, batches, request_for, steps_of, take_all};
use crate::client::{Client, NoAnswer, Refusal, is_refusal};
use crate::commands::connection::InSpace;
use crate::output;

const DOCUMENTS_IN_A_STEP: usize = 1_000;
const LONGEST_CLOSING: Duration = Duration::from_secs(600);
// What a failure leaves, and what the operator is to do.
const MAY_BE_CLOSED: &str =
    "nothing was restored, but the space may have been closed; run the command again, which also opens it";
const HALF_RESTORED: &str = "the space is closed and only partly restored; run the command again, from any backup, or delete the space";
const MAY_BE_OPEN: &str = "all was restored, but the space may still be closed; run the command again only if \
                           `tidewell status --space` says so, since that undoes later writes";
const LOST: &str = "this restore has been cut off, and the space is no longer in its hands; see \
                    `tidewell status --space` before you run the command again";

struct Run<'a> {
    client: Client,
    space: &'a Name,
    id: u64,
}

pub fn restore(place: &InSpace, contents: Contents, accepts_lost_secrets: bool) -> Result<()> {
    let run = Run { client: place.connection.open()?, space: &place.space, id: rand::random() };
    if !accepts_lost_secrets {
        run.send_rows(contents.secrets.values(), RestoreStep::Check).context(NOTHING)?;
    }
    run.inspect().context(NOTHING)?;
    run.close().map_err(|error| {
        let outcome = if error.is::<NoAnswer>() { MAY_BE_CLOSED } else { NOTHING };
        error.context(outcome)
    })?;
    run.replace(&contents).map_err(|error| explain(error, HALF_RESTORED))?;
    run.step(PutBack::Open).map_err(|error| explain(error, MAY_BE_OPEN))?;
    let Contents { documents, programs, secrets, pending, .. } = contents;
    let (documents, programs, secrets) = (documents.len(), programs.len(), secrets.len());
    if place.connection.json {
        return output::line(
            json!({ "documents": documents, "programs": programs, "secrets": secrets, "notRun": pending }),
        );
    }
    output::line(format!(
        "Restored {documents} documents, {programs} programs and {secrets} secrets into {}",
        place.space
    ))?;
    pending.iter().try_for_each(|work| output::line(format!("Not run: {}", output::one_line(work))))
}

/// `not_found` means that a deletion or another run has taken the space.
fn explain(error: anyhow::Error, outcome: &'static str) -> anyhow::Error {
    let is_lost = is_refusal(&error, "not_found");
    error.context(if is_lost { LOST } else { outcome })
}

impl Run<'_> {
    /// Returns where the store has stopped, if it has not taken the whole step.
    fn step(&self, step: PutBack) -> Result<Option<String>> {
        let steps = vec![(self.space.clone(), RestoreStep::PutBack(step))];
        self.client.call(&request_for(self.id, steps)?.for_one_tenant_of(self.space))?.parse()
    }

    fn inspect(&self) -> Result<()> {
        let mut after = None;
        while let Some(stopped_at) = self.step(PutBack::Inspect { after })? {
            after = Some(DocId::new(&stopped_at)?);
        }
        Ok(())
    }

    /// Writers are kept off only while it asks, so a later run would begin the wait anew.
    fn close(&self) -> Result<()> {
        let began = Instant::now();
        let is_catching_up = |refusal: &Refusal| refusal.message == VALUES_ARE_CATCHING_UP;
        loop {
            match self.step(PutBack::Close) {
                Err(error)
                    if error.downcast_ref().is_some_and(is_catching_up)
                        && began.elapsed() < LONGEST_CLOSING =>
                {
                    eprintln!("Waiting for the space's derived values to catch up");
                }
                result => return result.map(drop),
            }
        }
    }

    fn send_rows<'a>(
        &self,
        rows: impl Iterator<Item = &'a StoredRow>,
        step: fn(Vec<StoredRow>) -> RestoreStep,
    ) -> Result<()> {
        let piece = Piece { space: self.space.clone(), rows: rows.cloned().collect() };
        take_all(&self.client, self.id, steps_of(vec![piece], step))
    }

    fn replace(
        &self,
        Contents { documents, programs, secrets, of_former_tenants, hook_keys, .. }: &Contents,
    ) -> Result<()> {
        let removal = PutBack::KeepOnly {
            programs: programs.iter().map(|program| program.name.clone()).collect(),
            secrets: secrets.keys().cloned().collect(),
        };
        while self.step(removal.clone())?.is_some() {}
        let rows = secrets.values().chain(of_former_tenants).chain(hook_keys);
        self.send_rows(rows, |rows| RestoreStep::PutBack(PutBack::Rows(rows)))?;
        self.replace_documents(documents)?;
        let deploys = programs.iter().map(|program| RestoreStep::PutBack(PutBack::Program(program.clone())));
        take_all(&self.client, self.id, deploys.map(|step| (self.space.clone(), step)))
    }

    fn replace_documents(&self, saved: &BTreeMap<DocId, Json>) -> Result<()> {
        let mut after = None;
        loop {
            let rest =
                saved.range((after.clone().map_or(Bound::Unbounded, Bound::Excluded), Bound::Unbounded));
            let rest = rest.map(|(id, value)| (id.clone(), value.clone()));
            let documents = batches(rest, DOCUMENTS_IN_A_STEP, BYTES_IN_A_STEP).next().unwrap_or_default();
            let last = documents.last().map(|(id, _)| id.clone());
            let is_last = last.is_none() || last.as_ref() == saved.keys().next_back();
            after = match self.step(PutBack::Documents { after, documents, is_last })? {
                Some(stopped_at) => Some(DocId::new(&stopped_at)?),
                None if is_last => return Ok(()),
                None => last,
            };
        }
    }
}
