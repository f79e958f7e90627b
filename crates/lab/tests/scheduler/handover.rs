//! Leases that move, lapse and come back, and waves whose fate is in doubt.

use std::sync::Arc;

use tidewell_executor::Config;
use tidewell_model::event::EventId;
use tidewell_model::feed::FeedItem;
use tidewell_model::load::Loaded;
use tidewell_model::request::{LoadFault, Refusal, Request, Response, Selection};
use tidewell_model::{ErrorCode, EventErrorCode, Message};

use crate::language::{Op, get, id, increment, name};
use crate::user::{SPACE, code};
use crate::world::{STORE, Setup, World, loads_in};

fn counter(setup: Setup) -> World {
    let mut world = World::new(setup);
    world.deploy_plain(&["p"]);
    world.run("p", increment("count"));
    world.run_for(10);
    world.take_started();
    world
}

fn is_wave(message: &Message) -> bool {
    matches!(message, Message::Call { request: Request::Wave(_), .. })
}

/// Each lost feed causes a rescan, which finds events that are queued, running or in a wave in flight.
#[test]
fn a_rescan_dispatches_no_event_again_and_keeps_the_cache_warm() {
    let mut world = counter(Setup::default());
    let mut feeds = 0;
    world.filter = Box::new(move |message| {
        assert_eq!(loads_in(message).count(), 0, "the cache went cold");
        feeds += u32::from(matches!(message, Message::Feed(_)));
        let is_lost = matches!(message, Message::Feed(_)) && feeds % 3 == 0;
        (!is_lost).then_some(if is_wave(message) { 15 } else { 0 })
    });
    for _ in 0..100 {
        world.post("p", [increment("count"), vec![Op::Spin(30)]].concat());
        world.step();
    }
    world.settle();
    assert_eq!((world.value("count"), world.take_started().len()), (101, 100));
    world.finish();
}

/// Sending the same wave for ever would leave its events with no outcome.
#[test]
fn a_wave_that_is_refused_for_good_is_rebuilt_and_its_events_finish() {
    let mut world = counter(Setup::default());
    world.filter = Box::new(|message| (!is_wave(message)).then_some(0));
    let sent = world.record(is_wave);
    let event = world.post("p", increment("count"));
    world.run_until("the wave is sent", |_| !sent.borrow().is_empty());
    let Message::Call { id, space, request: Request::Wave(mut wave), .. } = sent.take().remove(0) else {
        panic!()
    };
    Arc::make_mut(&mut wave).handled[0].seq += 1_000;
    world.filter = Box::new(|_| Some(0));
    let holder = world.holder();
    world.deliver(
        world.nodes[holder].id,
        STORE,
        Message::Call { id, space, request: Request::Wave(wave), issued: None },
    );
    assert_eq!(world.result(&event), 2);
    world.finish();
}

/// The resend is told that the lease has ended, which says nothing about whether the wave committed.
#[test]
fn a_commit_whose_reply_is_lost_before_the_lease_moves_is_not_run_again() {
    let mut world = counter(Setup::default());
    world.filter = Box::new(|message| match message {
        Message::Feed(feed) if feed.items.iter().any(|item| matches!(item, FeedItem::Wave(_))) => None,
        Message::Reply { result: Ok(Response::Done), .. } => None,
        _ => Some(0),
    });
    world.run("p", increment("count"));
    let refusals =
        world.record(|message| matches!(message, Message::Reply { result: Ok(Response::Superseded), .. }));
    world.evict();
    world.run_until("the resend is refused", |_| !refusals.borrow().is_empty());
    world.settle();
    assert_eq!((world.value("count"), world.take_started().len()), (2, 1));
    world.finish();
}

#[test]
fn an_event_that_arrives_as_the_space_goes_idle_is_handled() {
    for offset in 0..12 {
        let executor = Config { idle_after: 100, ..Config::new(0, 0) };
        let mut world = counter(Setup { seed: offset, executor, max_delay: 5, ..Setup::default() });
        let releases =
            world.record(|message| matches!(message, Message::Call { request: Request::Release { .. }, .. }));
        world.run_until("the space is being given back", |_| !releases.borrow().is_empty());
        world.run_for(offset);
        assert_eq!(world.run("p", increment("count")), 2);
        world.run_until("it is given back after all", |world| world.status(SPACE).executor.is_none());
        world.finish();
    }
}

