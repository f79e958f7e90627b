//! Draining: at least once from here, exactly once at the target.

use std::cell::Cell;
use std::rc::Rc;

use tidewell_model::cluster::MapChange;
use tidewell_model::request::{Request, Response};
use tidewell_model::version::SIXTH;
use tidewell_model::{EventErrorCode, Message, Millis, limits};

use crate::language::{Op, increment};
use crate::user::SPACE;
use crate::world::{STORE, World};

fn delivers_to(message: &Message, target: &str) -> bool {
    matches!(message, Message::Call { space, request: Request::Deliver(_), .. } if space.as_str() == target)
}

#[test]
fn a_resent_wave_puts_no_delivered_row_back() {
    let mut world = World::default();
    world.deploy_plain(&["p", "away:p"]);
    let waves = world.record(|message| matches!(message, Message::Call { request: Request::Wave(_), .. }));
    world.run("p", vec![world.send_op("away:p", increment("got"))]);
    world.settle();
    let holder = world.holder();
    waves.take().into_iter().for_each(|wave| world.deliver(world.nodes[holder].id, STORE, wave));
    assert_eq!(world.status(SPACE).pending_effects, 0);
    world.settle();
    assert_eq!(world.value("away:got"), 1);
    world.finish();
}

#[test]
fn an_unreachable_target_stops_no_other_and_its_rows_stay_in_the_store() {
    let mut world = World::default();
    world.deploy_plain(&["p", "up:p", "down:p"]);
    world.filter = Box::new(|message| (!delivers_to(message, "down")).then_some(0));
    let (to_down, to_up) =
        (world.send_op("down:p", increment("got")), world.send_op("up:p", increment("got")));
    for round in 1..=10 {
        world.run("p", [vec![to_down.clone(); 2_000], vec![to_up.clone()]].concat());
        world.run_for(30);
        assert_eq!(world.value("up:got"), round);
        assert!(world.total(|stats| stats.cache_bytes) < 2 << 20);
        assert!(world.carried_bytes() < 5 << 20);
        world.run_for(500);
    }
    world.filter = Box::new(|_| Some(0));
    world.settle();
    assert_eq!(world.value("down:got"), 20_000);
    world.finish();
}

#[test]
fn two_leaders_that_drain_one_outbox_apply_each_effect_once_and_in_order() {
    let mut world = World::default();
    world.deploy_plain(&["p", "away:p"]);
    let sends = (0..50).map(|n| world.send_op("away:p", [vec![Op::Add(n)], increment("got")].concat()));
    let sends = sends.collect();
    // The first leader's delivery is still on its way when the second one's arrives.
    let mut delay = 2_000;
    world.filter = Box::new(move |message| {
        Some(if delivers_to(message, "away") { std::mem::take(&mut delay) } else { 0 })
    });
    let deliveries = world.record(|message| delivers_to(message, "away"));
    world.post("p", sends);
    world.run_until("the first delivery", |_| !deliveries.borrow().is_empty());
    world.change_leader();
    world.run_for(2_500);
    assert_eq!(deliveries.borrow().len(), 2);
    world.settle();
    assert_eq!(world.value("away:got"), 50 * 51 / 2);
    world.finish();
}

#[test]
fn a_run_that_would_overfill_the_outbox_fails_and_one_that_fits_again_does_not() {
    let mut world = World::default();
    world.deploy_plain(&["p", "away:p"]);
    world.filter = Box::new(|message| {
        if let Message::Reply { result: Ok(Response::Loaded(reply)), .. } = message {
            reply.outbox_rows += limits::OUTBOX_ROWS - 10;
        }
        Some(0)
    });
    let send = world.send_op("away:p", increment("got"));
    let too_many = world.post("p", [increment("sent"), vec![send.clone(); 11]].concat());
    assert_eq!(world.error(&too_many), EventErrorCode::LimitExceeded);
    for round in 1..=3 {
        assert_eq!(world.run("p", [increment("sent"), vec![send.clone(); 10]].concat()), round);
        world.settle();
    }
    world.finish();
}

