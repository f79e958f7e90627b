//! A leader that does not know the time.

use std::sync::Arc;

use tidewell_model::outbox::Effect;
use tidewell_model::request::Request;
use tidewell_model::wave::{Verdict, Wave};
use tidewell_model::{ErrorCode, Millis};

use crate::http::{answer, requesting};
use crate::shorthand::*;
use crate::timers::{HOUR, cancel, run_next, sent};
use crate::world::*;

fn lose_the_time(world: &mut World, ahead: Millis) {
    (world.now.wall, world.now.is_unknown) = (world.now.wall + ahead, true);
}

fn find_the_time(world: &mut World, ahead: Millis) {
    (world.now.wall, world.now.is_unknown) = (world.now.wall - ahead, false);
}

fn timeouts() -> Vec<Effect> {
    vec![send_later("1", 1_000, None), send_later("2", 1_000, Some("k"))]
}

#[track_caller]
pub fn refuses_posts(world: &mut World) {
    assert_eq!(code_of(world.call("a", post("1", None, 0))), ErrorCode::Unavailable);
}

/// The two cases look alike to the leader.
#[test]
fn a_cancel_that_may_be_in_time_or_late_is_refused_until_the_time_is_known() {
    for (ahead, outage, expected) in [(HOUR, 0, &["1"][..]), (0, HOUR, &["1", "2"])] {
        for is_set in [true, false] {
            in_every_mode(|world| {
                world.install("a");
                world.post("a");
                if is_set {
                    run_next(world, timeouts());
                }
                lose_the_time(world, ahead);
                world.now.wall += outage;
                world.change_leader();
                refuses_posts(world);
                if !is_set {
                    run_next(world, timeouts());
                    refuses_posts(world);
                }
                find_the_time(world, ahead);
                world.emit("a", vec![cancel()]);
                world.pass(2_000);
                assert_eq!(sent(world), expected);
            });
        }
    }
}

#[test]
fn a_late_cancel_is_refused_under_clocks_that_are_behind() {
    in_every_mode(|world| {
        world.install("a");
        world.emit("a", timeouts());
        // An hour passes, which the clocks that the leader hears have missed.
        lose_the_time(world, 0);
        world.change_leader();
        refuses_posts(world);
        world.now.wall += HOUR;
        find_the_time(world, 0);
        world.emit("a", vec![cancel()]);
        world.pass(2_000);
        assert_eq!(sent(world), ["1", "2"]);
    });
}

#[test]
fn no_event_is_accepted_and_no_timer_fires_but_writes_and_runs_go_on() {
    for unchecked_from in [None, Some(0)] {
        in_every_mode(|world| {
            world.install("a");
            world.now.unchecked_from = unchecked_from;
            world.emit("a", timeouts());
            world.post("a");
            lose_the_time(world, HOUR);
            refuses_posts(world);
            world.put("a", "doc", "1");
            run_next(world, vec![]);
            world.pass(2_000);
            assert_eq!(sent(world), [""; 0]);
            find_the_time(world, HOUR);
            world.pass(10);
            assert_eq!(sent(world), ["1", "2"]);
        });
    }
}

#[test]
fn without_referees_only_a_space_that_has_had_a_timer_with_a_key_refuses_events() {
    in_every_mode(|world| {
        world.install("a");
        world.install("c");
        world.now.unchecked_from = Some(0);
        world.emit("a", timeouts());
        world.now.lacks_referees = true;
        refuses_posts(world);
        world.emit("c", vec![send_later("1", 1_000, None)]);
        world.post("c");
    });
}

#[test]
fn a_wave_that_fires_a_trigger_commits_once_the_time_is_known() {
    let world = &mut World::new(Mode::Warm);
    world.ok("a", deploy("p", code("p", &[], &["doc"])));
    let runs = vec![handled(world.post("a").seq, timeouts())];
    lose_the_time(world, HOUR);
    let wave = Wave { handled: runs, writes: vec![write("doc", "1")], ..world.wave("a") };
    assert_eq!(code_of(world.call("a", Request::Wave(Arc::new(wave.clone())))), ErrorCode::Unavailable);
    find_the_time(world, HOUR);
    assert_eq!(world.judge("a", wave), Verdict::Committed);
    run_next(world, vec![cancel()]);
    world.pass(2_000);
    assert_eq!(sent(world), ["1"]);
}

#[test]
fn an_answer_is_stored_only_once_the_time_is_known_and_its_request_is_not_repeated() {
    let world = &mut requesting(1);
    world.emit("a", timeouts());
    lose_the_time(world, HOUR);
    let job = world.http.remove(0);
    answer(world, job, 200);
    world.pass(5_000);
    assert!(world.http.is_empty() && world.pending("a").is_empty());
    find_the_time(world, HOUR);
    world.pass(2_000);
    assert_eq!((world.pending("a").len(), world.http.len()), (1, 0));
}
