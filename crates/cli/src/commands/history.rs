//! `tidewell cluster history`.

use std::num::NonZeroU64;

use anyhow::Result;
use serde::Deserialize;
use serde_json::value::RawValue;
use tidewell_model::UnixMs;
use tidewell_model::cluster_history::MOST_RECORDS_ASKED;
use ureq::http::Method;

use super::connection::Connection;
use crate::client::Request;
use crate::output;

#[derive(clap::Args)]
#[command(after_help = "The cluster keeps its last 10,000 entries. They are shown oldest first.")]
pub struct History {
    /// How many of the newest entries to show
    #[arg(long, value_name = "N", default_value = "100")]
    limit: NonZeroU64,
    #[command(flatten)]
    connection: Connection,
}

#[derive(Deserialize)]
struct Page {
    entries: Vec<Box<RawValue>>,
    last: u64,
}

#[derive(Deserialize)]
struct Entry {
    seq: u64,
    at: UnixMs,
    what: String,
    why: Option<String>,
}

impl History {
    pub fn run(self) -> Result<()> {
        let client = self.connection.open()?;
        let read = |query: String| -> Result<Page> {
            client
                .call(&Request::new(Method::GET, format!("/v1/cluster/history?{query}")).repeatable())?
                .parse()
        };
        let last = read("limit=1".into())?.last;
        let (mut after, mut entries) = (last.saturating_sub(self.limit.get()), Vec::new());
        while after < last {
            let page = read(format!("after={after}&limit={}", MOST_RECORDS_ASKED.min(last - after)))?;
            after = page.entries.last().map_or(Ok(last), |it| parse(it).map(|entry| entry.seq))?;
            entries.extend(page.entries);
        }
        if self.connection.json {
            return entries.iter().try_for_each(output::line);
        }
        let row = |Entry { at, what, why, .. }| [output::time(at), what, why.unwrap_or_default()];
        output::table(entries.iter().map(|it| parse(it).map(row)).collect::<Result<Vec<_>>>()?)
    }
}

fn parse(entry: &RawValue) -> Result<Entry> {
    Ok(serde_json::from_str(entry.get())?)
}
