//! Each rule that moves payloads, on a nearly full disk whose compactions come late and at random.

use std::sync::Arc;

use rand::{Rng, SeedableRng};
use rand_chacha::ChaCha8Rng;
use tidewell_model::event::Source;
use tidewell_model::message::Room;
use tidewell_model::outbox::{Effect, HttpRequest};
use tidewell_model::request::{Request, Response};
use tidewell_model::storage::Table;
use tidewell_model::version::{SEVENTH, SIXTH, Version};
use tidewell_model::wave::{Handled, Verdict};
use tidewell_model::wire::LaneId;
use tidewell_model::{ErrorCode, EventErrorCode, NodeId};

use crate::http::{answer, request_without_reply, set_secret};
use crate::shorthand::*;
use crate::world::*;

/// What each scene has to move.
const STOCK: usize = 6 << 20;
const SPARE: usize = 3 << 20;
/// The part of the reserve that is not offered.
const FLOOR: usize = 3 << 20;
const MOST_ROUNDS_UNCOMPACTED: u32 = 3;
const DELAY: u64 = 60_000;

#[derive(Clone, Copy, Debug, PartialEq)]
enum Work {
    Timers,
    /// Each event's handler passes its payload on to this space.
    Sends(&'static str),
    FailingEvents,
    Retries,
    DeletionsUnderATrigger,
    /// Each is answered 503 twice.
    Requests(Version),
}

struct Scene {
    world: World,
    random: ChaCha8Rng,
    work: Work,
    /// What a client has yet to get accepted.
    calls: Vec<Request>,
    payloads: usize,
    ended: usize,
}

fn with_body(body: &str) -> Effect {
    let request = crate::expect!(Effect::Request, request_without_reply());
    Effect::Request(Box::new(HttpRequest { body: Some(body.to_owned().into()), ..*request }))
}

fn at_version(version: Version) -> World {
    let mut world = World::new(Mode::Warm);
    world.drive(|shard, context| shard.raise_version(context, version));
    world.ok("a", deploy("p", code("follows", &[], &["file/"])));
    world.install("b");
    set_secret(&mut world);
    world
}

fn stored_bytes(world: &World) -> usize {
    world.disk.tables.0.iter().map(|((_, key), row)| key.len() + row.len()).sum()
}

/// As a follower would.
fn offer(world: &mut World, spare: usize) {
    let room = Room { spare: spare as u64, leaders: 1, may_grow: true, takes_arrivals: true };
    world.shard.on_nearly_full_disk(world.now.mono);
    world.admission.rations.renew(NodeId(2), room, (STORE, LaneId::ONLY), world.now.mono);
}

impl Scene {
    fn new(work: Work, seed: u64) -> Self {
        let mut random = ChaCha8Rng::seed_from_u64(seed);
        let mut world = at_version(if let Work::Requests(version) = work { version } else { SEVENTH });
        let (mut calls, mut payloads, mut stock) = (Vec::new(), 0, 0);
        while stock < STOCK {
            let text = format!("\"{}\"", "x".repeat(random.random_range(10_000..50_000)));
            (payloads, stock) = (payloads + 1, stock + text.len());
            match work {
                Work::Timers => world.emit("a", vec![send_later(&text, DELAY, None)]),
                Work::Requests(_) => world.emit("a", vec![with_body(&text)]),
                Work::Sends(_) | Work::FailingEvents => _ = world.ok("a", post(&text, None, 0)),
                Work::Retries => {
                    world.ok("a", post(&text, None, 0));
                    let event = world.handle_next("a", failed(EventErrorCode::HandlerThrew), Vec::new());
                    calls.push(Request::RetryFailure(event.id));
                }
                Work::DeletionsUnderATrigger => {
                    let file = format!("file/{payloads}");
                    world.put("a", &file, &text);
                    world.handle_next("a", Ok(json("1")), Vec::new());
                    calls.push(Request::Commit(commit(&[(&file, None)])));
                }
            }
        }
        Self { world, random, work, calls, payloads, ended: 0 }
    }

    /// Everybody writes as much as is taken.
    fn round(&mut self) {
        while let Some(call) = self.calls.last() {
            if let refusal @ Err(_) = self.world.call("a", call.clone()) {
                assert_eq!(code_of(refusal), ErrorCode::Overloaded);
                break;
            }
            self.calls.pop();
        }
        for _ in 0..Room::EVERY / 50 {
            self.world.pass(50);
            for job in std::mem::take(&mut self.world.http) {
                assert!(job.body.as_ref().is_some_and(|body| body.len() >= 10_000));
                let is_last = job.ticket.attempt == 3;
                self.ended += usize::from(is_last);
                answer(&mut self.world, job, if is_last { 200 } else { 503 });
            }
            for space in ["a", "b"] {
                self.world.drain("a", space);
                self.run_events(space);
            }
        }
    }

