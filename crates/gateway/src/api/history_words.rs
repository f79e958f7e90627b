//! The cluster's history in words, for the command and the console.

use tidewell_model::cluster::CONTROL_GROUP;
use tidewell_model::cluster_history::{Reason, Record, RecordKind};

pub fn what(record: &Record) -> String {
    let [from, to] =
        [&record.from, &record.to].map(|names| Vec::from_iter(names.iter().map(|it| it.as_str())).join(", "));
    let what = match record.kind {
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
    match (record.shard, &record.node) {
        (Some(CONTROL_GROUP), _) => format!("the control group {what}"),
        (Some(shard), _) => format!("shard {shard} {what}"),
        (None, node) => format!("{} {what}", node.as_deref().unwrap_or("a node")),
    }
}

pub fn why(reason: Reason) -> &'static str {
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