/// A run that kept its thread would leave the store's nudges unanswered, and every lease would move.
#[test]
fn long_runs_cost_no_lease_and_hold_up_no_other_space() {
    let mut world = counter(Setup { steps_per_ms: 1, ..Setup::default() });
    let (holder, epoch) = (world.holder(), world.status(SPACE).epoch);
    world.nodes[1 - holder].draining = true;
    world.run_for(1_000);
    world.deploy_plain(&["other:p"]);
    let long = world.post("p", vec![Op::Spin(5_000)]);
    for _ in 0..20 {
        let began = world.now;
        world.run("other:p", increment("count"));
        assert!(world.now - began < 30);
        world.run_for(100);
    }
    assert!(!world.is_done(&long) && world.status("other").executor == Some(world.nodes[holder].id));
    world.result(&long);
    assert_eq!(world.status(SPACE).epoch, epoch);
    world.finish();
}

/// The long runs take all the room for paused runs, and their slices come round slowly.
#[test]
fn many_endless_runs_keep_no_short_one_waiting() {
    let mut world = counter(Setup { steps_per_ms: 1, room: 2, ..Setup::default() });
    let holder = world.holder();
    world.nodes[1 - holder].draining = true;
    world.run_for(1_000);
    let programs: Vec<_> = (0..50).map(|number| format!("looping-{number}:p")).collect();
    world.deploy_plain(&programs.iter().map(String::as_str).collect::<Vec<_>>());
    let long: Vec<_> = programs.iter().map(|program| world.post(program, vec![Op::Spin(100)])).collect();
    world.run_for(1_000);
    for _ in 0..20 {
        let began = world.now;
        world.run("p", increment("count"));
        assert!(world.now - began < 30, "{} ms", world.now - began);
    }
    assert!(!long.iter().all(|event| world.is_done(event)));
    world.finish();
}

/// Whichever of the new holder's first loads the outage falls on, they are asked for again.
#[test]
fn a_store_outage_while_a_space_opens_drops_none_of_its_work() {
    for answers_before in 0..8 {
        let mut world = World::new(Setup { short_pages: 1.0, ..Setup::default() });
        world.deploy("p", vec![("twice", vec![get("count"), Op::Times(2)])]);
        world.deploy_plain(&["q", "away:p"]);
        world.filter = Box::new(|message| {
            (!matches!(message, Message::Call { request: Request::Deliver(_), .. })).then_some(0)
        });
        world.run("p", vec![world.send_op("away:p", increment("got"))]);
        world.evict();
        world.put("count", 10);
        ["p", "q", "p"].iter().for_each(|program| drop(world.post(program, increment("count"))));
        let mut answers = 0;
        world.filter = Box::new(move |message| {
            answers += u32::from(matches!(message, Message::Reply { .. }));
            (answers <= answers_before).then_some(0)
        });
        world.run_for(1_500);
        world.filter = Box::new(|_| Some(0));
        world.settle();
        assert_eq!(["count", "@p/twice", "away:got"].map(|doc| world.value(doc)), [13, 26, 1]);
        world.finish();
    }
}

/// The old holder's run ends after its successor has taken the same event up.
#[test]
fn a_draining_executor_cannot_take_back_work_that_its_successor_has_recovered() {
    let mut world = counter(Setup { steps_per_ms: 1, ..Setup::default() });
    let old = world.holder();
    let event = world.post("p", [increment("count"), vec![Op::Spin(2_000)]].concat());
    world.nodes[old].draining = true;
    world.run_until("the lease moves", |world| world.holder() != old);
    assert_eq!(world.result(&event), 2);
    assert_eq!((world.take_started().len(), world.nodes[old].executor.stats().spaces), (2, 0));
    assert_eq!(world.run("p", increment("count")), 3);
    world.finish();
}

