//! `tidewell restore --space`: closes a space in use, makes it what it was in a backup, and opens it again.

use std::cell::Cell;
use std::collections::{BTreeMap, BTreeSet};
use std::ops::Bound;
use std::time::{Duration, Instant};

use anyhow::{Context, Result, bail, ensure};
use serde::Deserialize;
use serde_json::json;
use tidewell_model::backup::{
    HAS_EARLIER_TENANT, Piece, Plan, PutBack, RestoreStep, STILL_PENDING, StoredRow, VALUES_ARE_CATCHING_UP,
};
use tidewell_model::storage::Table;
use tidewell_model::version::{SEVENTH, Version};
use tidewell_model::{DocId, Json, Name, Seq, Tenant};
use tidewell_store::{Contents, Kind};
use ureq::http::Method;

use super::source::Source;
use super::{BYTES_IN_A_STEP, NOTHING, batches, detached, request_for, steps_of, take_all};
use crate::client::{Client, NoAnswer, Refusal, Request, is_refusal};
use crate::commands::connection::InSpace;
use crate::output;

const DOCUMENTS_IN_A_STEP: usize = 1_000;
const WORK_IN_A_STEP: usize = 5_000;
const LONGEST_CLOSING: Duration = Duration::from_secs(600);
// What a failure leaves, and what the operator is to do.
const MAY_BE_CLOSED: &str =
    "nothing was restored, but the space may have been closed; run the command again, which also opens it";
const HALF_RESTORED: &str = "the space is closed and only partly restored; run the command again, from any backup, or delete the space";
const MAY_BE_OPEN: &str = "all was restored, but the space may still be closed; run the command again only if \
                           `tidewell status --space` says so, since that undoes later writes";
const UNLISTED: &str =
    "the space is restored and open, but the work that was pending in the backup could not be listed";
const LOST: &str = "this restore has been cut off, and the space is no longer in its hands; see \
                    `tidewell status --space` before you run the command again";

struct Run<'a> {
    client: Client,
    space: &'a Name,
    id: u64,
    /// `None` until the cluster has version 7.
    plan: Cell<Option<Plan>>,
}

/// All of a space but what can be bulky: its documents, pending work and the keys of its webhooks.
struct Outline {
    setup: Contents,
    documents: usize,
    /// Their keys stay out, so that the provider can deliver them again.
    pending_hooks: BTreeSet<Seq>,
    /// That of its newest row.
    format: Version,
}

/// What a restore has not made as it was.
struct Remarks {
    /// By program.
    programs: BTreeMap<Name, String>,
    /// For each piece of the backup's pending work, whether the space no longer has it.
    is_gone: Vec<bool>,
}

/// `library` opens one of the same backup's spaces with releases' code.
pub fn restore(
    place: &InSpace,
    source: &mut Source,
    library: impl Fn(Name) -> Result<Source>,
    accepts_lost_secrets: bool,
) -> Result<()> {
    let outline = check(source, library, &place.space).context(NOTHING)?;
    let Outline { setup, documents, .. } = &outline;
    let mut run = Run {
        client: place.connection.open()?,
        space: &place.space,
        id: rand::random(),
        plan: Cell::new(None),
    };
    if !accepts_lost_secrets {
        run.check_rows(setup.secrets.values().cloned().collect()).context(NOTHING)?;
    }
    run.check_format(outline.format).context(NOTHING)?;
    run.plan_if_possible().context(NOTHING)?;
    run.inspect().context(NOTHING)?;
    run.settle_tenant(setup.tenant).context(NOTHING)?;
    run.close().map_err(|error| {
        let outcome = if error.is::<NoAnswer>() { MAY_BE_CLOSED } else { NOTHING };
        error.context(outcome)
    })?;
    let remarks = run.replace(&outline, source).map_err(|error| explain(error, HALF_RESTORED))?;
    run.step(PutBack::Open).map_err(|error| explain(error, MAY_BE_OPEN))?;
    let (programs, secrets, taken_at) = (setup.programs.len(), setup.secrets.len(), source.taken_at.clone());
    let mut list_pending = |visit: &mut dyn FnMut(String) -> Result<()>| {
        let mut is_gone = remarks.is_gone.iter();
        let list = |pieces| {
            let pending = contents_of(pieces, drop)?.pending.into_iter();
            pending.filter(|_| is_gone.next() != Some(&false)).try_for_each(|(words, _)| visit(words))
        };
        if remarks.is_gone.contains(&true) {
            source.read("Listing pending work", list).context(UNLISTED)
        } else {
            Ok(())
        }
    };
    if place.connection.json {
        let mut pending = Vec::new();
        list_pending(&mut |work| {
            pending.push(work);
            Ok(())
        })?;
        return output::line(json!({
            "documents": documents, "programs": programs, "secrets": secrets, "notRun": pending, "takenAt": taken_at,
            "heldBack": remarks.programs,
        }));
    }
    output::line(format!(
        "Restored {documents} documents, {programs} programs and {secrets} secrets into {}, as of {taken_at}",
        place.space
    ))?;
    for (name, remark) in &remarks.programs {
        output::line(format!("The program {name:?} {remark}"))?;
    }
    list_pending(&mut |work| output::line(format!("Not run: {}", output::one_line(&work))))
}

