//! Small requests that name many large rows.

use serde_json::Value;
use tidewell_model::backlog::PendingKind;
use tidewell_model::event::{EventId, ReplyTo};
use tidewell_model::outbox::{Effect, HttpRequest, Policy};
use tidewell_model::request::{Commit, Expect, Request, Response};
use tidewell_model::storage::Table;
use tidewell_model::version::SEVENTH;
use tidewell_model::wave::{DerivedUpdate, Verdict, Wave, Write};
use tidewell_model::{ErrorCode, EventErrorCode, Seq};
use tidewell_store::{Arrival, HttpOrder};

use crate::expect;
use crate::http::{answer, request};
use crate::policies::{assert_nothing_is_left, told};
use crate::shorthand::*;
use crate::world::*;

const ROWS: usize = 400;
const ROW_BYTES: usize = 250_000;
/// A fifth of all rows.
const MOST_AT_ONCE: usize = 20 << 20;

fn large(number: usize) -> String {
    format!("[{number},\"{}\"]", "x".repeat(ROW_BYTES))
}

fn installed() -> World {
    let mut world = World::new(Mode::Warm);
    world.drive(|shard, context| shard.raise_version(context, SEVENTH));
    world.install("a");
    world
}

/// Also checks that it reads and writes little.
#[track_caller]
fn briefly<T>(world: &mut World, work: impl FnOnce(&mut World) -> T) -> T {
    let bytes = |world: &World| world.disk.read_bytes.get() + world.disk.written_bytes;
    let before = bytes(world);
    let value = work(world);
    assert!(bytes(world) - before < MOST_AT_ONCE, "{} bytes at once", bytes(world) - before);
    value
}

#[track_caller]
fn tick_until(world: &mut World, is_done: impl Fn(&World) -> bool) {
    for _ in 0..1_000 {
        if is_done(world) {
            return world.shard.check_invariants(&world.disk);
        }
        briefly(world, |world| world.pass(10));
    }
    panic!("it does not end");
}

/// A commit that expects each of many large documents as it is.
fn expecting_all(world: &mut World) -> Commit {
    let expect = (0..ROWS).map(|number| {
        let doc = format!("d/{number}");
        (id(&doc), Expect::Version(world.put("a", &doc, &large(number))))
    });
    Commit { expect: expect.collect(), key: Some("once".into()), ..commit(&[("z", Some("1"))]) }
}

fn answer_to(world: &mut World, call: u64) -> Answer {
    tick_until(world, |world| world.replies.contains_key(&call));
    world.replies.remove(&call).unwrap()
}

#[test]
fn a_commit_that_expects_large_documents_reads_them_in_steps_and_commits_once() {
    for mode in [Mode::Warm, Mode::Uncached] {
        let world = &mut World::new(mode);
        let commit = Request::Commit(expecting_all(world));
        let calls = [0, 1].map(|_| briefly(world, |world| world.send("a", commit.clone())));
        let other = world.put("a", "other", "1");
        for call in calls {
            assert_eq!(answer_to(world, call), Ok(Response::Committed(other + 1)));
        }
        world.change_leader();
        assert_eq!(briefly(world, |world| world.ok("a", commit)), Response::Committed(other + 1));
    }
}

#[test]
fn a_commit_is_judged_by_what_is_written_while_its_versions_are_looked_up() {
    let by_commit = |world: &mut World| _ = world.put("a", "d/1", "0");
    let by_run = |world: &mut World| {
        let event = world.post("a").seq;
        world.commit_wave("a", |wave| {
            wave.writes.push(Write { value: None, ..write("d/1", "0") });
            wave.handled.push(handled(event, Vec::new()));
        });
    };
    for change in [by_commit, by_run] {
        let world = &mut installed();
        let commit = expecting_all(world);
        let call = world.send("a", Request::Commit(commit));
        world.pass(20);
        assert!(!world.replies.contains_key(&call));
        change(world);
        assert_eq!(code_of(answer_to(world, call)), ErrorCode::VersionMismatch);
        assert_eq!(world.get("a", "z"), None);
    }
}

#[test]
fn a_commit_whose_versions_are_looked_up_does_not_outlast_its_space() {
    let world = &mut installed();
    let commit = expecting_all(world);
    let call = world.send("a", Request::Commit(commit));
    world.pass(20);
    world.ok("a", Request::Delete { tenant: None, seen: Seq::MAX, key: None });
    assert!(world.replies.remove(&call).unwrap().is_err());
}

fn keyed_request(number: usize, context: &str) -> Effect {
    Effect::Request(Box::new(HttpRequest {
        headers: Vec::new(),
        reply_to: Some(ReplyTo { stream: name("_reply"), context: Some(json(context)) }),
        policy: Some(Policy { key: Some(number.to_string().into()), ..Policy::default() }.into()),
        ..*expect!(Effect::Request, request())
    }))
}