#[test]
fn an_event_queued_before_an_upgrade_runs_the_new_code_or_fails_and_blocks_nothing() {
    let mut world = counter(Setup::default());
    world.deploy_plain(&["renamed", "removed"]);
    world.fault("slow", LoadFault::Delay(200));
    let [kept, renamed, removed] =
        ["p", "renamed", "removed"].map(|program| world.post(program, vec![get("slow"), get("@p/new")]));
    world.run_for(50);
    world.deploy("p", vec![("new", vec![Op::Add(8)])]);
    world.deploy_streams("renamed", &["other"], Vec::new());
    world.request(SPACE, Request::RemoveProgram(name("removed")));
    assert_eq!(world.result(&kept), 8);
    assert_eq!([renamed, removed].map(|event| world.error(&event)), [EventErrorCode::NoHandler; 2]);
    world.deploy_plain(&["renamed"]);
    assert_eq!(world.run("renamed", increment("count")), 2);
    world.finish();
}

/// The upgrade comes before, between or after the snapshots from which the space opens.
#[test]
fn an_upgrade_leaves_each_program_its_config_whenever_its_space_opens() {
    for wait in 0..30 {
        let mut world = World::new(Setup { short_pages: 1.0, ..Setup::default() });
        let [old, new] = [&["old"][..], &["old", "new"]].map(|derived| code(&["run"], &[], &[], derived));
        for (program, number) in [("p", 1), ("q", 2)] {
            world.deploy(program, vec![("old", vec![]), ("new", vec![Op::Add(number)])]);
        }
        world.upgrade(&new, &old);
        world.settle();
        world.filter = Box::new(|_| Some(1));
        world.evict();
        world.post("p", Vec::new());
        world.run_for(wait);
        world.upgrade(&old, &new);
        assert_eq!([world.value("@p/new"), world.value("@q/new")], [1, 2], "{wait}");
        world.finish();
    }
}

#[test]
fn an_idle_space_is_given_back_early_when_memory_is_short() {
    let executor = Config { memory_budget: 100, ..Config::new(0, 0) };
    let mut world = counter(Setup { executor, ..Setup::default() });
    world.run_until("the space is given back", |world| world.status(SPACE).executor.is_none());
    assert!(world.now < world.setup.executor.idle_after / 10);
    world.finish();
}

#[test]
fn an_unreadable_change_row_costs_a_recomputation_and_stops_nothing() {
    for is_cold in [false, true] {
        let mut world = counter(Setup::default());
        world.deploy("d", vec![("copy", vec![get("input")])]);
        world.settle();
        world.filter = Box::new(|message| (!matches!(message, Message::Feed(_))).then_some(0));
        if is_cold {
            world.evict();
        }
        let call = world.put("input", 7);
        let Ok(Response::Committed(seq)) = world.answer(call) else { panic!() };
        world.filter = Box::new(move |message| {
            if let Message::Reply { result: Ok(Response::Loaded(reply)), .. } = message {
                let holds_it = |loaded: &&mut Loaded| matches!(loaded, Loaded::Changes(page) if page.items.iter().any(|row| row.seq == seq));
                reply.loaded.iter_mut().filter(holds_it).for_each(|loaded| *loaded = Loaded::Unreadable);
            }
            Some(0)
        });
        assert_eq!(world.run("p", vec![get("@d/copy")]), 7);
        world.finish();
    }
}

/// Makes the pages of a kind unreadable on every copy.
fn spoil_pages(world: &mut World, is_spoiled: fn(&Loaded) -> bool) {
    world.filter = Box::new(move |message| {
        if let Message::Reply { result: Ok(Response::Loaded(reply)), .. } = message {
            reply
                .loaded
                .iter_mut()
                .filter(|page| is_spoiled(page))
                .for_each(|page| *page = Loaded::Unreadable);
        }
        Some(0)
    });
}

fn wait_for(world: &mut World, id: EventId) -> Result<Response, Refusal> {
    world.ask(SPACE, Request::Event { id, only_for: None, wait: 60_000 })
}