/// Steps that cause `depth` levels of events, each of which sends `width` more.
fn tree(world: &World, space: &str, width: usize, depth: usize) -> Vec<Op> {
    (0..depth).fold(increment("leaves"), |below, _| vec![world.send_op(&format!("{space}:p"), below); width])
}

/// Makes commits wait as behind a log that takes `per_ms` runs in a millisecond, and gives the longest such wait.
fn slow_the_log(world: &mut World, per_ms: u64) -> impl FnMut(&mut World) -> Millis + use<> {
    let (backlog, longest) = (Rc::new(Cell::new(0)), Rc::new(Cell::new(0)));
    let (queued, waited) = (backlog.clone(), longest.clone());
    world.filter = Box::new(move |message| {
        Some(match message {
            Message::Call { request: Request::Wave(wave), .. } => {
                queued.update(|runs| runs + wave.handled.len() as u64);
                0
            }
            Message::Feed(feed) => {
                feed.committed = 0;
                0
            }
            Message::Call { request: Request::CheckLease { .. }, .. } => {
                waited.update(|longest| longest.max(queued.get() / per_ms));
                queued.get() / per_ms
            }
            _ => 0,
        })
    });
    move |world| {
        backlog.update(|runs| runs.saturating_sub(per_ms));
        world.step();
        longest.take()
    }
}

#[test]
fn events_that_multiply_fill_a_slow_log_but_keep_its_queue_short_and_all_run_in_the_end() {
    let mut world = World::default();
    let spaces = ["a", "b", "c", "d"];
    for space in spaces {
        world.deploy_plain(&[&format!("{space}:p")]);
        world.post(&format!("{space}:p"), tree(&world, space, 2, 13));
    }
    let mut step = slow_the_log(&mut world, 10);
    (0..2_000).for_each(|_| _ = step(&mut world));
    let before = world.total(|stats| stats.runs);
    let longest_wait = (0..2_000).map(|_| step(&mut world)).max().unwrap();
    let runs = world.total(|stats| stats.runs) - before;
    assert!(runs > 15_000 && longest_wait < 50, "{runs} runs in two seconds, and waits of {longest_wait} ms");
    world.filter = Box::new(|_| Some(0));
    world.settle();
    assert_eq!(spaces.map(|space| world.value(&format!("{space}:leaves"))), [1 << 13; 4]);
    world.finish();
}

#[test]
fn long_chains_and_wide_scatters_are_not_slowed() {
    let mut world = World::default();
    world.deploy_plain(&["p"]);
    world.post("p", tree(&world, SPACE, 20, 3));
    world.post("p", vec![world.send_op("p", tree(&world, SPACE, 1, 10)); 2_000]);
    world.run_for(2_000);
    assert_eq!(world.total(|stats| stats.events_committed), 8_421 + 22_001);
    world.settle();
    assert_eq!(world.value("leaves"), 10_000);
    world.finish();
}

/// How long it takes until 10,000 leaves have grown from these posts.
fn time_to_grow(posts: impl Fn(&World) -> Vec<Vec<Op>>) -> Millis {
    let mut world = World::default();
    world.deploy_plain(&["p", "inbox"]);
    let (start, posts) = (world.now, posts(&world));
    posts.into_iter().for_each(|ops| _ = world.post("p", ops));
    world.run_until("the leaves have grown", |world| world.total(|stats| stats.events_committed) == 10_020);
    let time = world.now - start;
    world.settle();
    world.finish();
    time
}

#[test]
fn a_job_that_sends_its_own_pages_is_about_as_fast_as_one_whose_client_posts_them() {
    let page = |world: &World| vec![world.send_op("inbox", increment("leaves")); 500];
    let posted = time_to_grow(|world| vec![page(world); 20]);
    let chained = time_to_grow(|world| {
        vec![(1..20).fold(page(world), |rest, _| [page(world), vec![world.send_op("p", rest)]].concat())]
    });
    assert!(chained < 2 * posted, "{chained} ms against {posted}");
}

