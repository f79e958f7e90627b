//! A space that is over its limit of size, or on a nearly full disk.

use tidewell_model::event::EventId;
use tidewell_model::index::{Ask, Key};
use tidewell_model::request::{LoadFault, Refusal, Request, Selection};
use tidewell_model::{ErrorCode, EventErrorCode, Json, Message};

use crate::followers::{listed, told};
use crate::language::{Op, get, id, increment, name, number, set};
use crate::user::SPACE;
use crate::world::{Setup, World};

#[test]
fn in_a_full_space_accepted_events_fail_and_effects_wait_until_there_is_room() {
    let mut world = World::new(Setup { space_bytes: 1 << 20, ..Setup::default() });
    world.deploy_plain(&["p", "away:p"]);
    world.filter = Box::new(|message| {
        (!matches!(message, Message::Call { request: Request::Wave(_), .. })).then_some(0)
    });
    let events = [(); 3].map(|()| world.post("p", increment("n")));
    world.put_all((0..4).map(|n| (format!("big/{n}"), Json::of(&"x".repeat(400_000)))));
    world.run_for(100);
    world.change_leader();
    assert_eq!(world.try_post("p", increment("n")), None);

    world.filter = Box::new(|_| Some(0));
    assert_eq!(events.map(|event| world.error(&event)), [EventErrorCode::LimitExceeded; 3]);
    world.run("away:p", vec![world.send_op("p", increment("got"))]);
    world.run_for(3_000);
    assert_eq!((world.read("n"), world.status("away").pending_effects), (None, 1));

    world.commit(SPACE, (0..4).map(|n| (format!("big/{n}").parse().unwrap(), None)).collect());
    world.settle();
    assert_eq!(world.value("got"), 1);
}

#[test]
fn an_event_that_waited_while_its_space_was_full_commits_once_there_is_room() {
    let mut world = World::new(Setup { space_bytes: 1 << 20, ..Setup::default() });
    world.deploy_plain(&["p", "q"]);
    world.fault("cold", LoadFault::Flaky(20_000));
    let waiting = world.post("q", increment("cold"));
    world.filter = Box::new(|message| {
        (!matches!(message, Message::Call { request: Request::Wave(_), .. })).then_some(0)
    });
    let refused = world.post("p", increment("n"));
    world.put_all((0..4).map(|n| (format!("big/{n}"), Json::of(&"x".repeat(400_000)))));
    world.run_for(100);
    world.filter = Box::new(|_| Some(0));
    world.run_for(5_000);
    assert_eq!(world.error(&refused), EventErrorCode::LimitExceeded);

    world.commit(SPACE, (0..4).map(|n| (format!("big/{n}").parse().unwrap(), None)).collect());
    world.run_for(3_000);
    world.result(&waiting);
    assert_eq!(world.value("cold"), 1);
}

/// Has them all accepted before the disk fills.
fn post_before_the_disk_fills(world: &mut World, events: impl Iterator<Item = Vec<Op>>) -> Vec<EventId> {
    world.filter = Box::new(|message| {
        (!matches!(message, Message::Call { request: Request::Wave(_), .. })).then_some(0)
    });
    let events = events.map(|ops| world.post("p", ops)).collect();
    world.is_disk_nearly_full = true;
    world.run_for(100);
    world.filter = Box::new(|_| Some(0));
    world.run_for(70_000);
    events
}

#[test]
fn reads_and_deletions_go_on_while_events_wait_for_a_disk() {
    let mut world = World::new(Setup { space_bytes: 64 << 20, ..Setup::default() });
    world.finalize();
    world.deploy_plain(&["p"]);
    world.deploy("q", vec![("v", vec![get("old")])]);
    world.put("old", 5);
    let grow = |n| [increment("n"), vec![Op::Pad(200_000), set(&format!("big/{n}"))]].concat();
    let events = post_before_the_disk_fills(&mut world, (0..10).map(grow));
    assert!(!world.is_done(&events[9]));
    world.commit(SPACE, vec![(id("old"), None)]);
    assert_eq!(world.value("@q/v"), 0);
    world.run_until("the wait is told", |world| format!("{:?}", world.waits()).contains("room on a store"));

    world.is_disk_nearly_full = false;
    world.run_for(6_000);
    assert_eq!((world.value("n"), world.failures().len()), (10, 0));
}