/// Reads all of the space.
fn check(source: &mut Source, library: impl Fn(Name) -> Result<Source>, space: &Name) -> Result<Outline> {
    let (mut setup, mut documents, mut pending_hooks) = (Vec::new(), 0, BTreeSet::new());
    let mut format = 0;
    source.read("Checking", |pieces| {
        format = format.max(newest_format(pieces.iter().flat_map(|piece| &piece.rows)));
        let bulk = contents_of(pieces, |row| setup.push(detached(&row)))?;
        documents += bulk.documents.len();
        pending_hooks.extend(bulk.pending_hooks);
        Ok(())
    })?;
    // The cluster may have forgotten the space's release since, or never have had it.
    for name in [Name::library(), Name::spare_library()] {
        let Some(is_wanted) = Contents::shared_code(&setup) else { break };
        library(name)?.read("Reading its release", |pieces| {
            setup.extend(
                pieces.iter().flat_map(|piece| &piece.rows).filter(|row| is_wanted(row)).map(detached),
            );
            Ok(())
        })?;
    }
    let (taken_at, format) = (&source.taken_at, format.max(newest_format(&setup)));
    match setup.first().map(Kind::of) {
        Some(Kind::Space) => Ok(Outline { setup: Contents::of(setup)?, documents, pending_hooks, format }),
        Some(Kind::Closed) => {
            bail!("{space:?} was itself being restored at {taken_at}; choose another time with --at")
        }
        // What a deletion has left, or has yet to erase, must not replace the name's next tenant.
        _ => bail!("the backup has no space {space:?}, as of {taken_at}"),
    }
}

fn newest_format<'a>(rows: impl IntoIterator<Item = &'a StoredRow>) -> Version {
    rows.into_iter().filter_map(|row| row.value.first().copied()).max().unwrap_or(0)
}

/// What a batch of rows means by itself. The others are set aside.
fn contents_of(pieces: Vec<Piece>, set_aside: impl FnMut(StoredRow)) -> Result<Contents> {
    let (setup, bulk): (Vec<_>, _) =
        pieces.into_iter().flat_map(|piece| piece.rows).partition(Contents::is_setup);
    setup.into_iter().for_each(set_aside);
    Ok(Contents::of(bulk)?)
}

/// `not_found` means that a deletion or another run has taken the space.
fn explain(error: anyhow::Error, outcome: &'static str) -> anyhow::Error {
    let is_lost = is_refusal(&error, "not_found");
    error.context(if is_lost { LOST } else { outcome })
}

