//! Queued events, effects and delivery marks that no copy can read.

use bytes::Bytes;
use tidewell_model::event::EventId;
use tidewell_model::request::{Refusal, Request, Response};
use tidewell_model::storage::Table;
use tidewell_model::{EventErrorCode, Message};

use crate::language::{get, set};
use crate::metered::BadBlock;
use crate::user::SPACE;
use crate::world::World;

/// Those of a space's rows whose own keys begin so.
fn keys(world: &World, table: Table, space: &str, start: &str) -> Vec<Bytes> {
    let own = world.tables.0.keys().filter(|it| it.0 == table).map(|it| it.1.clone());
    own.filter(|key| key[8..].starts_with(format!("{space}\0{start}").as_bytes())).collect()
}

/// Its span takes in all later keys of the table, and so the rows that are yet to be written.
fn spoil(world: &mut World, table: Table, keys: &[Bytes]) {
    let rows = keys.iter().map(|key| (key.clone(), world.tables.0.get(&(table, key.clone())).cloned()));
    let end = if table == Table::Queues { vec![u8::MAX; 9] } else { [&keys[0][..], &[0]].concat() };
    world.bad_block = Some(BadBlock { table, span: keys[0].to_vec()..end, rows: rows.collect() });
}

fn hold_back(world: &mut World, is_held: fn(&Request) -> bool) {
    world.filter =
        Box::new(move |it| (!matches!(it, Message::Call { request, .. } if is_held(request))).then_some(0));
}

fn written(world: &World, space: &str) -> String {
    keys(world, Table::Data, space, "ddoc").iter().map(|key| char::from(key[key.len() - 1])).collect()
}

fn listed(world: &mut World) -> Vec<EventId> {
    let failures = world.failures().into_iter().inspect(|it| assert!(!it.replied)).map(|it| it.failure);
    failures.inspect(|it| assert_eq!(it.error.code, EventErrorCode::LoadFailed)).map(|it| it.id).collect()
}

fn retry(world: &mut World, id: &EventId) -> Result<Response, Refusal> {
    let answer = world.ask(SPACE, Request::RetryFailure(id.clone()));
    world.run_for(3_000);
    answer
}

fn has_failed(world: &mut World, id: &EventId) -> bool {
    let answer = world.ask(SPACE, Request::Event { id: id.clone(), only_for: None, wait: 0 });
    let Ok(Response::Event(status)) = answer else { panic!("{answer:?}") };
    status.finished.unwrap().0.is_err()
}

#[track_caller]
fn assert_is_idle(world: &mut World) {
    let status = world.status(SPACE);
    assert_eq!((status.pending_events, status.pending_effects, status.stuck), (0, 0, false));
    assert_eq!(world.rollbacks, []);
}

/// Each would write one document. A write lies between them, whose seq has no row.
fn with_five_events() -> (World, Vec<EventId>, Vec<Bytes>) {
    let mut world = World::default();
    world.deploy_plain(&["p"]);
    hold_back(&mut world, |it| matches!(it, Request::Wave(_)));
    let events = Vec::from_iter((0..5).map(|number| {
        world.put("between", number);
        world.post("p", vec![set(&format!("doc{number}"))])
    }));
    world.run_for(100);
    hold_back(&mut world, |_| false);
    let keys = keys(&world, Table::Queues, SPACE, "e");
    (world, events, keys)
}

#[test]
fn unreadable_events_fail_alone_and_can_be_retried_once_the_disk_reads_them() {
    for changes_leader in [true, false] {
        let (mut world, events, keys) = with_five_events();
        world.finalize();
        spoil(&mut world, Table::Queues, &keys[1..3]);
        if changes_leader {
            world.change_leader()
        } else {
            world.evict()
        }
        world.run_for(20_000);
        assert_eq!((written(&world, SPACE), listed(&mut world)), ("0".into(), vec![]));
        world.run_for(20_000);
        world.run("p", vec![set("doc5")]);
        assert_eq!(written(&world, SPACE), "0345");
        let failures = listed(&mut world);
        assert!(failures.len() == 2 && has_failed(&mut world, &events[1]));
        assert!(retry(&mut world, &failures[0]).is_err());

        world.bad_block = None;
        world.change_leader();
        world.run("p", vec![get("doc0")]);
        assert!(written(&world, SPACE) == "0345" && has_failed(&mut world, &events[1]));
        retry(&mut world, &failures[0]).unwrap();
        world.ask(SPACE, Request::DismissFailure(failures[1].clone())).unwrap();
        assert!(written(&world, SPACE) == "01345" && !has_failed(&mut world, &events[1]));
        assert!(self::keys(&world, Table::Queues, SPACE, "e").is_empty());
        assert_is_idle(&mut world);
    }
}