    fn run_events(&mut self, space: &str) {
        let mut most = self.random.random_range(1..200);
        while let events @ [_, ..] = &self.world.pending(space)[..] {
            let (mut wave, mut ending) = (self.world.wave(space), 0);
            for event in events.iter().take(most) {
                wave.handled.push(match (self.work, &event.source) {
                    (_, Source::Timers) => handled(event.seq, Vec::new()),
                    (Work::Sends(target), Source::User { .. }) => {
                        handled(event.seq, vec![send(target, letter("p", &event.payload.to_string()))])
                    }
                    (work, _) => {
                        ending += 1;
                        let fails = work == Work::FailingEvents;
                        let outcome =
                            if fails { failed(EventErrorCode::HandlerThrew) } else { Ok(json("1")) };
                        Handled { outcome, ..handled(event.seq, Vec::new()) }
                    }
                });
            }
            let runs = wave.handled.len();
            match self.world.call(space, Request::Wave(Arc::new(wave))) {
                Ok(done) => assert_eq!(done, Response::Done),
                refusal => return assert_eq!(code_of(refusal), ErrorCode::Overloaded),
            }
            match self.world.load(space, Vec::new()).last_wave.unwrap().verdict {
                Verdict::Committed => self.ended += ending,
                Verdict::TooLarge if runs > 1 => most = runs / 2,
                Verdict::LacksDisk { for_derived: false } => return,
                other => panic!("{other:?}"),
            }
        }
    }

    fn play(mut self) {
        let size = stored_bytes(&self.world) + SPARE + FLOOR;
        let (mut used, mut measured, mut uncompacted) = (size - SPARE - FLOOR, SPARE, 0);
        if self.work == Work::Timers {
            self.world.jump(DELAY);
        }
        for round in 0..2_000 {
            // Each offer goes by the disk as it was before the last round's writes.
            offer(&mut self.world, std::mem::replace(&mut measured, (size - used).saturating_sub(FLOOR)));
            let before = self.world.disk.written_bytes;
            self.round();
            used += 3 * (self.world.disk.written_bytes - before);
            assert!(used < size, "the disk is full in round {round}");
            if self.ended >= self.payloads {
                return assert_eq!(self.ended, self.payloads);
            }
            uncompacted += 1;
            if self.random.random_ratio(uncompacted, MOST_ROUNDS_UNCOMPACTED) {
                (used, uncompacted) = (stored_bytes(&self.world), 0);
            }
        }
        panic!("{} of {} have ended", self.ended, self.payloads);
    }
}

fn play(work: Work) {
    for seed in 0..2 {
        println!("{work:?}, seed {seed}");
        Scene::new(work, seed).play();
    }
}

#[test]
fn timers_that_fall_due_together_all_fire_and_never_fill_the_disk() {
    play(Work::Timers);
}

#[test]
fn payloads_that_are_passed_on_all_arrive_and_never_fill_the_disk() {
    ["a", "b"].map(Work::Sends).into_iter().for_each(play);
}

#[test]
fn events_that_fail_or_are_retried_never_fill_the_disk() {
    [Work::FailingEvents, Work::Retries].into_iter().for_each(play);
}

#[test]
fn deletions_under_a_trigger_all_commit_and_never_fill_the_disk() {
    play(Work::DeletionsUnderATrigger);
}

#[test]
fn requests_that_are_repeated_all_end_and_never_fill_the_disk() {
    [SIXTH, SEVENTH].map(Work::Requests).into_iter().for_each(play);
}

#[test]
fn an_edit_that_is_larger_than_a_ration_commits_only_if_it_fits_the_disk() {
    let world = &mut at_version(SEVENTH);
    world.put("a", "file/1", &format!("\"{}\"", "x".repeat(900_000)));
    let deletion = Request::Commit(commit(&[("file/1", None)]));
    offer(world, 2 << 20);
    assert_eq!(code_of(world.call("a", deletion.clone())), ErrorCode::Overloaded);
    offer(world, 3 << 20);
    world.ok("a", deletion);
}

#[test]
fn without_any_room_a_space_still_finishes_events_and_deletes() {
    let world = &mut at_version(SEVENTH);
    let large = format!("\"{}\"", "x".repeat(100_000));
    world.put("a", "large", &large);
    world.ok("a", post(&large, None, 0));
    offer(world, 0);
    world.handle_next("a", Ok(json("1")), Vec::new());
    world.ok("a", Request::Commit(commit(&[("large", None)])));
    assert!(stored_bytes(world) < 50_000);
}

#[test]
fn a_large_body_is_written_only_at_its_first_retry_and_goes_whole_to_each_attempt_and_its_failure() {
    let (world, body) = (&mut at_version(SEVENTH), "x".repeat(100_000));
    world.emit("a", vec![with_body(&body)]);
    let before = world.disk.written_bytes;
    for status in [503, 503, 503, 503, 400] {
        assert!(world.disk.written_bytes - before < 150_000);
        world.pass(3_000);
        let job = world.http.pop().unwrap();
        assert_eq!(job.body.as_deref(), Some(body.as_bytes()));
        answer(world, job, status);
        world.change_leader();
    }
    assert!(world.keys(Table::Queues, "a", 'b').is_empty());
    let failure = world.failures("a").remove(0);
    world.ok("a", Request::RetryFailure(failure.id));
    world.pass(10);
    assert_eq!(world.http.pop().unwrap().body.as_deref(), Some(body.as_bytes()));
}
