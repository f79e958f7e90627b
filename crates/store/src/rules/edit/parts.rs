//! What each part of the rules may change besides its own families of rows, and which other parts it may call.
//! `rules/entry_points.rs` has what those offer.
//!
//! A rule that needs more gets a line here. Mostly it is better to ask the owner.

use std::collections::BTreeMap;
use std::sync::Arc;

use smallvec::SmallVec;
use tidewell_model::backup::Restoring;
use tidewell_model::era::Era;
use tidewell_model::event::{Event, EventStatus};
use tidewell_model::feed::FeedItem;
use tidewell_model::load::Versioned;
use tidewell_model::outbox::{Mark, OutboxRow};
use tidewell_model::storage::Period;
use tidewell_model::wave::WaveFate;
use tidewell_model::{DocId, Epoch, Leadership, Millis, Name, Seq, UnixMs};

use super::{Edit, Gathered, Lent};
use crate::admission::RequestTag;
use crate::executors::Lessee;
use crate::format::rows::{Installed, OutboxEnds, RequestKey, Size};
use crate::format::usage::UsagePart;
use crate::format::{Barrier, Deferral, Deletion, Header, Notes, Secrets, Stopwatch, TimeCheck};
use crate::known_keys::{KeyTime, KnownKeys};
use crate::part;
use crate::rules::direct::changes::Changes;
use crate::rules::direct::declarations::Declarations;
use crate::rules::direct::followed_inputs::FollowedInputs;
use crate::rules::direct::merges::Lags;
use crate::rules::direct::triggers::Triggers;
use crate::rules::effects::outbox::Outgoing;
use crate::rules::effects::own_sends::OwnSends;
use crate::rules::entry_points::Handle;
use crate::rules::events::backlog::Tallies;
use crate::rules::events::periods::CachedPeriods;
use crate::rules::partners::Partners;
use crate::rules::room::Books;
use crate::rules::{Cache, CountFor, Overdraft, Unwritten};

/// `calls queue` allows `self.queue()`. `header x_mut: T = x` allows `self.header.x_mut()`, and so for the cache and for what is gathered.
macro_rules! parts {
    ($($part:ident {
        calls $($callee:ident),*;
        $($state:ident $method:ident: $type:ty = $($field:ident).+;)*
    })*) => {$(
        $(impl MayCall<called::$callee> for part::$part {})*
        $(impl Lent<state!($state), part::$part> {
            pub(in crate::rules) fn $method(&mut self) -> &mut $type {
                &mut self.0.$($field).+
            }
        })*
    )*};
}

macro_rules! state {
    (header) => {
        &mut Header
    };
    (cache) => {
        &mut Cache
    };
    (gathered) => {
        &mut Gathered
    };
}