#[test]
fn a_query_is_answered_while_events_wait_for_a_disk() {
    let mut world = World::new(Setup { space_bytes: 64 << 20, ..Setup::default() });
    world.deploy_plain(&["p"]);
    post_before_the_disk_fills(&mut world, (0..10).map(|n| vec![Op::Pad(200_000), set(&format!("big/{n}"))]));
    let call = world.start_read_within(SPACE, crate::queries::query(&world, vec![get("other")]), 5_000);
    world.run_for(5_000);
    assert!(world.answers.get(&call).is_some_and(Result::is_ok));
}

#[test]
fn events_wait_for_derived_values_that_lack_disk() {
    let mut world = World::new(Setup { space_bytes: 64 << 20, ..Setup::default() });
    world.finalize();
    let names = ["a", "b", "c", "d"];
    let large = |name| vec![get(name), Op::Add(1), Op::IfEven(vec![Op::Pad(600_000)])];
    world.deploy("p", names.map(|name| (name, large(name))).into());
    let read = |name| [vec![get(&format!("@p/{name}")), Op::Times(0)], increment("n")].concat();
    post_before_the_disk_fills(&mut world, names.into_iter().flat_map(|it| [increment(it), read(it)]));
    assert_eq!(world.failures().len(), 0);
    let call = world.start_read(SPACE, Selection::Ids(names.map(|it| id(&format!("@p/{it}"))).into()));
    let read = world.answer(call);
    assert!(matches!(&read, Err(Refusal::Error(it)) if it.code == ErrorCode::Overloaded), "{read:.200?}");

    world.is_disk_nearly_full = false;
    world.settle();
    assert_eq!((world.value("n"), world.failures().len()), (4, 0));
}

#[test]
fn deleting_documents_frees_their_rows_in_an_index_that_has_filled_the_space() {
    let executor =
        tidewell_executor::Config { derived_bytes: 200_000, ..tidewell_executor::Config::new(0, 0) };
    let mut world = World::new(Setup { executor, space_bytes: 5 << 20, ..Setup::default() });
    let doc = |n| format!("docs/{n:0500}");
    world.put_all((0..9_000).map(|n| (doc(n), Json::of(&100))));
    world.deploy_indexed(
        "p",
        &[("by", "docs/")],
        vec![("all", vec![Op::Index(name("by"), Key::default(), Ask::Totals)])],
    );
    world.run_for(10_000);
    assert!(world.try_read(SPACE, Selection::Ids(vec![id("@p/all")])).is_err());

    // Those that stay come first, and the build has passed them.
    world.commit(SPACE, (600..8_400).map(|n| (id(&doc(n)), None)).collect());
    world.run_for(30_000);
    assert_eq!(world.value("@p/all"), 1_200 * 101);
    world.run("p", increment("n"));
}

/// The holder that learns of the lack opens the space afresh, and turns its readers away.
#[test]
fn a_reader_that_comes_back_late_still_hears_that_its_value_has_no_room() {
    let executor = tidewell_executor::Config { idle_after: 1_000, ..tidewell_executor::Config::new(0, 0) };
    let mut world = World::new(Setup { executor, space_bytes: 1 << 20, ..Setup::default() });
    let names = ["a", "b", "c", "d"];
    world.put("gate", 1);
    world.deploy("p", names.map(|name| (name, vec![get("gate"), Op::IfEven(vec![Op::Pad(600_000)])])).into());
    world.put_all((0..4).map(|n| (format!("big/{n}"), Json::of(&"x".repeat(400_000)))));
    world.run_for(1_000);
    world.commit(SPACE, vec![(id("gate"), None)]);
    let code = (0..5).find_map(|_| {
        world.run_for(3_000);
        let call = world.start_read(SPACE, Selection::Ids(names.map(|it| id(&format!("@p/{it}"))).into()));
        match world.answer(call) {
            Err(Refusal::Error(error)) => Some(error.code),
            Err(_) => None,
            Ok(_) => panic!("the values have found room"),
        }
    });
    assert_eq!(code, Some(ErrorCode::LimitExceeded));
}