impl Run<'_> {
    /// Returns where the store has stopped, if it has not taken the whole step.
    fn step(&self, step: PutBack) -> Result<Option<String>> {
        let steps = vec![(self.space.clone(), step.under(self.next_plan()))];
        self.client.call(&request_for(self.id, steps)?.for_one_tenant_of(self.space))?.parse()
    }

    fn next_plan(&self) -> Option<Plan> {
        self.plan.update(|plan| plan.map(|it| Plan { number: it.number + 1, ..it }));
        self.plan.get()
    }

    /// Whether the space's shard has that version. A header would need an empty space under its own table.
    fn check_format(&self, format: Version) -> Result<()> {
        self.check_rows(vec![StoredRow {
            table: Table::Data,
            key: Default::default(),
            value: vec![format].into(),
        }])
    }

    fn plan_if_possible(&self) -> Result<()> {
        match self.check_format(SEVENTH) {
            Err(error) if is_refusal(&error, "bad_request") => Ok(()),
            checked => checked.map(|()| self.plan.set(Some(Plan::default()))),
        }
    }

    /// Notes the state that the closing is planned from.
    fn look_at_space(&self) -> Result<()> {
        #[derive(Deserialize)]
        struct Status {
            seq: Seq,
        }
        if let Some(plan) = self.plan.get() {
            let status = Request::new(Method::GET, format!("/v1/spaces/{}", self.space));
            self.plan.set(Some(Plan { seen: self.client.call(&status)?.parse::<Status>()?.seq, ..plan }));
        }
        Ok(())
    }

    /// Holds the restore to the space's present tenant, and keeps it from mixing two.
    fn settle_tenant(&mut self, saved: Tenant) -> Result<()> {
        let (given, present) = (self.client.tenants.given, self.client.await_tenant(self.space)?);
        ensure!(
            saved >= present || given.is_some(),
            "the backup has the name's former tenant {saved}, whose documents and secrets would go to the present \
             one; if that is meant, pass `--tenant {present}`"
        );
        match self.plan.get_mut() {
            Some(plan) => plan.needs_vacancy = saved > present,
            None => ensure!(saved <= present || !self.is_in_use()?, HAS_EARLIER_TENANT),
        }
        self.client.tenants.given = given.or(Some(present));
        Ok(())
    }

    fn is_in_use(&self) -> Result<bool> {
        let first = Request::new(Method::GET, format!("/v1/spaces?prefix={}&limit=1", self.space));
        Ok(self.client.call(&first)?.parse::<serde_json::Value>()?["spaces"][0]["name"]
            == self.space.as_str())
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
            self.look_at_space()?;
            match self.step(PutBack::Close) {
                // Another restore has closed it since that look, and this one takes over.
                Err(error) if is_refusal(&error, "version_mismatch") && began.elapsed() < LONGEST_CLOSING => {
                }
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

    fn check_rows(&self, rows: Vec<StoredRow>) -> Result<()> {
        take_all(
            &self.client,
            self.id,
            steps_of(vec![Piece { space: self.space.clone(), rows }], RestoreStep::Check),
        )
    }

    fn send_rows<'a>(&self, rows: impl Iterator<Item = &'a StoredRow>) -> Result<()> {
        let (plan, steps) = (self.next_plan(), batches(rows.cloned(), usize::MAX, BYTES_IN_A_STEP));
        take_all(
            &self.client,
            self.id,
            steps.map(|rows| (self.space.clone(), PutBack::Rows(rows).under(plan))),
        )
    }

    fn replace(&self, outline: &Outline, source: &mut Source) -> Result<Remarks> {
        let Contents { programs, layers, secrets, of_former_tenants, release, .. } = &outline.setup;
        let mut remarks = Remarks { programs: BTreeMap::new(), is_gone: Vec::new() };
        let removal = PutBack::KeepOnly {
            programs: programs.iter().map(|program| program.name.clone()).collect(),
            secrets: secrets.keys().cloned().collect(),
        };
        while self.step(removal.clone())?.is_some() {}
        self.send_rows(of_former_tenants.iter())?;
        self.send_rows(secrets.values().chain(release))?;
        let mut after = None;
        source.read("Restoring", |pieces| {
            let Contents { documents, hook_keys, pending, .. } = contents_of(pieces, drop)?;
            let handled = hook_keys.iter().filter(|(seq, _)| !outline.pending_hooks.contains(seq));
            self.send_rows(handled.map(|(_, row)| row))?;
            for rows in batches(pending.into_iter().map(|(_, row)| row), WORK_IN_A_STEP, BYTES_IN_A_STEP) {
                let marks = self.step(PutBack::Rows(rows))?.unwrap_or_default();
                remarks.is_gone.extend(marks.chars().map(|mark| mark != STILL_PENDING));
            }
            self.replace_documents(&mut after, &documents)
        })?;
        while let Some(stopped_at) =
            self.step(PutBack::Documents { after, documents: Vec::new(), is_last: true })?
        {
            after = Some(DocId::new(&stopped_at)?);
        }
        for program in programs {
            let remark = self.step(match self.plan.get() {
                Some(_) => PutBack::Layered(program.clone(), Box::new(layers[&program.name].clone())),
                None => PutBack::Program(program.clone()),
            })?;
            remarks.programs.extend(remark.map(|it| (program.name.clone(), it)));
        }
        Ok(remarks)
    }

    /// Replaces those from `after` through the last of `saved`, and moves `after` there.
    fn replace_documents(&self, after: &mut Option<DocId>, saved: &BTreeMap<DocId, Json>) -> Result<()> {
        loop {
            let rest =
                saved.range((after.clone().map_or(Bound::Unbounded, Bound::Excluded), Bound::Unbounded));
            let rest = rest.map(|(id, value)| (id.clone(), value.clone()));
            let Some(documents) = batches(rest, DOCUMENTS_IN_A_STEP, BYTES_IN_A_STEP).next() else {
                return Ok(());
            };
            let last = documents.last().map(|(id, _)| id.clone());
            *after = match self.step(PutBack::Documents { after: after.take(), documents, is_last: false })? {
                Some(stopped_at) => Some(DocId::new(&stopped_at)?),
                None => last,
            };
        }
    }
}
