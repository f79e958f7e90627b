//! Lets the cluster drain, then reads out every receipt, cell and failure as they stand at one moment.

use std::time::Duration;

use anyhow::{Context, Result, bail};
use futures_util::future::{join_all, try_join_all};
use serde_json::from_value;
use tidewell_model::Text;

use super::clients::{Clients, Effort};
use super::dice::{LONGEST_DELAY_MS, ROOMS};
use super::{Deadline, until, until_worked_off};
use crate::check::history::{Entry, Failure, SPACE_FULL, SeenDoc, Selection};
use crate::check::script::{
    COMMIT_RECEIPTS, End, RUN_RECEIPTS, Range, Script, Send, Step, followed_value, program_name,
};
use crate::client::SpaceStatus;

const ATTEMPTS: usize = 5;
/// More than a room's documents.
const PAGE: usize = 1_000;

pub async fn read_out(clients: &Clients, deadline: Deadline) -> Result<()> {
    for _ in 0..ATTEMPTS {
        drain(clients, deadline).await?;
        for_each_space(clients, outlast_delays).await?;
        drain(clients, deadline).await?;
        let before = for_each_space(clients, contents).await?;
        // A full space may have failed replies and triggers, which the checker expects to have run.
        if before.iter().flat_map(|(_, failures)| failures).any(|failure| failure.code == SPACE_FULL) {
            join_all(clients.spaces.iter().map(|space| clients.sweep_failures(space, Effort::Retrying)))
                .await;
            continue;
        }
        let receipts = for_each_space(clients, receipts).await?;
        // A request that a client gave up on may still have arrived meanwhile.
        if !is_drained(clients).await? || before != for_each_space(clients, contents).await? {
            continue;
        }
        let now = clients.recorder.now();
        for ((space, receipts), (_, failures)) in clients.spaces.iter().zip(receipts).zip(before) {
            let entries = receipts.into_iter().chain(failures.into_iter().map(Entry::FailureLeft));
            entries.for_each(|entry| clients.recorder.record(space, now, entry));
        }
        clients.recorder.record("", now, Entry::Complete);
        return Ok(());
    }
    bail!("the spaces keep changing, though no client is at work")
}

async fn for_each_space<T>(
    clients: &Clients,
    work: impl AsyncFn(&Clients, &str) -> Result<T>,
) -> Result<Vec<T>> {
    try_join_all(clients.spaces.iter().map(|space| work(clients, space))).await
}

async fn statuses(clients: &Clients) -> Result<Vec<SpaceStatus>> {
    for_each_space(clients, async |clients, space| clients.client.status(space).await).await
}

fn is_empty(status: &SpaceStatus) -> bool {
    status.pending_events + status.pending_effects == 0
}

/// Work passes from space to space, so all must be empty twice, with no seq moving in between.
async fn is_drained(clients: &Clients) -> Result<bool> {
    let (first, second) = (statuses(clients).await?, statuses(clients).await?);
    Ok(first.iter().zip(&second).all(|(a, b)| is_empty(a) && is_empty(b) && a.seq == b.seq))
}

async fn drain(clients: &Clients, deadline: Deadline) -> Result<()> {
    let drained = until_worked_off(clients, &clients.spaces, deadline, "the spaces to drain", async || {
        is_drained(clients).await
    });
    let Err(error) = drained.await else {
        return Ok(());
    };
    let statuses = clients.spaces.iter().zip(statuses(clients).await?);
    let stuck: Vec<_> = statuses.filter(|(_, status)| !is_empty(status)).collect();
    bail!("{error:#}; work is left in {stuck:?}")
}

/// Delayed sends do not count as pending, so this waits for one that is due after all others.
async fn outlast_delays(clients: &Clients, space: &str) -> Result<()> {
    let (program, tag) = (program_name(ROOMS[0], 0), clients.new_tag());
    let mark: Text = format!("{}/mark/{tag}", ROOMS[0]).into();
    let last = Script { tag, steps: vec![Step::Set(mark.clone())], end: End::Return };
    let send = Send { delay_ms: LONGEST_DELAY_MS + 100, ..Send::at_once(space, &program, last) };
    let script = Script { tag: clients.new_tag(), steps: vec![Step::Send(send.into())], end: End::Return };
    let answer = clients.post(space, &program, &script, Duration::ZERO, Effort::Retrying).await;
    let has_arrived = async || Ok(!clients.client.get(space, &mark).await?.is_null());
    let Err(error) = until("a delayed send to arrive", has_arrived).await else { return Ok(()) };
    let (status, failures) = (clients.client.status(space).await, clients.failures(space).await);
    let last_failure = failures.map(|mut failures| failures.pop());
    bail!("in {space}: {error:#}; its post got {answer:?}, and there is {status:?} with {last_failure:?}")
}

/// Every run and commit changes something here.
async fn contents(clients: &Clients, space: &str) -> Result<(Vec<SeenDoc>, Vec<Failure>)> {
    // A read has them computed, so the checker can demand that their triggers have heard of this state.
    let followed = Selection::Ids(ROOMS.map(followed_value).into());
    let mut docs =
        clients.read(space, followed, Effort::Retrying).await.context("no derived value was read")?;
    for room in ROOMS {
        let selection = Selection::List(Range::first(PAGE, format!("{room}/")));
        docs.extend(clients.read(space, selection, Effort::Retrying).await.context("a room was not read")?);
    }
    Ok((docs, clients.failures(space).await?))
}

async fn receipts(clients: &Clients, space: &str) -> Result<Vec<Entry>> {
    let mut entries = Vec::new();
    for doc in clients.client.list(space, RUN_RECEIPTS).await? {
        let receipt = from_value(doc.value).with_context(|| format!("{space}: {} is no receipt", doc.id))?;
        entries.push(Entry::RunReceipt { committed: doc.version, receipt });
    }
    for doc in clients.client.list(space, COMMIT_RECEIPTS).await? {
        entries.push(Entry::CommitReceipt { committed: doc.version, tag: from_value(doc.value)? });
    }
    Ok(entries)
}