parts! {
    Leader {
        calls ageing, commits, deletion, expiry, followed, inbox, keys, lease, life, logs, outbox, outcomes, posts,
            programs, queue, quota, requests, restore, schedules, secrets, timers, triggers, usage, values,
            waves;
    }
    Posts {
        calls keys, outcomes, queue, quota;
        header oldest_hook_key_mut: Option<Millis> = cold.expiry.oldest_hook_key;
    }
    Keys {
        calls expiry, secrets;
        header marked_after_mut: Option<Period> = cold.expiry.marked_after;
        header key_mark_mut: UnixMs = key_mark;
        gathered key_time_mut: KeyTime = key_time;
    }
    Queue {
        calls failures, lease, outcomes, timers, waves;
        header first_event_mut: Seq = first_event;
        header pending_events_mut: u64 = pending_events;
        cache tallies_mut: Tallies = tallies;
        gathered accepted_mut: Unwritten = queue.accepted;
        gathered accepted_bytes_mut: usize = queue.accepted_bytes;
        gathered applicant_mut: Option<RequestTag> = queue.applicant;
        gathered items_mut: Vec<FeedItem> = holder.items;
        gathered taken_mut: SmallVec<[Seq; 2]> = queue.taken;
    }
    Lease {
        calls changes, life, usage;
        header epoch_mut: Epoch = epoch;
        header last_wave_mut: Option<WaveFate> = last_wave;
        header lease_mut: Option<Lessee> = lease;
        gathered nudge_mut: bool = holder.nudge;
        gathered repeat_feed_mut: bool = holder.repeat_feed;
    }
    Waves {
        calls changes, failures, followed, logs, outbox, outcomes, queue, quota, requests, timers, triggers,
            values;
        header last_wave_mut: Option<WaveFate> = last_wave;
        gathered items_mut: Vec<FeedItem> = holder.items;
        gathered repeat_feed_mut: bool = holder.repeat_feed;
    }
    Values {
        calls followed;
        header derived_errors_mut: u64 = cold.trouble.derived_errors;
        header failures_uncounted_mut: bool = cold.trouble.failures_uncounted;
        header index_errors_mut: u64 = cold.trouble.index_errors;
        header listed_failures_mut: u64 = cold.trouble.listed_failures;
        gathered values_mut: Vec<(DocId, Option<Versioned>)> = written.values;
        gathered logged_mut: Vec<crate::rules::LoggedWrite> = written.logged;
    }
    Outcomes {
        calls expiry, failures, followed, outbox;
        gathered finished_mut: Vec<EventStatus> = finished;
    }
    Failures {
        calls followed, outbox, outcomes, programs, queue, requests, timers;
        header last_failure_mut: u64 = cold.trouble.last_failure;
        header listed_failures_mut: u64 = cold.trouble.listed_failures;
    }
    Logs {
        calls quota;
        header last_log_mut: u64 = last_log;
    }
    Outbox {
        calls failures, inbox, life, outcomes, programs, quota;
        header inquired_mut: Option<Era> = cold.life.inquired;
        header outbox_rows_mut: u64 = outbox_rows;
        cache outbox_ends_mut: Partners<OutboxEnds> = outbox_ends;
        cache own_sends_mut: OwnSends = own_sends;
        gathered outgoing_mut: BTreeMap<Name, Outgoing> = outbox.outgoing;
        gathered outgoing_bytes_mut: usize = outbox.outgoing_bytes;
        gathered sent_mut: Vec<(Name, Vec<OutboxRow>)> = outbox.sent;
    }
    Inbox {
        calls deletion, failures, life, outbox, outcomes, programs, queue, quota;
        cache drained_at_mut: Option<Millis> = drained_at;
        cache marks_mut: Partners<Mark> = marks;
        cache vacated_at_mut: Option<UnixMs> = vacated_at;
    }
    Timers {
        calls failures, inbox, outbox, outcomes, queue, triggers;
        header checks_mut: [Option<TimeCheck>; 2] = checks;
        header last_timer_mut: u64 = cold.schedule.last_timer;
        header next_timer_mut: Option<UnixMs> = cold.schedule.next_timer;
        header refereed_from_mut: Option<Seq> = cold.schedule.refereed_from;
        header stopwatch_mut: Option<Stopwatch> = cold.schedule.stopwatch;
        header timers_mut: u64 = cold.schedule.timers;
        cache has_discarded_timers_mut: Option<bool> = has_discarded_timers;
        cache has_no_orphans_mut: bool = has_no_orphans;
        gathered read_bytes_mut: usize = read_bytes;
        gathered needs_referees_mut: bool = needs_referees;
    }
    Schedules {
        calls outcomes, queue, quota, timers;
        header last_schedule_mut: u64 = cold.schedule.last_schedule;
        header next_tick_mut: Option<UnixMs> = cold.schedule.next_tick;
        header ticked_at_mut: UnixMs = cold.schedule.ticked_at;
    }
    Requests {
        calls failures, outcomes, programs, queue, quota, secrets;
        header request_floor_mut: UnixMs = cold.http.request_floor;
        header requests_mut: u64 = cold.http.requests;
        cache has_late_cancels_mut: Option<bool> = has_late_cancels;
        gathered read_bytes_mut: usize = read_bytes;
        gathered cannot_wait_mut: bool = quota.cannot_wait;
        gathered dozing_request_mut: Option<RequestKey> = requests.dozing;
        gathered first_request_mut: Option<RequestKey> = requests.first;
        gathered has_late_cancels_mut: bool = requests.has_late_cancels;
        gathered sought_request_mut: Option<RequestKey> = requests.sought;
        gathered withdrawn_requests_mut: Vec<RequestKey> = requests.withdrawn;
    }
    Secrets {
        calls keys, quota;
        header secrets_mut: Secrets = cold.setup.secrets;
    }
    Commits {
        calls changes, failures, followed, keys, programs, queue, quota, requests, secrets, timers, triggers, values;
        header has_faults_mut: bool = cold.setup.has_faults;
    }
    Programs {
        calls changes, followed, logs, queue, quota, schedules, timers, usage;
        header deriving_programs_mut: u64 = cold.setup.deriving_programs;
        header triggering_programs_mut: u64 = cold.setup.triggering_programs;
        cache declarations_mut: Option<Declarations> = declarations;
        cache followed_inputs_mut: Option<Box<FollowedInputs>> = followed_inputs;
        cache has_removed_programs_mut: Option<bool> = has_removed_programs;
        cache triggers_mut: Option<Box<Triggers>> = triggers;
    }
    Changes {
        calls;
        header change_floor_mut: Seq = change_floor;
        header change_weight_mut: u64 = change_weight;
        header derived_change_mut: Seq = derived_change;
        cache changes_mut: Option<Box<Changes>> = changes;
        gathered items_mut: Vec<FeedItem> = holder.items;
    }
    Triggers {
        calls changes, followed, outcomes, programs, queue, quota, timers;
        header deferral_mut: Option<Deferral> = cold.setup.deferral;
        cache triggers_mut: Option<Box<Triggers>> = triggers;
    }
    Followed {
        calls changes, outcomes, triggers;
        header barrier_mut: Barrier = barrier;
        header notes_mut: Notes = cold.expiry.notes;
        header has_had_gaps_mut: bool = cold.setup.has_had_gaps;
        header stale_count_mut: u64 = stale_count;
        cache lags_mut: Lags = lags;
        cache followed_inputs_mut: Option<Box<FollowedInputs>> = followed_inputs;
    }
    Quota {
        calls expiry, failures, programs, triggers;
        header unsaved_growth_mut: u64 = unsaved_growth;
        cache books_mut: Option<Box<Books>> = books;
        cache risked_bytes_mut: u64 = risked_bytes;
        cache size_mut: Option<Size> = size;
        gathered has_asked_for_room_mut: bool = quota.has_asked_for_room;
        gathered needs_count_mut: Option<CountFor> = quota.needs_count;
        gathered overdraft_mut: Overdraft = quota.overdraft;
        gathered size_row_bytes_mut: usize = quota.size_row_bytes;
    }
    Usage {
        calls;
        header usage_mut: UsagePart = cold.usage;
    }
    Expiry {
        calls posts;
        header age_mut: Millis = age;
        header keys_forgotten_mut: Option<(Millis, Millis)> = cold.expiry.keys_forgotten;
        header marked_after_mut: Option<Period> = cold.expiry.marked_after;
        header notes_mut: Notes = cold.expiry.notes;
        header oldest_stamp_mut: Option<Millis> = cold.expiry.oldest_stamp;
        header periods_mut: Option<(Period, Period)> = cold.expiry.periods;
        cache periods_mut: CachedPeriods = periods;
    }
    Life {
        calls inbox, outbox;
        header deletion_mut: Option<Deletion> = cold.life.deletion;
        header era_mut: Era = cold.life.era;
        header inquired_mut: Option<Era> = cold.life.inquired;
        header leapt_mut: [Option<(Seq, Seq)>; 3] = cold.life.leapt;
        header rollback_mut: Option<(UnixMs, Leadership)> = cold.life.rollback;
        header seq_mut: Seq = seq;
        gathered rollback_mut: Option<String> = rollback;
    }
    Deletion {
        calls expiry, inbox, keys, outbox, usage;
        header deletion_mut: Option<Deletion> = cold.life.deletion;
    }
    Ageing {
        calls inbox, keys, outbox, outcomes;
    }
    Restore {
        calls commits, expiry, followed, keys, lease, life, posts, programs, queue, quota, secrets;
        header deletion_mut: Option<Deletion> = cold.life.deletion;
        header restoring_mut: Option<Restoring> = cold.life.restoring;
    }
}

