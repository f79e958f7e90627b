//! `tidewell backup` and `restore`.

mod archive;
mod backup;
mod one_space;
mod restore;

use anyhow::{Context, Result};
use serde::Serialize;
use serde::de::DeserializeOwned;
use tidewell_model::Name;
use tidewell_model::backup::{RestoreBatch, RestoreStep};
use ureq::http::Method;

pub use self::backup::Backup;
pub use self::restore::Restore;
use crate::client::{Client, Request};

fn post(path: &str, body: &impl Serialize) -> Result<Request> {
    Ok(Request::new(Method::POST, path).body(postcard::to_stdvec(body)?).repeatable())
}

fn fetch<T: DeserializeOwned>(client: &Client, request: Request) -> Result<T> {
    postcard::from_bytes(&client.call(&request.binary())?.bytes)
        .context("the answer is not as this version of `tidewell` expects it")
}

fn take_steps(client: &Client, backup: u64, steps: Vec<(Name, RestoreStep)>) -> Result<()> {
    client.call(&post("/v1/restore", &RestoreBatch { backup, steps })?).map(drop)
}