/// Posts an event to a space whose pages of a kind no copy can read, and checks that this shows at once.
fn post_in_spite_of(
    is_spoiled: fn(&Loaded) -> bool,
    records: &str,
) -> (World, EventId, Result<Response, Refusal>) {
    let mut world = World::default();
    world.deploy("p", vec![("copy", vec![get("input")])]);
    world.settle();
    spoil_pages(&mut world, is_spoiled);
    world.evict();
    world.put("input", 7);
    world.run_for(5_000);
    let (event, asked_at) = (world.post("p", vec![get("@p/copy")]), world.now);
    let answer = wait_for(&mut world, event.clone());
    match world.try_read(SPACE, Selection::Ids(vec![id("@p/copy")])) {
        Err(Refusal::Error(error)) => assert_eq!(error.code, ErrorCode::LoadFailed),
        read => assert!(read.is_ok() && records.ends_with("events")),
    }
    assert!(world.now < asked_at + 2_000);
    let status = world.status(SPACE);
    assert_eq!((status.stuck, status.unreadable.as_deref()), (true, Some(records)));
    assert!(world.holder_stats().unreadable_loads > 0);
    world.run_until("the wait is told", |world| {
        world.waits().others == Some(format!("the load of {records}"))
    });
    (world, event, answer)
}

#[test]
fn unreadable_programs_or_edges_fail_events_at_once_and_those_can_be_retried() {
    type Case = (fn(&Loaded) -> bool, &'static str);
    let cases: [Case; 2] = [
        (|page| matches!(page, Loaded::Programs(_)), "the space's programs"),
        (|page| matches!(page, Loaded::Graph(_)), "the inputs of the space's derived values"),
    ];
    for (is_spoiled, records) in cases {
        let (mut world, event, answer) = post_in_spite_of(is_spoiled, records);
        let Ok(Response::Event(status)) = answer else { panic!("{answer:?}") };
        let error = status.finished.unwrap().0.unwrap_err();
        assert_eq!(
            (error.code, error.message),
            (EventErrorCode::LoadFailed, format!("no copy can read {records}"))
        );
        assert_eq!(world.status(SPACE).pending_events, 0);

        spoil_pages(&mut world, |_| false);
        world.run_until("the report lapses", |world| !world.status(SPACE).stuck);
        world.ask(SPACE, Request::RetryFailure(event.clone())).unwrap();
        assert_eq!(world.result(&event), 7);
        world.finish();
    }
}

fn post_in_spite_of_unreadable_events() -> (World, EventId, Result<Response, Refusal>) {
    post_in_spite_of(|page| matches!(page, Loaded::Events(_)), "the space's queued events")
}

#[test]
fn unreadable_events_show_at_once_and_lose_nothing() {
    let (mut world, event, answer) = post_in_spite_of_unreadable_events();
    let Err(Refusal::Error(error)) = answer else { panic!("{answer:?}") };
    assert!(
        error.message.starts_with(&format!("no copy can read the space's queued events; the event {event}"))
    );
    spoil_pages(&mut world, |_| false);
    assert_eq!(world.result(&event), 7);
    world.run_until("the report lapses", |world| !world.status(SPACE).stuck);
    world.finish();
}

#[test]
fn unreadable_events_of_one_program_turn_away_only_its_waiters() {
    let mut world = World::default();
    world.deploy_plain(&["long", "other"]);
    world.fault("slow/", LoadFault::Flaky(10_000));
    world.post("long", vec![get("slow/doc")]);
    let last = (0..5_000).map(|_| world.post("long", increment("count"))).last().unwrap();
    world.run_for(100);
    spoil_pages(&mut world, |page| matches!(page, Loaded::Events(_)));
    assert!(
        matches!(wait_for(&mut world, last), Err(Refusal::Error(error)) if error.message.contains("\"long\""))
    );
    world.fault("late/", LoadFault::Flaky(3_000));
    let other = world.post("other", vec![get("late/doc")]);
    assert!(matches!(wait_for(&mut world, other), Ok(Response::Event(status)) if status.finished.is_some()));
    spoil_pages(&mut world, |_| false);
    world.settle();
    assert_eq!(world.value("count"), 5_000);
    world.finish();
}

#[test]
fn a_space_opens_although_every_look_at_its_change_rows_fails() {
    let mut world = World::default();
    world.deploy("p", vec![("copy", vec![get("input")])]);
    world.settle();
    spoil_pages(&mut world, |page| matches!(page, Loaded::Changes(_)));
    world.evict();
    world.put("input", 7);
    assert_eq!(world.run("p", vec![get("@p/copy")]), 7);
    world.finish();
}