fn before_the_confined_share() -> World {
    let mut world = World::new(Setup { space_bytes: 1 << 20, ..Setup::default() });
    world.finalize();
    world.put("gate", 1);
    world.deploy("customer", vec![("v", vec![get("gate"), Op::IfEven(vec![Op::Pad(5_000)])])]);
    world.confine("customer", 0);
    world.deploy("p", vec![("v", vec![get("gate"), get("n")])]);
    world.settle();
    world
}

fn fill_the_confined_share(world: &mut World) {
    world.put_all((0..3).map(|n| (format!("big/{n}"), Json::of(&"x".repeat(300_000)))));
    world.run_for(3_000);
}

#[test]
fn a_listing_shows_the_refusal_of_a_confined_value_that_has_no_room_among_the_other_values() {
    let mut world = before_the_confined_share();
    fill_the_confined_share(&mut world);
    world.put("gate", 2);
    world.run_for(5_000);
    let all = || Selection::List { range: tidewell_model::wave::IdRange::under("@"), limit: 10 };
    let values = |world: &mut World| {
        let docs = world.try_read(SPACE, all()).unwrap().docs.into_iter();
        Vec::from_iter(docs.map(|(_, it)| it.unwrap().value.map(|it| number(&it)).map_err(|it| it.code)))
    };
    for n in 0..5 {
        assert_eq!(values(&mut world), [Err(EventErrorCode::LimitExceeded), Ok(2 + n)]);
        world.run("p", increment("n"));
    }

    world.commit(SPACE, (0..3).map(|n| (id(&format!("big/{n}")), None)).collect());
    world.run_for(70_000);
    assert_eq!(values(&mut world), [Ok(2), Ok(7)]);
}

fn read_one(world: &mut World, doc: &str) -> (u64, Result<u64, EventErrorCode>) {
    let found = (0..10).find_map(|_| world.try_read(SPACE, Selection::Ids(vec![id(doc)])).ok());
    let found = found.expect("the read is refused").docs.remove(0).1.unwrap();
    (found.version, found.value.map(|it| number(&it)).map_err(|it| it.code))
}

#[test]
fn the_owner_catches_the_error_of_a_confined_value_without_room_whose_version_only_rises() {
    let faults: [fn(&mut World); 4] = [|_| (), World::change_leader, World::evict, |it| it.run_for(130_000)];
    for (fault, shrinks) in faults.into_iter().flat_map(|it| [(it, false), (it, true)]) {
        let mut world = before_the_confined_share();
        let guarded = vec![Op::Try(id("@customer/v"))];
        world.deploy_following("own", &["@customer/"], vec![("v", guarded.clone())]);
        world.settle();
        let before = read_one(&mut world, "@customer/v");
        fill_the_confined_share(&mut world);
        world.put("gate", 2);
        world.run_for(5_000);
        let refused = read_one(&mut world, "@customer/v");
        assert_eq!(refused.1, Err(EventErrorCode::LimitExceeded));

        fault(&mut world);
        world.run_for(5_000);
        world.run("own", guarded.clone());
        world.run("own", [increment("n"), guarded].concat());
        assert!(read_one(&mut world, "@own/v").1.is_ok());
        let again = read_one(&mut world, "@customer/v");
        assert!(again.0 >= refused.0 && again.1 == refused.1);

        match shrinks {
            true => world.put("gate", 3),
            false => world.commit(SPACE, (0..3).map(|n| (id(&format!("big/{n}")), None)).collect()),
        };
        world.run_for(70_000);
        let (after, value) = (read_one(&mut world, "@customer/v"), 2 + u64::from(shrinks));
        assert!(before.0 < refused.0 && again.0 < after.0);
        assert_eq!((after.1, read_one(&mut world, "@own/v").1), (Ok(value), Ok(value)));
        assert_eq!(told(&world), [(Some(1), None), (None, Some(value))]);
    }
}

