//! `tidewell backup` and `restore`.

mod archive;
mod backup;
mod bucket;
mod continuous;
mod cut;
mod moment;
mod old_versions;
mod one_space;
mod restore;
mod source;

use anyhow::{Context, Result};
use postcard::ser_flavors::Size;
use serde::Serialize;
use serde::de::DeserializeOwned;
use tidewell_model::Name;
use tidewell_model::backup::{Piece, RestoreBatch, RestoreStep, StoredRow};
use tidewell_store::Kind;
use ureq::http::Method;

pub use self::backup::Backup;
pub use self::restore::Restore;
use crate::client::{Client, NoAnswer, Refusal, Request};

const STEPS_IN_A_BATCH: usize = 1_000;
const BYTES_IN_A_BATCH: usize = 8 << 20;
const BYTES_IN_A_STEP: usize = 1 << 20;
/// So few that they fit what a store with little free disk takes at once.
const ROW_BYTES_IN_A_STEP: usize = 256 << 10;
const NOTHING: &str = "nothing was restored";

#[derive(Debug, thiserror::Error)]
#[error("the cluster cannot be reached")]
struct Unreachable;

#[derive(Default)]
struct Counts {
    spaces: u64,
    documents: u64,
}

impl Counts {
    fn add(&mut self, pieces: &[Piece]) {
        for kind in pieces.iter().flat_map(|piece| &piece.rows).map(Kind::of) {
            self.spaces += u64::from(kind == Kind::Space || kind == Kind::Closed);
            self.documents += u64::from(kind == Kind::Document);
        }
    }
}

/// A copy that does not keep its whole file in memory.
fn detached(StoredRow { table, key, value }: &StoredRow) -> StoredRow {
    StoredRow { table: *table, key: key.to_vec().into(), value: value.to_vec().into() }
}

fn post(path: &str, body: &impl Serialize) -> Result<Request> {
    Ok(Request::new(Method::POST, path).body(postcard::to_stdvec(body)?).repeatable())
}

fn fetch<T: DeserializeOwned>(client: &Client, request: Request) -> Result<T> {
    let reply = client.call(&request.binary()).map_err(|error| {
        if error.is::<Refusal>() || error.is::<NoAnswer>() { error } else { error.context(Unreachable) }
    });
    postcard::from_bytes(&reply?.bytes).context("the answer is not as this version of `tidewell` expects it")
}

fn request_for(backup: u64, steps: Vec<(Name, RestoreStep)>) -> Result<Request> {
    post("/v1/restore", &RestoreBatch { backup, steps })
}

/// Returns where the store has stopped, in a single step that was too much at once.
fn take_steps(client: &Client, backup: u64, steps: Vec<(Name, RestoreStep)>) -> Result<Option<String>> {
    client.call(&request_for(backup, steps)?)?.parse()
}

/// Takes steps that do not depend on each other.
fn take_all(
    client: &Client,
    backup: u64,
    steps: impl IntoIterator<Item = (Name, RestoreStep)>,
) -> Result<()> {
    let mut batches = batches(steps, STEPS_IN_A_BATCH, BYTES_IN_A_BATCH);
    batches.try_for_each(|steps| take_steps(client, backup, steps).map(drop))
}

/// Gathers the rows of each space into steps.
fn steps_of(
    pieces: Vec<Piece>,
    step: fn(Vec<StoredRow>) -> RestoreStep,
) -> impl Iterator<Item = (Name, RestoreStep)> {
    pieces.into_iter().flat_map(move |Piece { space, rows }| {
        batches(rows, usize::MAX, ROW_BYTES_IN_A_STEP).map(move |rows| (space.clone(), step(rows)))
    })
}

/// An item that is larger than `most_bytes` goes alone.
fn batches<T: Serialize>(
    items: impl IntoIterator<Item = T>,
    most_items: usize,
    most_bytes: usize,
) -> impl Iterator<Item = Vec<T>> {
    let size = |item: &T| postcard::serialize_with_flavor(item, Size::default()).expect("steps encode");
    let mut items = items.into_iter().map(move |item| (size(&item), item)).peekable();
    std::iter::from_fn(move || {
        let (mut bytes, first) = items.next()?;
        let mut batch = vec![first];
        while batch.len() < most_items
            && let Some((size, item)) = items.next_if(|(size, _)| bytes + size <= most_bytes)
        {
            bytes += size;
            batch.push(item);
        }
        Some(batch)
    })
}