fn cancel(number: usize) -> Effect {
    Effect::Cancel { key: number.to_string().into() }
}

fn emit_all(world: &mut World, effect: impl Fn(usize) -> Effect) {
    (0..ROWS).step_by(20).for_each(|first| world.emit("a", (first..first + 20).map(&effect).collect()));
}

/// One run, of the next event.
fn run_briefly(world: &mut World, event: Seq, effects: impl Iterator<Item = Effect>) {
    briefly(world, |world| {
        world.commit_wave("a", |wave| wave.handled.push(handled(event, effects.collect())))
    });
}

fn has_no(tag: char) -> impl Fn(&World) -> bool {
    move |world| world.keys(Table::Queues, "a", tag).is_empty()
}

/// Handles them, and gives the number in each one's context, and its error's code or its status.
fn replies(world: &mut World) -> Vec<(u64, Value)> {
    let mut all = Vec::new();
    while let page @ [_, ..] = &told(world)[..] {
        let end = |it: &Value| it.get("status").unwrap_or(&it["error"]["code"]).clone();
        all.extend(page.iter().map(|it| (it["context"][0].as_u64().unwrap(), end(it))));
        let runs = world.pending("a").into_iter().map(|event| handled(event.seq, Vec::new()));
        world.commit_wave("a", |wave| wave.handled.extend(runs));
    }
    all
}

fn all_cancelled() -> Vec<(u64, Value)> {
    (0..ROWS as u64).map(|number| (number, "cancelled".into())).collect()
}

#[test]
fn one_run_cancels_many_large_requests_and_each_gets_that_reply_in_order() {
    for changes_leader in [false, true] {
        let world = &mut installed();
        emit_all(world, |number| keyed_request(ROWS - 1 - number, &large(ROWS - 1 - number)));
        world.pass(100);
        let (under_way, event) = (std::mem::take(&mut world.http), world.post("a").seq);
        run_briefly(world, event, (0..ROWS).map(cancel));
        let stops = world.http_orders.iter().filter(|it| matches!(it, HttpOrder::Stop(_))).count();
        assert!(stops > 0 && stops == under_way.len());
        if changes_leader {
            world.change_leader();
        }
        under_way.into_iter().for_each(|job| answer(world, job, 200));
        tick_until(world, has_no('x'));
        world.pass(2_000);
        assert_eq!((world.http.len(), replies(world)), (0, all_cancelled()));
        assert_nothing_is_left(world);
    }
}

#[test]
fn the_replies_to_many_large_requests_that_one_run_replaces_precede_those_to_their_successors() {
    let world = &mut installed();
    emit_all(world, |number| keyed_request(number, &large(number)));
    let event = world.post("a").seq;
    run_briefly(world, event, (0..ROWS).map(|number| keyed_request(number, &format!("[{}]", ROWS + number))));
    for _ in 0..500 {
        briefly(world, |world| world.pass(10));
        std::mem::take(&mut world.http).into_iter().for_each(|job| answer(world, job, 200));
    }
    let mut replies = replies(world);
    replies[ROWS..].sort_by_key(|(number, _)| *number);
    let answered = (ROWS as u64..2 * ROWS as u64).map(|number| (number, 200.into()));
    assert_eq!(replies, Vec::from_iter(all_cancelled().into_iter().chain(answered)));
    assert_nothing_is_left(world);
}

#[test]
fn a_successors_cancels_leave_many_large_requests_of_a_removed_program_alone() {
    let world = &mut installed();
    emit_all(world, |number| keyed_request(number, &large(number)));
    world.ok("a", Request::RemoveProgram(name("p")));
    world.install("a");
    let event = world.post("a").seq;
    run_briefly(world, event, (0..ROWS).map(cancel));
    tick_until(world, has_no('x'));
    assert_eq!((world.status("a").pending_effects, world.http_orders.len()), (ROWS as u64, 0));
}

#[test]
fn an_operators_cancel_finds_its_request_among_many_large_ones_in_steps_even_if_that_moves_behind_the_search()
{
    for moves in [false, true] {
        let world = &mut installed();
        let later = |world: &mut World, by: i64| world.now.wall = world.now.wall.saturating_add_signed(by);
        later(world, 10_000);
        world.emit("a", vec![keyed_request(ROWS, &format!("[{ROWS}]"))]);
        world.pass(10);
        let (job, seq) = (world.http.remove(0), world.status("a").seq);
        later(world, -5_000);
        emit_all(world, |number| keyed_request(number, &large(number)));
        let id = EventId::Local { space: name("a"), seq, leadership: leadership(1) };
        let call = briefly(world, |world| world.send("a", Request::CancelRequest(id.clone())));
        world.pass(20);
        assert!(!world.replies.contains_key(&call));
        if moves {
            later(world, -5_000);
            answer(world, job, 500);
        }
        assert!(answer_to(world, call).is_ok());
        assert_eq!(replies(world), [(ROWS as u64, "undeliverable".into())]);
        let call = briefly(world, |world| world.send("a", Request::CancelRequest(id)));
        assert_eq!(code_of(answer_to(world, call)), ErrorCode::NotFound);
    }
}