#[test]
fn a_job_that_pages_through_notifications_runs_at_full_speed_and_holds_up_no_other_program() {
    for inbox in ["inbox", "job"] {
        let mut world = World::default();
        world.deploy_plain(&["job", "inbox", "other"]);
        let notifications = vec![world.send_op(inbox, increment("notified")); 1_000];
        let page = |next| [vec![world.send_op("job", next)], notifications.clone()].concat();
        let job = (0..30).fold(Vec::new(), |next, _| page(next));
        world.post("job", job);
        while world.history.outcomes.len() < 30_000 {
            let began = world.now;
            world.run("other", Vec::new());
            assert!(world.now - began < 50 && world.now < 2_000, "{} ms at {}", world.now - began, world.now);
            world.run_for(20);
        }
        world.finish();
    }
}

/// Steps that send `width` events, each of which sets a timer of a second for the next of `rounds`.
fn relay(world: &World, width: usize, rounds: usize) -> Vec<Op> {
    (0..rounds).fold(increment("leaves"), |next, _| {
        vec![world.send_op("p", vec![world.send_op("p", next), Op::Delay(1_000)]); width]
    })
}

#[test]
fn periodic_jobs_are_not_slowed() {
    let mut world = World::default();
    world.deploy_plain(&["p"]);
    let start = [world.send_op("p", relay(&world, 1, 3)), Op::Delay(1_000)];
    world.post("p", start.iter().cycle().take(2 * 8_000).cloned().collect());
    // Four of these seconds are the timers'.
    world.run_for(6_000);
    assert_eq!(world.value("leaves"), 8_000);
    world.settle();
    assert_eq!(world.value("leaves"), 8_000);
}

#[test]
fn events_that_multiply_through_timers_keep_the_logs_queue_short_too() {
    let mut world = World::default();
    world.deploy_plain(&["p"]);
    world.post("p", vec![world.send_op("p", relay(&world, 20, 3)), Op::Delay(1_000)]);
    let mut step = slow_the_log(&mut world, 4);
    let waits = Vec::from_iter((0..12_000).map(|_| step(&mut world)));
    let long_waits = waits.iter().filter(|&&wait| wait >= 100).count();
    assert!(long_waits <= 4, "{long_waits} long waits, of up to {:?} ms", waits.iter().max());
    world.filter = Box::new(|_| Some(0));
    world.settle();
    assert_eq!(world.value("leaves"), 8_000);
    world.finish();
}

#[test]
fn a_holder_that_finds_the_outbox_full_fails_only_the_program_that_has_filled_it() {
    for are_delayed in [true, false] {
        let mut world = World::default();
        world.deploy_plain(&["bulk", "modest", "away:p", "down:p"]);
        let is_full = Rc::new(Cell::new(false));
        let seems_full = is_full.clone();
        world.filter = Box::new(move |message| {
            if let Message::Reply { result: Ok(Response::Loaded(reply)), .. } = message {
                reply.outbox_rows += limits::OUTBOX_ROWS * u64::from(seems_full.get());
            }
            (!delivers_to(message, "down")).then_some(0)
        });
        let held = [world.send_op("down:p", vec![]), Op::Delay(3_600_000 * u64::from(are_delayed))];
        world.run("bulk", held.iter().cycle().take(2 * 500).cloned().collect());
        is_full.set(true);
        for index in 0..2 {
            world.restart_executor(index);
            world.nodes[index]
                .executor
                .on_map(&MapChange { cluster_version: Some(SIXTH), ..MapChange::default() });
        }
        // Together they are more than a tenth of the other's, but they arrive.
        let sends = vec![world.send_op("away:p", increment("got")); 20];
        for round in 1..=5 {
            world.run("modest", sends.clone());
            world.run_for(6_000);
            assert_eq!(world.value("away:got"), 20 * round);
        }
        let event = world.post("bulk", sends[..1].to_vec());
        assert_eq!(world.error(&event), EventErrorCode::LimitExceeded);
    }
}
