//! What each part offers to others. The shard may call the `pub` ones, and other parts all. Their files describe them.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;

use tidewell_model::backup::{RestoreStep, SavedProgram};
use tidewell_model::bounds::Access;
use tidewell_model::bulk::{Batch, Cleared, Clearing, Remedy};
use tidewell_model::event::{Event, EventId, EventStatus, Failure, LogLine, Outcome, ReplyTo};
use tidewell_model::feed::Change;
use tidewell_model::hook::Delivery;
use tidewell_model::hops::Hops;
use tidewell_model::layers::Layers;
use tidewell_model::lineage::LeftOut;
use tidewell_model::outbox::{HttpRequest, Letter, Mark, OutboxRow, Parcel, RowPlace};
use tidewell_model::program::{Code, Manifest, Program};
use tidewell_model::release::{Programs, Release};
use tidewell_model::request::{
    BrokenIndex, CodeRef, Commit, Expect, Guard, LoadFault, Past, Request, Response, Secret,
};
use tidewell_model::run::Seed;
use tidewell_model::schedule::Schedule;
use tidewell_model::settings::Settings;
use tidewell_model::storage::Period;
use tidewell_model::trace::{Author, Spent};
use tidewell_model::usage::Report;
use tidewell_model::wave::{DerivedUpdate, GraphNode, Handled, ReadSet, Verdict, Wave};
use tidewell_model::{
    ApiError, Cause, CodeHash, DocId, EventError, Json, Leadership, Millis, Name, Seq, Tenant, Text, UnixMs,
};

use crate::format::releases::Adoption;
use crate::format::rows::{
    Farewell, FirstAnswer, Joining, KeyUse, OutboxEnds, PendingRequest, RequestKey, StoredSecret, Timer,
    TimerKey,
};
use crate::format::{Barrier, Side};
use crate::problem::Result;
use crate::rules::deletion::Erasure;
use crate::rules::direct::adoption::Move;
use crate::rules::direct::barrier::Telling;
use crate::rules::direct::changes::Changes;
use crate::rules::direct::clearing::Step;
use crate::rules::direct::expectations::{FoundVersions, KnownVersions};
use crate::rules::direct::merges::Lags;
use crate::rules::direct::notes::LazySearch;
use crate::rules::direct::put_back::Progress;
use crate::rules::direct::triggers::Firings;
use crate::rules::effects::due_requests::DueRequests;
use crate::rules::effects::http::Started;
use crate::rules::effects::outbox::Trim;
use crate::rules::effects::responses::Ending;
use crate::rules::effects::secrets::Reencryption;
use crate::rules::effects::streams::{PartFate, Sink};
use crate::rules::events::hooks::Genuine;
use crate::rules::events::periods::Periods;
use crate::rules::events::post::Post;
use crate::rules::events::queue::Events;
use crate::rules::events::sweep::Sweep;
use crate::rules::room::{Count, Growth, Standing};
use crate::rules::tenancy::TooEarly;
use crate::rules::{Edit, KeyClaim};
use crate::{Host, HttpAnswer, part};

/// What a call such as `self.queue()` gives: the entry points of the part `P`.
///
/// ```
/// fn rule(edit: &mut tidewell_store::Edit<'_>) {
///     edit.quota().waive();
///     let _ = edit.stored_event(1);
///     let _ = edit.triggers();
///     let _ = edit.header.seq;
/// }
/// ```
///
/// The callee's other methods are out of reach,
///
/// ```compile_fail,E0599
/// fn rule(edit: &mut tidewell_store::Edit<'_>) {
///     let _ = edit.quota().stored_event(1);
/// }
/// ```
///
/// and so are the parts that it may call,
///
/// ```compile_fail,E0599
/// fn rule(edit: &mut tidewell_store::Edit<'_>) {
///     let _ = edit.quota().triggers();
/// }
/// ```
///
/// and the state that it is lent.
///
/// ```compile_fail,E0609
/// fn rule(edit: &mut tidewell_store::Edit<'_>) {
///     let _ = edit.quota().header.seq;
/// }
/// ```
///
/// Nobody gets the handle of a part that `edit/parts.rs` does not list for it.
///
/// ```compile_fail,E0277
/// fn rule(edit: &mut tidewell_store::Edit<'_>) {
///     let _ = edit.failures();
/// }
/// ```
#[repr(transparent)]
pub struct Handle<'a, P>(Edit<'a, P>);

