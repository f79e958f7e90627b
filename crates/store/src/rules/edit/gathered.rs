//! What an edit has gathered so far, besides its header and its rows. `parts` says who may change each.

use std::collections::BTreeMap;

use smallvec::SmallVec;
use tidewell_model::event::EventStatus;
use tidewell_model::feed::FeedItem;
use tidewell_model::load::Versioned;
use tidewell_model::outbox::OutboxRow;
use tidewell_model::{DocId, Name, Seq};

use crate::admission::RequestTag;
use crate::format::rows::RequestKey;
use crate::known_keys::KeyTime;
use crate::rules::effects::outbox::Outgoing;
use crate::rules::{CountFor, LoggedWrite, Overdraft, STEP_BYTES, Unwritten};

#[derive(Debug, Default)]
pub struct Gathered {
    pub queue: OfQueue,
    pub holder: ForHolder,
    pub written: Written,
    pub outbox: OfOutbox,
    pub requests: OfRequests,
    pub quota: OfQuota,
    /// That of the idempotency key which it has used.
    pub(in crate::rules) key_time: KeyTime,
    /// Of the requests that it has looked at, and the timers that it has deleted.
    pub read_bytes: usize,
    /// Of programs' rows, which it needs all at once.
    pub read_program_bytes: usize,
    pub finished: Vec<EventStatus>,
    /// See [`crate::Output::needs_referees`].
    pub needs_referees: bool,
    /// What has shown this edit that the space has lost commits.
    pub rollback: Option<String>,
}

/// The events that have come and gone.
#[derive(Debug, Default)]
pub struct OfQueue {
    pub accepted: Unwritten,
    /// What those would take as rows.
    pub(in crate::rules) accepted_bytes: usize,
    /// The events that have left the queue, in rising order.
    pub taken: SmallVec<[Seq; 2]>,
    /// The request that has asked for room in an overloaded space.
    pub applicant: Option<RequestTag>,
}

/// For the feed to the space's holder.
#[derive(Debug, Default)]
pub struct ForHolder {
    /// What to tell the holder.
    pub items: Vec<FeedItem>,
    /// Sends the holder a feed even if the seq has not risen.
    pub repeat_feed: bool,
    pub nudge: bool,
}

/// For watches and change feeds.
#[derive(Debug, Default)]
pub struct Written {
    /// The documents and derived values that it wrote, if the space is watched.
    pub values: Vec<(DocId, Option<Versioned>)>,
    /// The documents that it wrote, if a change feed covers the space.
    pub logged: Vec<LoggedWrite>,
}

/// Its new outbox rows.
#[derive(Debug, Default)]
pub struct OfOutbox {
    pub(in crate::rules) outgoing: BTreeMap<Name, Outgoing>,
    /// The size of those rows.
    pub(in crate::rules) outgoing_bytes: usize,
    /// Those that have been written, by target.
    pub sent: Vec<(Name, Vec<OutboxRow>)>,
}

/// For those who make the space's HTTP requests.
#[derive(Debug, Default)]
pub struct OfRequests {
    /// The first of the HTTP requests that it has queued.
    pub first: Option<RequestKey>,
    /// One that it has put off for long, which need not wait if its host answers another.
    pub dozing: Option<RequestKey>,
    /// Where it has put the one that is searched for.
    pub sought: Option<RequestKey>,
    /// Those that it has cancelled.
    pub withdrawn: Vec<RequestKey>,
    /// It has left cancels to a chore, or found some.
    pub has_late_cancels: bool,
}

/// What its checks for room have found.
#[derive(Debug, Default)]
pub struct OfQuota {
    pub needs_count: Option<CountFor>,
    pub overdraft: Overdraft,
    pub(in crate::rules) has_asked_for_room: bool,
    /// It stores what would be lost if it were refused.
    pub(in crate::rules) cannot_wait: bool,
    /// What noting the space's size has written, which is no growth.
    pub(in crate::rules) size_row_bytes: usize,
}

impl Gathered {
    pub(in crate::rules) fn has_read_a_step(&self) -> bool {
        self.read_bytes >= STEP_BYTES
    }

    pub(super) fn clear(&mut self) {
        // Names each field, so that none is left for the next edit.
        let Self {
            queue,
            holder,
            written,
            outbox,
            requests,
            quota,
            key_time,
            read_bytes,
            read_program_bytes,
            finished,
            needs_referees,
            rollback,
        } = self;
        let ForHolder { items, repeat_feed, nudge } = holder;
        let Written { values, logged } = written;
        let OfOutbox { outgoing, outgoing_bytes, sent } = outbox;
        (*queue, *requests, *quota, *key_time, *needs_referees, *rollback) = Default::default();
        (*repeat_feed, *nudge, *outgoing_bytes, *read_bytes, *read_program_bytes) = Default::default();
        if !outgoing.is_empty() {
            outgoing.clear();
        }
        empty(sent);
        empty(items);
        empty(finished);
        empty(values);
        empty(logged);
    }
}

/// Keeps as much memory as most edits need.
#[inline]
fn empty<T>(list: &mut Vec<T>) {
    if !list.is_empty() || list.capacity() > 64 {
        list.clear();
        list.shrink_to(64);
    }
}
