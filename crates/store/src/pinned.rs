//! All that this crate sends or stores through serde, for the test that pins its bytes.

use serde::{Deserialize, Serialize};
use tidewell_model::{event, feed, load, outbox, program, request};

use crate::format::{self, rows, usage};

#[derive(Serialize, Deserialize)]
pub struct Pinned(Kind);

#[derive(Serialize, Deserialize)]
#[allow(clippy::large_enum_variant)]
enum Kind {
    Header(format::Header),
    ShardRow(rows::ShardRow),
    Versioned(load::Versioned),
    GraphRow(rows::GraphRow),
    Joining(rows::Joining),
    Installed(rows::Installed),
    Upgraded(rows::Upgraded),
    Previous(rows::Previous),
    Code(program::Code),
    CodeUse(rows::CodeUse),
    Mark(outbox::Mark),
    OutboxEnds(rows::OutboxEnds),
    FailureRow(rows::FailureRow),
    NamedTimer(rows::NamedTimer),
    Orphans(rows::Orphans),
    TickKey(rows::TickKey),
    StoredSecret(rows::StoredSecret),
    NextTenant(rows::NextTenant),
    Size(rows::Size),
    Fault(rows::Fault),
    Event(event::Event),
    Change(feed::Change),
    OutboxRow(outbox::OutboxRow),
    Timer(rows::Timer),
    DueTimer(rows::DueTimer),
    Tick(rows::NextTick),
    PendingRequest(rows::PendingRequest),
    KeyUse(rows::KeyUse),
    Conclusion(rows::Conclusion),
    HookKey(rows::HookKey),
    Receipt(rows::Receipt),
    LogEntry(request::LogEntry),
    Sheet(usage::Sheet),
    ValueChange(rows::ValueChange),
    Farewell(rows::Farewell),
    Bounds(tidewell_model::bounds::Bounds),
    DeferredTurn(rows::DeferredTurn),
    KeptSeed(rows::KeptSeed),
    Vacated(rows::Vacated),
    Overdrawn(rows::Overdrawn),
    Burden(rows::Burden),
    CutOff(rows::CutOff),
    Heavy(rows::Heavy),
    Settings(tidewell_model::settings::Settings),
    ChangeLogHead(crate::change_log::Head),
    ChangeLogPreamble(crate::change_log::Preamble),
    ChangeFeed(tidewell_model::change_feed::ChangeFeed),
    Attempts(rows::Attempts),
    Rollout(tidewell_model::release::Rollout),
    Adopted(format::releases::Adopted),
    Kept(format::releases::Kept),
    Answers(tidewell_model::used_keys::Answers),
    Stints(format::releases::Stints),
    Layers(tidewell_model::layers::Layers),
    Lineage(tidewell_model::lineage::Lineage),
    LastRestore(format::restores::LastRestore),
    ChangeLogAuthors(crate::change_log::Authors),
    UsedKeys(tidewell_model::used_keys::UsedKeys),
    EarlyStamps(format::early_stamps::EarlyStamps),
    LateCancel(rows::LateCancel),
}