/// A deletion and a restore replace the header.
pub trait OwnsWholeHeader {}
impl OwnsWholeHeader for part::Deletion {}
impl OwnsWholeHeader for part::Restore {}

impl<P: OwnsWholeHeader> Lent<&mut Header, P> {
    pub(in crate::rules) fn whole_mut(&mut self) -> &mut Header {
        self.0
    }
}

/// The parts that erase, bring back, expire or re-encrypt rows, whichever part has written them.
pub trait TendsAllRows {}
impl TendsAllRows for part::Deletion {}
impl TendsAllRows for part::Restore {}
impl TendsAllRows for part::Expiry {}
impl TendsAllRows for part::Secrets {}

impl<P> Lent<&mut Cache, P> {
    /// It is only a copy, so any part may drop it.
    pub(in crate::rules) fn clear(&mut self) {
        *self.0 = Cache::default();
    }

    /// Any part may read a program, and so bring it into the cache.
    pub(in crate::rules) fn keep_program(&mut self, name: &Name, row: Option<Arc<Installed>>, limit: usize) {
        self.0.set_program(name, row, limit);
    }

    /// For one that it has just found in the program's row.
    pub(in crate::rules) fn keep_stream(&mut self, program: &Name, stream: &Name) {
        self.0.note_stream(program, stream);
    }
}