macro_rules! entry_points {
    ($($part:ident {
        $($reach:vis fn $name:ident $(<$life:lifetime>)? ($($argument:ident: $type:ty),*) $(-> $result:ty)?;)*
    })*) => {$(
        impl Handle<'_, part::$part> {
            $(#[inline(always)]
            $reach fn $name $(<$life>)? (&mut self, $($argument: $type),*) $(-> $result)? {
                self.0.$name($($argument),*)
            })*
        }
    )*};
}

entry_points! {
    Posts {
        pub fn post_all(
            batch: &Batch, new_claim: &mut Option<KeyClaim>
        ) -> Result<std::result::Result<Vec<(Seq, Leadership)>, ApiError>>;
        pub fn take_webhook(delivery: &Delivery, genuine: Genuine) -> Result<EventStatus>;
        pub fn post(post: Post) -> Result<std::result::Result<EventStatus, ApiError>>;
        pub fn find_post(user: &Text, key: &Text) -> Result<Option<EventStatus>>;
        pub(super) fn restore_hook_key(key: &[u8], row: &[u8]) -> Result<()>;
        pub(super) fn forget_handled_webhooks(budget: usize) -> Result<bool>;
        pub(super) fn sweep_hook_keys(budget: &mut usize) -> Result<()>;
    }
    Keys {
        pub fn has_used_key_of(write: &Request) -> Result<bool>;
        pub(super) fn has_used_key(user: &Text, key: Option<&Text>) -> Result<bool>;
        pub fn keep_refusal(claim: KeyClaim, error: ApiError) -> ApiError;
        pub fn keyed_hashes(secret: &Secret) -> Result<(u64, Vec<u64>)>;
        pub(super) fn claim_of(
            user_and_key: (&Text, &Text), write: &Request, expect: Option<Expect>
        ) -> Result<KeyClaim>;
        pub(super) fn is_keyed_hash(hash: u64, bytes: &[u8]) -> Result<bool>;
        pub(super) fn keep_fingerprint_keys() -> Result<()>;
        pub(super) fn earlier_answer(claim: Option<&KeyClaim>) -> Result<Option<Seq>>;
        pub(super) fn first_answer(claim: Option<&KeyClaim>) -> Result<Option<FirstAnswer>>;
        pub(super) fn earlier_use(key_claim: &KeyClaim) -> Result<Option<KeyUse>>;
        pub(super) fn remember_answer(claim: Option<KeyClaim>, answer: std::result::Result<Seq, String>);
        pub(super) fn keep_first_answer(claim: Option<KeyClaim>, answer: FirstAnswer);
        pub(super) fn note_written_keys();
    }
    Queue {
        pub fn oldest_pending_ms() -> Result<Millis>;
        pub fn set_unreadable_events_aside() -> Result<bool>;
        pub fn fail_unrunnable_events(cause: &str) -> Result<bool>;
        pub(super) fn may_have_events_for(program: &Name) -> bool;
        pub(super) fn is_behind(program: &Name, events: u64) -> bool;
        pub(super) fn check_backlog(programs: &[Name], user: &Text, key: Option<&Text>) -> Result<()>;
        pub(super) fn tally_effects(sender: &Name, count: usize);
        pub(super) fn accept(event: Event) -> Result<()>;
        pub(super) fn take_events(seqs: &[Seq]) -> Result<Option<Events>>;
        pub(super) fn take_back_event(failure: &Failure) -> Result<Option<Event>>;
        pub(super) fn give_up_event(seq: Seq, is_forced: bool) -> Result<()>;
        pub(super) fn fail_queued(seqs: &[Seq], error: &EventError) -> Result<bool>;
    }
    Lease {
        pub fn ensure_holder();
        pub fn revoke() -> Result<()>;
        pub fn release(seen: Seq) -> Result<bool>;
        pub fn nudge();
        pub(super) fn enter_leadership() -> Result<()>;
        pub(super) fn end_lease(reason: &str) -> Result<()>;
    }
    Waves {
        pub fn wave(wave: &Wave) -> Result<Option<Verdict>>;
        pub fn refuse_large_wave(wave: &Wave) -> Verdict;
        pub(super) fn commit_run(handled: &Handled, event: &Event, seq: Seq) -> Result<()>;
    }
    Values {
        pub fn broken_indexes() -> Result<Vec<BrokenIndex>>;
        pub fn refresh_figures() -> Result<()>;
        pub(super) fn write_document(
            id: &DocId, value: &Option<Json>, seq: Seq, user: impl FnOnce() -> Option<Text>
        );
        pub(super) fn update_all_derived(updates: &[DerivedUpdate], seq: Seq) -> Result<()>;
    }
    Outcomes {
        pub fn find_event(id: &EventId, only_for: Option<&Text>) -> Result<Option<EventStatus>>;
        pub(super) fn answer_sender(event: &Event, outcome: &Outcome) -> Result<()>;
        pub(super) fn conclude(event: &Event, outcome: Outcome, commit_seq: Seq) -> Result<()>;
        pub(super) fn conclude_run(
            event: &Event, outcome: Outcome, commit_seq: Seq, spent: Option<Spent>
        ) -> Result<()>;
        pub(super) fn keep_outcome(event: &Event, outcome: Outcome, commit_seq: Seq);
        pub(super) fn fail_unqueued(event: Event, error: EventError) -> Result<()>;
        pub(super) fn report_loss(kind: &'static str) -> Result<()>;
        pub(super) fn write_receipt(
            id: EventId, seq: Seq, user: Option<Text>, cause: &Cause, finished: (Outcome, Seq)
        );
        pub(super) fn forget_outcome(id: &EventId) -> Result<()>;
        pub(super) fn begin_retry(id: &EventId, seq: Seq, user: Option<Text>, cause: Cause);
        pub(super) fn end_retry(id: &EventId);
    }
    Failures {
        pub(super) fn list_failed_event(event: &Event, error: &EventError);
        pub(super) fn list_undeliverable(
            target: &Name,
            place: RowPlace,
            sender_and_attempt: (&Name, u32),
            cause: Cause,
            letter: Letter,
            error: EventError
        );
        pub(super) fn fail_timer(timer: Timer, error: EventError) -> Result<()>;
        pub(super) fn list_undecided(timer: Timer) -> Result<()>;
        pub(super) fn list_missed(target: &Name, first: u64, last: u64);
        pub(super) fn list_given_up(source: &Name, first: u64, last: u64);
        pub(super) fn list_missed_changes(
            program: &Name, listed: Option<(u64, Seq)>, after: Seq
        ) -> Result<(u64, Seq)>;
        pub(super) fn list_set_aside(target: &Name, number: u64);
        pub(super) fn list_failed_request(seq: Seq, pending: PendingRequest, error: EventError);
        pub(super) fn give_seed(id: &EventId);
        pub(super) fn keep_seed(id: &EventId, seed: Seed);
        pub(super) fn forget_seed(id: &EventId);
        pub(super) fn dismiss_failure(id: &EventId, is_forced: bool) -> Result<Seq>;
        pub(super) fn retry_failure(id: &EventId, is_forced: bool) -> Result<EventStatus>;
        pub(super) fn check_may_send_again(sender: &Name, send: Access<'_>) -> Result<()>;
        pub(super) fn conclude_retry(seq: Seq, request: &PendingRequest, outcome: Outcome) -> Result<()>;
    }
    Logs {
        pub fn log_query_error(program: &Name, query: &Name, text: String) -> Result<()>;
        pub(super) fn log(program: &Name, author: impl FnOnce() -> Author, lines: &[LogLine]) -> Result<()>;
        pub(super) fn forget_spared_lines(program: &Name) -> Result<()>;
    }
    Outbox {
        pub fn trim(trims: impl IntoIterator<Item = Trim>);
        pub fn resume(target: &Name, above: u64, mark: &Mark, is_damaged: bool) -> Result<bool>;
        pub fn fillers(target: &Name, above: u64, mark: &Mark) -> Result<Vec<OutboxRow>>;
        pub(super) fn make_known_to(target: &Name) -> Result<()>;
        pub(super) fn bid_farewell(partner: &Name) -> Result<()>;
        pub(super) fn take_farewell(source: &Name, next_tenant: Tenant) -> Result<bool>;
        pub(super) fn outlived(
            target: &Name, is_earlier: impl FnOnce(&Farewell) -> bool
        ) -> Result<Option<EventError>>;
        pub(super) fn send(
            target: &Name, hops: Hops, cause: Cause, parcel: Parcel
        ) -> Result<Option<RowPlace>>;
        pub(super) fn flush_outbox() -> Result<()>;
        pub(super) fn outbox_ends(target: &Name) -> Result<Option<OutboxEnds>>;
        pub(super) fn set_outbox_ends(target: &Name, ends: OutboxEnds);
        pub(super) fn give_up_effect(target: &Name, number: u64, is_forced: bool) -> Result<()>;
        pub(super) fn take_back_effect(failure: &Failure) -> Result<bool>;
    }
    Inbox {
        pub fn deliver(source: &Name, after: RowPlace, rows: Vec<OutboxRow>) -> Result<Mark>;
        pub fn hear_knock(source: &Name, after: RowPlace, program: Option<&Name>) -> Result<Option<Mark>>;
        pub fn mark_of(source: &Name) -> Result<Mark>;
        pub fn give_up_mark(source: &Name);
        pub(super) fn set_vacated_at(time: UnixMs);
        pub(super) fn outlast_strangers_letters();
        pub(super) fn vacate() -> Result<bool>;
        pub(super) fn set_mark(source: &Name, mark: &Mark);
        pub(super) fn reply_in_place_of(
            target_and_number: (&Name, u64),
            hops_and_cause: (Hops, Cause),
            sender: Name,
            reply_to: ReplyTo,
            error: EventError
        ) -> Result<()>;
        pub(super) fn accept_reply(
            hops: Hops, cause: Cause, program: Name, reply_to: ReplyTo, outcome: &Outcome
        ) -> Result<()>;
    }
    Timers {
        pub fn tend_held_timers(budget: &mut usize) -> Result<()>;
        pub(super) fn cancel_timer(cause: &Event, key: &Text) -> Result<()>;
        pub(super) fn record_time_check();
        pub(super) fn witness_stamp() -> Result<()>;
        pub(super) fn call_referees();
        pub(super) fn call_referees_for_code(code: &Code);
        pub(super) fn set_timer(cause: &Event, delay: Millis, timer: &Timer) -> Result<()>;
        pub(super) fn cancel_timers_of(program: &Name) -> Result<()>;
        pub(super) fn cancel_timer_at(timer_key: TimerKey) -> Result<Seq>;
        pub(super) fn fire_timers(now: UnixMs, budget: &mut usize) -> Result<Option<UnixMs>>;
        pub(super) fn queue_marker(program: &Name, given: Option<Seq>) -> Result<Seq>;
        pub(super) fn fire_due_timers(marker: Seq) -> Result<()>;
        pub(super) fn is_orphaned(timer: &Timer) -> Result<bool>;
        pub(super) fn reply_for_timer(timer: Timer, error: EventError) -> Result<()>;
        pub(super) fn fire_timers_without_marker(through: Seq) -> Result<()>;
        pub(super) fn queue_lost_markers(turn: u64) -> Result<()>;
    }
    Schedules {
        pub fn fire_due(now: UnixMs, budget: &mut usize) -> Result<Option<UnixMs>>;
        pub(super) fn arm(program: &Name, schedules: &[Schedule], is_paused: bool) -> Result<()>;
    }
    Requests {
        pub fn find_due_requests(
            cursor: RequestKey, is_in_hand: &dyn Fn(RequestKey) -> bool
        ) -> Result<DueRequests>;
        pub fn find_requests_left_behind(
            rows: std::ops::Range<RequestKey>, is_in_hand: &dyn Fn(RequestKey) -> bool
        ) -> Result<(Vec<crate::Due>, Option<RequestKey>)>;
        pub fn raise_request_floor(floor: RequestKey);
        pub fn search_for_request(seq: Seq) -> Result<super::Search>;
        pub fn finish_cancels(after: Option<&Name>) -> Result<Option<Name>>;
        pub fn start_requests(
            host: Host, keys: &[RequestKey], led_for: Millis, interrupted: &BTreeSet<RequestKey>
        ) -> Result<Vec<Started>>;
        pub fn finish_request(answer: &HttpAnswer, sink: Option<&Sink>) -> Result<Ending>;
        pub fn take_part(sink: &mut Sink, text: &str) -> Result<PartFate>;
        pub(super) fn add_request(
            seq_and_leadership: (Seq, Leadership),
            program: Name,
            request: HttpRequest,
            hops: Hops,
            cause: Cause,
            attempt: u32
        ) -> Result<()>;
        pub(super) fn cancel_by_key(program: &Name, key: &Text) -> Result<()>;
        pub(super) fn cancel_request(id: &EventId) -> Result<Seq>;
    }
    Secrets {
        pub fn reencrypt_secrets(budget: usize) -> Result<Reencryption>;
        pub(super) fn set_secret(name: &Name, value: Option<&Secret>) -> Result<Seq>;
        pub(super) fn encrypt(secret: &Secret) -> StoredSecret;
        pub(super) fn record_carried(seq: Seq, secrets: Vec<Secret>) -> Result<Vec<Secret>>;
        pub(super) fn forget_carried(seq: Seq, request: Option<&HttpRequest>);
    }
    Commits {
        pub fn begin_clearing(step: &Clearing, guard: &Guard) -> Result<Step>;
        pub fn clear_failure(id: &EventId, remedy: Remedy) -> Result<()>;
        pub fn end_clearing(claim: Option<KeyClaim>, cleared: Cleared) -> Response;
        pub fn commit(
            commit: Commit, versions: &[Seq], new_claim: &mut Option<KeyClaim>
        ) -> Result<std::result::Result<Seq, ApiError>>;
        pub fn look_up_versions(commit: &Commit, known: &KnownVersions) -> Result<FoundVersions>;
        pub fn inject_fault(prefix: Text, mode: LoadFault) -> Result<()>;
        pub fn clear_faults();
        pub fn write_guarded(
            write: Request, guard: Guard, new_claim: &mut Option<KeyClaim>
        ) -> Result<std::result::Result<Response, ApiError>>;
    }
    Programs {
        pub fn adopt() -> Result<Adoption>;
        pub fn rehearse_adoption(release: Arc<Release>, left_out: Option<&LeftOut>) -> Result<()>;
        pub fn check_query(program: &Name, query: &Name) -> Result<()>;
        pub fn rehearse_deploy(deploys: Vec<Request>) -> Result<()>;
        pub fn shelve(code: &Arc<Code>) -> Result<()>;
        pub fn add_release(
            prefix: Text, programs: Programs, after: u64, in_use: Option<BTreeSet<u64>>, seen: Option<u64>
        ) -> Result<Arc<Release>>;
        pub fn without_lost_releases(settings: &Settings) -> Result<Option<Settings>>;
        pub fn copy_settings(settings: &Settings) -> Result<()>;
        pub(super) fn plan_move() -> Result<Option<Move>>;
        pub(super) fn make_move(next: Move) -> Result<()>;
        pub(super) fn take_program_back(name: Name) -> Result<()>;
        pub(super) fn hold_to_refused_release() -> Result<()>;
        pub(super) fn put_program_back(saved: SavedProgram, layers: Layers) -> Result<Option<&'static str>>;
        pub(super) fn check_customer(name: &Name, code: Option<&CodeRef>) -> Result<()>;
        pub(super) fn deploy(deploys: Vec<Request>) -> Result<(Vec<CodeHash>, Seq)>;
        pub(super) fn upgrade(from: CodeHash, to: &Arc<Code>) -> Result<Seq>;
        pub(super) fn remove_program(name: Name) -> Result<Seq>;
        pub(super) fn was_removed_confined(name: &Name) -> Result<bool>;
        pub(super) fn uncount_failure(number: u64);
        pub(super) fn successor_since(program: &Name) -> Result<Option<Seq>>;
        pub(super) fn note_question(program: &Name, target: &Name, number: u64) -> Result<()>;
        pub(super) fn is_for_predecessor(program: &Name, target: &Name, number: u64) -> Result<bool>;
    }
    Changes {
        pub(super) fn record_change(change: Change, had_derived_values: bool, changes_followers: bool);
        pub(super) fn conflicts(seen: Seq, reads: &ReadSet) -> Result<bool>;
        pub(super) fn has_skipping_change() -> Result<bool>;
        pub(super) fn consume_changes(seen: Seq) -> Result<()>;
        pub(super) fn unconsumed() -> Result<&mut Changes>;
    }
    Triggers {
        pub fn owed_events() -> Result<BTreeMap<Name, u64>>;
        pub fn make_deferred_events(budget: &mut usize) -> Result<bool>;
        pub fn with_triggers(ids: Vec<DocId>) -> Result<Vec<DocId>>;
        pub fn follows_derived_values() -> Result<bool>;
        pub(super) fn defer_copies_without_room(firings: &mut Firings) -> Result<bool>;
        pub(super) fn check_backlogs_of(
            firings: &mut Firings, only_deletes: bool, user_and_key: (&Text, Option<&Text>)
        ) -> Result<()>;
        pub(super) fn defer_marker(program: &Name) -> Result<Option<Seq>>;
        pub(super) fn firings_of_commit(writes: &[(DocId, Option<Json>)]) -> Result<Firings>;
        pub(super) fn firings_of_wave(wave: &Wave, firings: &mut Firings) -> Result<Option<Verdict>>;
        pub(super) fn fire(firings: &mut Firings) -> Result<()>;
        pub(super) fn bytes_by_trigger(changes: &[(DocId, u64)]) -> Result<Vec<(Name, u64)>>;
        pub(super) fn is_followed(id: &str) -> Result<bool>;
        pub(super) fn has_free_follower(id: &str) -> Result<bool>;
        pub(super) fn is_followed_only_by(id: &str, prefixes: &[Text]) -> Result<bool>;
        pub(super) fn free_followers(most: usize) -> Result<Vec<(Text, Name)>>;
    }
    Followed {
        pub fn bears_on_followed_values(writes: &[(DocId, Option<Json>)]) -> Result<bool>;
        pub fn has_stale_followed_values() -> Result<bool>;
        pub(super) fn check_followed_values(skips_triggers: bool) -> Result<()>;
        pub(super) fn begin_change(skips_triggers: bool) -> Result<()>;
        pub(super) fn begin_deploy(old: Option<&Program>, new: Option<&Program>) -> Result<()>;
        pub(super) fn joining(old: Option<&Manifest>, new: &Manifest) -> Result<Option<(Joining, Side)>>;
        pub(super) fn begin_joining(joining: Option<(Joining, Side)>);
        pub(super) fn must_wait_for_followed_values(wave: &Wave) -> Result<bool>;
        pub(super) fn telling(barrier: Barrier, id: &DocId) -> Result<Telling>;
        pub(super) fn advance_derived_values(wave: &Wave, barrier: Barrier) -> Result<()>;
        pub(super) fn put_node(id: &DocId, node: GraphNode) -> Result<()>;
        pub(super) fn put_mark(id: &DocId, stale: bool, stuck_at: Option<Seq>) -> Result<()>;
        pub(super) fn list_gap(event: Event, id: &DocId, error: EventError) -> Result<()>;
        pub(super) fn outdate_gaps(program: &Name, prefix: &str, id: &DocId) -> Result<()>;
        pub(super) fn retry_gap(program: &Name, prefix: &str, id: &DocId, gap: &EventId) -> Result<()>;
        pub(super) fn end_gap(program: &Name, prefix: &str, id: &DocId, gap: &EventId) -> Result<()>;
        pub(super) fn remove_node(id: &DocId) -> Result<()>;
        pub(super) fn lags_of(wave: &Wave) -> Lags;
        pub(super) fn is_merged(id: &DocId, lags: &Lags) -> Result<bool>;
        pub(super) fn remember_lags(wave: &Wave, lags: &mut Lags) -> Result<()>;
        pub(super) fn note_new_triggers(old: &Manifest, new: &[(&Name, &Manifest)]);
        pub(super) fn forget_new_triggers() -> Result<()>;
        pub(super) fn keep_earlier_triggers(
            id: &DocId, triggers: &mut Vec<(Text, Name)>, search: &mut LazySearch<'_>
        ) -> Result<()>;
        pub(super) fn note_write(id: &DocId, seq: Seq);
        pub(super) fn note_deploy(name: &Name, old: Option<&Manifest>, new: Option<&Manifest>);
        pub(super) fn start_or_stop_notes(wave: &Wave) -> Result<()>;
        pub(super) fn initial_values<'w>(wave: &'w Wave) -> Result<Option<BTreeSet<&'w DocId>>>;
    }
    Quota {
        pub fn waive();
        pub fn is_short_of_room() -> Result<bool>;
        pub fn renew_allowance();
        pub fn has_share_for(bytes: u64) -> Result<bool>;
        pub fn recount_if_outdated() -> Result<()>;
        pub fn count(count: Count, budget: usize) -> Result<Option<Count>>;
        pub(super) fn standing(program: &Name) -> Result<Standing>;
        pub(super) fn deferred_events_must_wait() -> Result<bool>;
        pub(super) fn note_miss(program: &Name, after: Seq) -> Result<()>;
        pub(super) fn has_room_for(growth: Growth) -> Result<bool>;
        pub(super) fn check_room_for(growth: Growth) -> Result<()>;
        pub(super) fn check_room() -> Result<()>;
        pub(super) fn check_what_is_written() -> Result<()>;
        pub(super) fn is_over_share(program: &Name) -> Result<bool>;
        pub(super) fn check_room_for_event(program: &Name) -> Result<()>;
        pub(super) fn answer_must_wait(program: &Name) -> Result<bool>;
        pub(super) fn fits_share(bytes: u64) -> Result<bool>;
        pub(super) fn may_risk(bytes: u64) -> Result<bool>;
        pub(super) fn is_over_size() -> Result<bool>;
        pub(super) fn is_full() -> Result<bool>;
        pub(super) fn forget_count() -> Result<()>;
        pub(super) fn note_growth() -> Result<()>;
        pub(super) fn room_for_wave(wave: &Wave, firings: &Firings) -> Result<Option<Verdict>>;
    }
    Usage {
        pub fn take_usage(report: &Report) -> Result<()>;
        pub fn expire_usage() -> Result<()>;
        pub(super) fn close_account();
        pub(super) fn forget_failed_queries(program: &Name);
    }
    Expiry {
        pub fn leave_periods() -> Result<Periods>;
        pub fn record_age();
        pub fn sweep(sweep: Sweep, budget: &mut usize) -> Result<Option<Sweep>>;
        pub(super) fn periods() -> Result<Periods>;
        pub(super) fn enter_period(delay: Millis) -> Period;
    }
    Life {
        pub fn inquire(after: Option<&Name>) -> Result<Option<Name>>;
        pub fn notice_rollback(seen: Seq, evidence: String);
        pub fn bar_token(too_early: TooEarly);
        pub(super) fn enter_era();
        pub(super) fn leap_to(seq: Seq);
    }
    Deletion {
        pub fn ask_for_deletion(named: Option<Tenant>, seen: Seq, key: Option<&Text>) -> Result<Tenant>;
        pub fn erase(erasure: Erasure) -> Result<Erasure>;
        pub fn complete_deletion_if_drained() -> Result<()>;
        pub(super) fn is_for_former_tenant(source: &Name, parcel: &Parcel) -> Result<bool>;
    }
    Restore {
        pub fn take_step(backup: u64, step: RestoreStep, progress: &mut Progress) -> Result<Option<Text>>;
    }
    Ageing {
        pub fn invent(past: &Past) -> Result<()>;
    }
}