fn with_large_timers(delay: u64) -> World {
    let mut world = installed();
    emit_all(&mut world, |number| send_later(&large(number), delay, Some(&number.to_string())));
    world
}

fn counted_timers(world: &mut World) -> u64 {
    expect!(Response::Backlog, world.ok("a", Request::Backlog)).delayed_sends
}

#[test]
fn one_run_cancels_many_large_timers_and_only_the_others_fire() {
    for delay in [20, 3_000] {
        let world = &mut with_large_timers(delay);
        let event = world.post("a").seq;
        run_briefly(world, event, (1..ROWS).map(cancel));
        let listing = Request::Pending { kind: PendingKind::Timers, after: None, limit: 100 };
        assert_eq!(expect!(Response::Pending, world.ok("a", listing)).items.len(), 1);
        world.change_leader();
        tick_until(world, |world| has_no('y')(world) && has_no('t')(world));
        assert_eq!((world.status("a").pending_effects, counted_timers(world)), (1, 0));
    }
}

#[test]
fn a_removed_programs_large_timers_are_deleted_in_steps() {
    let world = &mut with_large_timers(3_600_000);
    briefly(world, |world| world.ok("a", Request::RemoveProgram(name("p"))));
    tick_until(world, has_no('t'));
    assert_eq!((world.status("a").pending_effects, counted_timers(world)), (0, 0));
}

#[test]
fn a_run_that_deletes_large_documents_on_a_nearly_full_disk_reads_only_some_of_them() {
    let world = &mut installed();
    expecting_all(world);
    let event = world.post("a").seq;
    world.shard.on_nearly_full_disk(world.now.mono);
    let before = world.disk.read_bytes.get();
    world.commit_wave("a", |wave| {
        wave.writes
            .extend((0..ROWS).map(|number| Write { value: None, ..write(&format!("d/{number}"), "0") }));
        wave.writes.push(write("z", "1"));
        wave.handled.push(handled(event, Vec::new()));
    });
    assert!(world.disk.read_bytes.get() - before < ROWS * ROW_BYTES / 2);
}

#[test]
fn a_wave_that_would_read_many_large_values_to_remove_them_has_to_come_in_parts() {
    let world = &mut installed();
    world.post("a");
    let ids = Vec::from_iter((0..ROWS).map(|number| format!("@p/v{number}")));
    ids.iter().for_each(|it| world.commit_wave("a", |wave| wave.derived.push(derived(it, &large(0)))));
    let mut broken = derived("@p/broken", "0");
    if let DerivedUpdate::Set { value, .. } = &mut broken {
        *value = Some(failed(EventErrorCode::LimitExceeded));
    }
    world.commit_wave("a", |wave| wave.derived.push(broken));
    for (count, verdict) in [(ROWS, Verdict::TooMuchDerived), (ROWS / 8, Verdict::Committed)] {
        let derived = ids[..count].iter().map(|it| DerivedUpdate::Remove { id: id(it) }).collect();
        let wave = Wave { derived, ..world.wave("a") };
        assert_eq!(briefly(world, |world| world.judge("a", wave)), verdict);
    }
}

fn with_large_configs() -> World {
    let mut world = installed();
    for number in 0..ROWS {
        let mut deploy = deploy(&format!("t{number}"), code("told", &[], &["doc"]));
        if let Request::Deploy { config, .. } = &mut deploy {
            *config = Some(json(&large(number)));
        }
        world.ok("a", deploy);
    }
    world.change_leader();
    world
}

#[test]
fn programs_with_large_configs_are_read_for_one_commit_that_fires_them_and_that_ends_its_round() {
    let world = &mut with_large_configs();
    let lets_another_in = |world: &mut World| {
        let (id, request) = (world.call_id(), Request::Commit(commit(&[("doc", Some("0"))])));
        let call = Arrival { from: CLIENT, id, space: name("b"), request, issued: None, seems_forged: false };
        world.admission.offer(call, false).is_some()
    };
    world.admission.end_round();
    world.put("a", "doc", "1");
    assert!(!lets_another_in(world));
    world.admission.end_round();
    assert!(world.admission.next(|_| false).is_some());

    briefly(world, |world| world.put("a", "doc", "2"));
    assert!(lets_another_in(world));
}

#[test]
#[should_panic(expected = "bytes at once")]
fn known_issue_a_deploy_of_many_programs_reads_all_their_configs_at_once() {
    let world = &mut with_large_configs();
    let again = |number| (deploy(&format!("t{number}"), code("told", &[], &["doc"])), None);
    let all = Request::DeployAll { deploys: (0..ROWS).map(again).collect(), is_rehearsal: false };
    briefly(world, |world| world.ok("a", all));
}