impl<P> Lent<&mut Gathered, P> {
    pub(in crate::rules) fn count_read_program(&mut self, bytes: usize) {
        self.0.read_program_bytes += bytes;
    }
}

impl Lent<&mut Cache, part::Queue> {
    pub(in crate::rules) fn take_event(&mut self, seq: Seq) -> Option<Arc<Event>> {
        self.0.take_event(seq)
    }
}

impl Lent<&mut KnownKeys, part::Keys> {
    pub(in crate::rules) fn all_mut(&mut self) -> &mut KnownKeys {
        self.0
    }
}

pub trait MayCall<Callee> {}

/// Gives each part the method by which others call it.
macro_rules! callees {
    ($($method:ident: $part:ident),*) => {
        #[allow(non_camel_case_types)]
        mod called {
            $(pub type $method = crate::part::$part;)*
        }

        impl<'a, P> Edit<'a, P> {
            $(pub fn $method(&mut self) -> &mut Handle<'a, part::$part> where P: MayCall<part::$part> {
                self.enter()
            })*
        }
    };
}

callees! {
    posts: Posts, keys: Keys, queue: Queue, lease: Lease, waves: Waves, values: Values,
    outcomes: Outcomes, failures: Failures, logs: Logs, outbox: Outbox, inbox: Inbox, timers: Timers,
    schedules: Schedules, requests: Requests, secrets: Secrets, commits: Commits, programs: Programs,
    changes: Changes, triggers: Triggers, followed: Followed, quota: Quota, usage: Usage,
    expiry: Expiry, life: Life, deletion: Deletion, restore: Restore, ageing: Ageing
}

impl<'a, P> Edit<'a, P> {
    pub(super) fn enter<Callee>(&mut self) -> &mut Handle<'a, Callee> {
        // SAFETY: an edit is `repr(C)`, and its part occurs only in the `PhantomData` of the transparent `Lent`.
        // A handle is a transparent edit.
        unsafe { &mut *std::ptr::from_mut(self).cast() }
    }
}