#[test]
fn an_event_that_becomes_unreadable_after_its_load_holds_nobody_up() {
    let (mut world, _, keys) = with_five_events();
    world.finalize();
    hold_back(&mut world, |it| matches!(it, Request::Wave(_)));
    world.change_leader();
    world.run_for(500);
    spoil(&mut world, Table::Queues, &keys[1..3]);
    hold_back(&mut world, |_| false);
    world.run_for(120_000);
    assert_eq!((written(&world, SPACE), listed(&mut world).len()), ("034".into(), 2));
}

#[test]
fn a_readable_event_between_unreadable_ones_fails_too_and_none_is_lost() {
    let (mut world, _, keys) = with_five_events();
    world.finalize();
    spoil(&mut world, Table::Queues, &[keys[1].clone(), keys[3].clone()]);
    world.change_leader();
    world.run_for(80_000);
    assert_eq!(written(&world, SPACE), "04");
    world.bad_block = None;
    listed(&mut world).iter().for_each(|id| _ = retry(&mut world, id).unwrap());
    assert_eq!(written(&world, SPACE), "01234");
    assert_is_idle(&mut world);
}

#[test]
fn a_bad_block_that_holds_no_pending_event_fails_none() {
    let (mut world, _, keys) = with_five_events();
    let mut between = keys[1].to_vec();
    *between.last_mut().unwrap() += 1;
    spoil(&mut world, Table::Queues, &[between.into()]);
    world.change_leader();
    world.run_for(5_000);
    assert_eq!((written(&world, SPACE), listed(&mut world)), ("01234".into(), vec![]));
    assert_is_idle(&mut world);
}

/// The first two have arrived, which their sender has not heard.
fn with_five_effects() -> (World, Vec<Bytes>) {
    let mut world = World::default();
    world.finalize();
    world.deploy_plain(&["p", "away:p"]);
    world.filter = Box::new(|it| {
        (!matches!(it, Message::Reply { result: Ok(Response::Delivered { .. }), .. })).then_some(0)
    });
    for number in 0..5 {
        if number == 2 {
            hold_back(&mut world, |it| matches!(it, Request::Deliver(_)));
        }
        let send = world.send_op("away:p", vec![set(&format!("doc{number}"))]);
        world.run("p", vec![send]);
        world.run_for(100);
    }
    let keys = keys(&world, Table::Queues, SPACE, "oaway");
    assert_eq!((written(&world, "away"), keys.len()), ("01".into(), 5));
    (world, keys)
}

fn go_on(world: &mut World) {
    world.change_leader();
    hold_back(world, |_| false);
    world.run_for(20_000);
    assert_eq!(listed(world), []);
    world.run_for(25_000);
    let send = world.send_op("away:p", vec![set("doc5")]);
    world.run("p", vec![send]);
    world.run_for(5_000);
}

#[test]
fn unreadable_effects_fail_unless_they_have_arrived_and_can_be_retried_once_the_disk_reads_them() {
    for (end, arrived) in [(2, "012345"), (3, "01345"), (5, "015")] {
        let (mut world, keys) = with_five_effects();
        spoil(&mut world, Table::Queues, &keys[..end]);
        go_on(&mut world);
        let failures = listed(&mut world);
        assert_eq!((written(&world, "away"), failures.len()), (arrived.into(), end - 2));
        assert!(failures.iter().all(|id| retry(&mut world, id).is_err()));
        assert_is_idle(&mut world);

        world.bad_block = None;
        world.change_leader();
        let send = world.send_op("away:p", Vec::new());
        world.run("p", vec![send]);
        world.run_for(3_000);
        assert_eq!(written(&world, "away"), arrived);
        failures.iter().for_each(|id| _ = retry(&mut world, id).unwrap());
        assert_eq!(written(&world, "away"), "012345");
        assert!(self::keys(&world, Table::Queues, SPACE, "oaway").is_empty());
        assert_is_idle(&mut world);
    }
}

#[test]
fn a_malformed_effect_fails_alone() {
    let (mut world, keys) = with_five_effects();
    world.tables.0.insert((Table::Queues, keys[3].clone()), Bytes::from_static(b"\x01\xff"));
    go_on(&mut world);
    assert_eq!((written(&world, "away"), listed(&mut world).len()), ("01245".into(), 1));
    assert_is_idle(&mut world);
}

#[test]
fn the_effects_that_a_lost_mark_leaves_in_doubt_fail_and_later_ones_arrive() {
    for is_malformed in [false, true] {
        let (mut world, _) = with_five_effects();
        let mark = keys(&world, Table::Data, "away", "m");
        match is_malformed {
            true => {
                _ = world.tables.0.insert((Table::Data, mark[0].clone()), Bytes::from_static(b"\x01\xff"))
            }
            false => spoil(&mut world, Table::Data, &mark),
        }
        go_on(&mut world);
        let failures = listed(&mut world);
        assert_eq!((written(&world, "away"), failures.len()), ("015".into(), 5));
        failures[2..].iter().for_each(|id| _ = retry(&mut world, id).unwrap());
        assert_eq!(written(&world, "away"), "012345");
        assert_is_idle(&mut world);
    }
}
