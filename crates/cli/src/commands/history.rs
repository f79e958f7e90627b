//! `tidewell cluster history`.

use std::num::NonZeroU64;

use anyhow::Result;
use serde::Deserialize;
use serde_json::value::RawValue;
use tidewell_model::UnixMs;
use tidewell_model::cluster_history::{MOST_RECORDS_ASKED, Reason, RecordKind};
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
    kind: RecordKind,
    reason: Option<Reason>,
    shard: Option<String>,
    node: Option<String>,
    from: Vec<String>,
    to: Vec<String>,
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
        output::table(entries.iter().map(|it| Ok(parse(it)?.row())).collect::<Result<Vec<_>>>()?)
    }
}

fn parse(entry: &RawValue) -> Result<Entry> {
    Ok(serde_json::from_str(entry.get())?)
}

impl Entry {
    fn row(self) -> [String; 4] {
        let (from, to) = (self.from.join(", "), self.to.join(", "));
        let what = match self.kind {
            RecordKind::Handover => format!("is handed from {from} to {to}"),
            RecordKind::Move if from.is_empty() && to.is_empty() => "keeps its copies".into(),
            RecordKind::Move if from.is_empty() => format!("gets a copy on {to}"),
            RecordKind::Move if to.is_empty() => format!("drops its copy on {from}"),
            RecordKind::Move => format!("moves from {from} to {to}"),
            RecordKind::Split => "is split".into(),
            RecordKind::Leader => format!("is led by {to} in place of {from}"),
            RecordKind::Joined => "has joined".into(),
            RecordKind::Restarted => "has restarted".into(),
            RecordKind::Down => "is down".into(),
            RecordKind::Back => "is back".into(),
            RecordKind::Stalled => "stalls".into(),
            RecordKind::Retired => "is retired".into(),
        };
        let subject = match self.shard.as_deref() {
            Some("control") => "control group".into(),
            Some(shard) => format!("shard {shard}"),
            None => self.node.unwrap_or_default(),
        };
        [output::time(self.at), subject, what, self.reason.map_or("", explain).into()]
    }
}

fn explain(reason: Reason) -> &'static str {
    match reason {
        Reason::Loss => "a copy is lost",
        Reason::Stuck => "a copy does not catch up",
        Reason::Retirement => "a store retires",
        Reason::Control => "the control group needs it",
        Reason::Return => "the lost copy is back",
        Reason::Surplus => "it has a copy too many",
        Reason::Disk => "the disk is full or slow",
        Reason::Waiting => "queues wait",
        Reason::Overload => "queues have waited for minutes",
        Reason::Size => "it is too large",
        Reason::Growth => "the cluster needs more shards",
        Reason::Zone => "its copies share a zone or a machine",
        Reason::Team => "its copies belong in one team",
        Reason::Join => "a store lacks its share of copies",
        Reason::Share => "a store leads less than its share",
        Reason::Election => "the leader failed or resigned",
        Reason::Stop => "the leader's node stops",
    }
}