#[test]
fn a_confined_value_that_finds_room_through_an_import_leaves_a_gap() {
    let mut world = before_the_confined_share();
    world.deploy_following("own", &["@customer/"], Vec::new());
    fill_the_confined_share(&mut world);
    world.put("gate", 2);
    world.run_for(5_000);
    world.commit_as(SPACE, (0..3).map(|n| (id(&format!("big/{n}")), None)).collect(), true);
    world.run_for(70_000);
    assert_eq!((told(&world), listed(&mut world)), (vec![(Some(1), None)], vec![(None, Some(2))]));
}

#[test]
fn the_owner_catches_the_error_of_a_confined_value_whose_index_has_no_room() {
    let mut world = beside_indexes_beyond_their_share();
    world.put("docs/new", 100);
    world.run_for(5_000);
    let guarded = vec![Op::Try(id("@customer/all"))];
    world.deploy("own", vec![("v", guarded.clone())]);
    world.run("own", guarded.clone());
    world.run("own", [increment("docs/newer"), guarded].concat());
    assert!(read_one(&mut world, "@own/v").1.is_ok());
}

#[test]
fn beyond_its_share_a_confined_run_fails_for_its_result_unless_that_is_very_small() {
    let mut world = before_the_confined_share();
    fill_the_confined_share(&mut world);
    for pad in [1_000, 100] {
        let event = world.post("p", vec![world.send_op("customer", vec![Op::Pad(pad)])]);
        world.result(&event);
        world.run_for(3_000);
        assert_eq!(world.failures().len(), 1, "{pad}");
    }
    assert_eq!(world.status(SPACE).pending_events, 0);
    world.run("p", vec![Op::Pad(1_000)]);
}

fn customers_total(world: &mut World) -> Option<u64> {
    let docs = world.try_read(SPACE, Selection::Ids(vec![id("@customer/all")])).ok()?.docs;
    let total = docs[0].1.clone().unwrap().value;
    Some(number(&total.map_err(|error| assert_eq!(error.code, EventErrorCode::LimitExceeded)).ok()?))
}

/// Twenty indexes hold `docs/0` to `docs/9`. Deleting `big/0` to `big/7` gives them room again.
fn beside_indexes_beyond_their_share() -> World {
    let mut world = World::new(Setup { space_bytes: 4 << 20, ..Setup::default() });
    world.finalize();
    let names = Vec::from_iter((0..20).map(|n| format!("by{n}")));
    let indexes = Vec::from_iter(names.iter().map(|it| (it.as_str(), "docs/")));
    let all = vec![Op::Index(name("by0"), Key::default(), Ask::Totals)];
    world.deploy_indexed("customer", &indexes, vec![("all", all)]);
    world.confine("customer", 0);
    world.put_all((0..10).map(|n| (format!("docs/{n}"), Json::of(&100))));
    world.settle();
    assert_eq!(customers_total(&mut world), Some(10 * 101));
    world.put_all((0..8).map(|n| (format!("big/{n}"), Json::of(&"x".repeat(410_000)))));
    world.run_for(3_000);
    world
}

fn make_room_for_the_indexes(world: &mut World) {
    world.commit(SPACE, (0..8).map(|n| (id(&format!("big/{n}")), None)).collect());
    world.run_for(70_000);
}

#[test]
fn waiting_confined_indexes_leave_the_owner_its_room() {
    let mut world = beside_indexes_beyond_their_share();
    for round in 0..40 {
        let writes = (0..50).map(|n| (id(&format!("docs/{n}/{round:040}")), Some(Json::of(&100))));
        let call = world.commit(SPACE, writes.collect());
        assert!(world.answer(call).is_ok(), "the owner is refused in round {round}");
        world.run_for(2_000);
    }
    assert_eq!(customers_total(&mut world), None);

    world.commit(
        SPACE,
        (0..50)
            .flat_map(|n| (1..40).map(move |round| (id(&format!("docs/{n}/{round:040}")), None)))
            .collect(),
    );
    make_room_for_the_indexes(&mut world);
    assert_eq!(customers_total(&mut world), Some(60 * 101));
}

#[test]
fn a_confined_index_that_has_waited_for_room_misses_no_change() {
    let faults: [fn(&mut World); 4] = [
        |_| (),
        World::change_leader,
        World::evict,
        |world| (0..world.nodes.len()).for_each(|it| world.restart_executor(it)),
    ];
    for (fault, pause) in faults.into_iter().flat_map(|it| [1, 3, 7, 20, 2_000].map(|pause| (it, pause))) {
        let mut world = beside_indexes_beyond_their_share();
        world.put("docs/new", 100);
        world.run_for(5_000);
        let mut total = 11 * 101;
        for n in 0..4 {
            world.put(&format!("docs/{n}"), 200);
            world.put(&format!("docs/new{n}"), 300);
            let call = world.commit(SPACE, vec![(id(&format!("docs/{}", 9 - n)), None)]);
            world.answer(call).unwrap();
            total += 100 + 301 - 101;
            world.run_for(pause);
            fault(&mut world);
            world.run_for(3_000);
            assert!(customers_total(&mut world).is_none_or(|it| it == total));
        }
        make_room_for_the_indexes(&mut world);
        assert_eq!(customers_total(&mut world), Some(total));
        world.finish();
    }
}

#[test]
fn the_notes_of_a_burst_under_confined_indexes_take_none_of_the_owners_room() {
    let mut world = beside_indexes_beyond_their_share();
    world.put("docs/new", 100);
    world.run_for(5_000);
    let is_accepted = |world: &mut World| {
        world.run_for(10);
        let call = world.put("other", 1);
        world.answer(call).is_ok()
    };
    world.put_all((0..2_000).map(|n| (format!("docs/{n:040}"), Json::of(&100))));
    let refused = (0..300).filter(|_| !is_accepted(&mut world)).count();
    world.run_for(30_000);
    assert!(is_accepted(&mut world));
    assert_eq!(refused, 0);
}

#[test]
fn many_confined_indexes_do_not_restart_the_owners_index() {
    let [few, many] = [1, 20].map(|count| {
        let mut world = World::default();
        world.finalize();
        let names = Vec::from_iter((0..count).map(|n| format!("by{n}")));
        let indexes = Vec::from_iter(names.iter().map(|it| (it.as_str(), "docs/")));
        world.deploy_indexed("customer", &indexes, Vec::new());
        world.confine("customer", 0);
        world.deploy_indexed("p", &[("by", "orders/")], Vec::new());
        world.run_for(3_000);
        let messages = world.record(|it| matches!(it, Message::Call { request: Request::Wave(_), .. }));
        let docs = (0..2_000).map(|n| format!("docs/{n:0500}")).chain(["orders/1".to_owned()]);
        world.put_all(docs.map(|doc| (doc, Json::of(&100))));
        world.run_for(3_000);
        let is_its_state = |it: &tidewell_model::wave::DerivedUpdate| it.id().as_str() == "@#p/#by/s";
        messages.take().iter().any(
            |it| matches!(it, Message::Call { request: Request::Wave(wave), .. } if wave.derived.iter().any(is_its_state)),
        )
    });
    assert!(!few && !many);
}
