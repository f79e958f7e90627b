//! At version 5, farewells and dates keep what was sent to one tenant from the next.

use std::collections::BTreeSet;

use tidewell_model::backup::{CutStep, PutBack, SavedProgram};
use tidewell_model::event::Event;
use tidewell_model::outbox::Letter;
use tidewell_model::request::{Request, Response};
use tidewell_model::storage::Table;
use tidewell_model::{Doubt, ErrorCode, EventErrorCode};

use crate::backups::put_back;
use crate::keys::delete;
use crate::shorthand::*;
use crate::timers::HOUR;
use crate::world::*;

/// It names no sender, so that only what has arrived tells of one.
pub fn install(world: &mut World, space: &str) {
    let mut open = deploy("p", code("plain", &[], &[]));
    if let Request::Deploy { accept_from, .. } = &mut open {
        *accept_from = Some(vec!["*".into()]);
    }
    world.ok(space, open);
}

fn with_two_spaces(scenario: impl Fn(&mut World)) {
    in_every_mode(|world| {
        world.drive(|shard, context| shard.raise_version(context, 5));
        ["a", "b"].into_iter().for_each(|space| install(world, space));
        scenario(world);
    });
}

pub fn carry_all(world: &mut World) {
    for _ in 0..4 {
        world.pass(1_500);
        world.drain("b", "a");
        world.drain("a", "b");
    }
}

#[track_caller]
fn assert_fails_for_good(world: &mut World) {
    assert_eq!(world.pending("b"), []);
    let [failure] = &world.failures("a")[..] else { panic!("not one failure") };
    assert_eq!(failure.error.code, EventErrorCode::Undeliverable);
    assert_eq!(code_of(world.call("a", Request::RetryFailure(failure.id.clone()))), ErrorCode::WrongTenant);
}

#[test]
fn a_deletion_ends_only_once_the_letters_for_its_space_have_bounced() {
    with_two_spaces(|world| {
        world.install("b");
        world.emit("a", vec![send("b", letter("p", "1"))]);
        for _ in 0..4 {
            assert!(!delete(world, "b", "key"));
            world.pass(1_500);
            world.drain("b", "a");
            world.change_leader();
        }
        carry_all(world);
        assert!(delete(world, "b", "key"));
        install(world, "b");
        carry_all(world);
        assert_fails_for_good(world);
    });
}

#[test]
fn a_delayed_send_reaches_only_the_tenant_that_it_was_set_for() {
    with_two_spaces(|world| {
        world.emit("a", vec![send_later("1", 30_000, None)]);
        carry_all(world);
        delete(world, "b", "key");
        carry_all(world);
        install(world, "b");
        world.pass(30_000);
        carry_all(world);
        assert_fails_for_good(world);
        world.emit("a", vec![send_later("2", 100, None)]);
        carry_all(world);
        assert_eq!(world.pending("b").len(), 1);
    });
}

#[test]
fn long_lists_of_senders_are_told_a_few_at_a_time_and_none_is_left_out() {
    for changes_leader in [false, true] {
        let world = &mut World::new(Mode::Warm);
        world.drive(|shard, context| shard.raise_version(context, 5));
        for (program, senders) in [("p", 0..10_000), ("q", 9_000..12_000)] {
            let mut request = deploy(program, code("plain", &[], &[]));
            if let Request::Deploy { accept_from, .. } = &mut request {
                *accept_from = Some(senders.map(|number| format!("s{number}").into()).collect());
            }
            world.ok("b", request);
        }
        delete(world, "b", "key");
        let mut farewells = 0;
        for tick in 0..200 {
            world.pass(10);
            let before = std::mem::replace(&mut farewells, world.keys(Table::Queues, "b", 'o').len());
            assert!(farewells - before <= 1_000, "one step wrote {} farewells", farewells - before);
            (changes_leader && tick == 10).then(|| world.change_leader());
        }
        assert_eq!(world.keys(Table::Data, "b", 'p'), []);
        assert_eq!(world.keys(Table::Data, "b", 's').len(), 12_000, "each sender has an outbox counter");
        assert!(changes_leader || farewells == 12_000, "one leader wrote {farewells} farewells");
    }
}

#[test]
fn two_deletions_do_not_wait_for_each_other() {
    with_two_spaces(|world| {
        for (space, other) in [("a", "b"), ("b", "a")] {
            world.install(space);
            world.emit(space, vec![send(other, letter("p", "1"))]);
            delete(world, space, "key");
        }
        carry_all(world);
        assert!(delete(world, "a", "key") && delete(world, "b", "key"));
    });
}

#[test]
fn a_deletion_does_not_wait_for_a_partner_that_a_restore_has_closed() {
    with_two_spaces(|world| {
        world.emit("a", vec![send_later("1", 30_000, None)]);
        carry_all(world);
        world.ok("a", put_back(1, PutBack::Close));
        delete(world, "b", "key");
        carry_all(world);
        assert!(delete(world, "b", "key"));
        install(world, "b");
        world.ok("a", put_back(1, PutBack::Open));
        world.pass(30_000);
        carry_all(world);
        assert_fails_for_good(world);
    });
}

#[test]
fn a_reply_to_a_removed_program_does_not_reach_its_successor() {
    with_two_spaces(|world| {
        let ask = |world: &mut World| {
            world.emit("a", vec![send("b", Letter { reply_to: reply_to(), ..letter("p", "1") })]);
        };
        for _ in 0..2 {
            ask(world);
            world.ok("a", Request::RemoveProgram(name("p")));
            install(world, "a");
        }
        (0..2).for_each(|_| ask(world));
        carry_all(world);
        (0..4).for_each(|number| _ = world.handle_next("b", Ok(json(&number.to_string())), Vec::new()));
        carry_all(world);
        let reply = |number| json(&format!(r#"{{"context":7,"result":{number}}}"#));
        assert_eq!(Vec::from_iter(world.pending("a").into_iter().map(|it| it.payload)), [2, 3].map(reply));
        assert_eq!(Vec::from_iter(world.failures("a").into_iter().map(|it| it.payload)), [0, 1].map(reply));
    });
}

#[test]
fn a_successor_inherits_no_reply_that_was_queued_before_its_deploy() {
    for is_vacant in [false, true] {
        with_two_spaces(|world| {
            let remove = |world: &mut World| _ = world.ok("a", Request::RemoveProgram(name("p")));
            world.emit("a", vec![send("b", Letter { reply_to: reply_to(), ..letter("p", "1") })]);
            carry_all(world);
            world.handle_next("b", Ok(json("0")), Vec::new());
            is_vacant.then(|| remove(world));
            carry_all(world);
            (!is_vacant).then(|| remove(world));
            let answer = world.call("a", deploy("p", code("plain", &[], &[])));
            assert_eq!(code_of(answer), ErrorCode::Unavailable);
            world.handle_next("a", Ok(json("0")), Vec::new());
            install(world, "a");
            assert!(world.pending("a").is_empty());
        });
    }
}

/// Takes the command's steps for a backup that has the programs `p` and `q`. Returns how many `KeepOnly` needed.
fn restore_programs(world: &mut World) -> usize {
    let programs = BTreeSet::from(["p", "q"].map(name));
    world.ok("a", put_back(1, PutBack::Close));
    let removal = put_back(1, PutBack::KeepOnly { programs: programs.clone(), secrets: Default::default() });
    let steps = (1..20).find(|_| world.ok("a", removal.clone()) == Response::Restored(None)).unwrap();
    for name in programs {
        let (accept_from, bounds, annotation) = Default::default();
        let (code, config) = (code("plain", &[], &[]), json("null"));
        let saved = SavedProgram { name, code, config, accept_from, bounds, annotation };
        world.ok("a", put_back(1, PutBack::Program(saved)));
    }
    world.ok("a", put_back(1, PutBack::Open));
    assert!(!world.status("a").is_being_restored);
    steps
}

#[test]
fn a_restored_program_inherits_no_event_of_a_removed_one() {
    with_two_spaces(|world| {
        world.ok("a", deploy("q", code("plain", &[], &[])));
        let question = |payload| Letter { reply_to: reply_to(), ..letter("p", payload) };
        world.emit("a", vec![send("b", question("1"))]);
        world.emit("b", vec![send("a", question("2"))]);
        world.drain("a", "b");
        world.handle_next("b", Ok(json("0")), Vec::new());
        world.drain("b", "a");
        let posted = world.post("a").id;
        assert_eq!(world.pending("a").len(), 3);
        world.ok("a", post_to("q"));
        world.ok("a", Request::RemoveProgram(name("p")));
        restore_programs(world);
        assert_eq!(Vec::from_iter(world.pending("a").into_iter().map(|it| it.program)), [name("q")]);
        let codes = Vec::from_iter(world.failures("a").into_iter().map(|it| it.error.code));
        assert_eq!(codes, [EventErrorCode::NoHandler; 3]);
        assert!(world.outcome("a", &posted).is_some_and(|it| it.is_err()));
        carry_all(world);
        let is_its_reply = |event: &Event| event.payload.to_string().contains("was removed");
        assert_eq!(world.pending("b").into_iter().filter(is_its_reply).count(), 1);
    });
}

fn post_to(target: &str) -> Request {
    let mut request = post("1", None, 0);
    let Request::Post { program, .. } = &mut request else { panic!() };
    *program = name(target);
    request
}

#[test]
fn a_restore_searches_a_long_queue_for_a_removed_programs_events_in_steps() {
    let world = &mut World::new(Mode::Uncached);
    install(world, "a");
    world.ok("a", deploy("q", code("plain", &[], &[])));
    for program in ["p", "q", "p"] {
        (0..2_500).for_each(|_| _ = world.ok("a", post_to(program)));
    }
    world.ok("a", Request::RemoveProgram(name("p")));
    assert!(restore_programs(world) >= 4);
    let failures = world.keys(Table::Data, "a", 'f').len();
    assert_eq!((world.status("a").pending_events, failures), (2_500, 5_000));
    assert!(world.pending("a").iter().all(|event| event.program == name("q")));
}

/// Nothing is delivered meanwhile.
fn delete_alone(world: &mut World) {
    assert!((0..50).any(|_| (world.pass(100), delete(world, "b", "key")).1));
}

/// What is sent from now on arrives, though the sender's clock is as far behind as a right one can be.
#[track_caller]
fn assert_only_later_sends_arrive(world: &mut World, earlier: usize) {
    install(world, "b");
    world.now.wall -= Doubt::TOLERANCE - 1;
    world.emit("a", vec![send("b", letter("p", "2")), send_later("3", 100, None)]);
    world.now.wall += Doubt::TOLERANCE - 1;
    world.change_leader();
    world.pass(30_000);
    carry_all(world);
    assert_eq!(Vec::from_iter(world.pending("b").into_iter().map(|it| it.payload)), ["2", "3"].map(json));
    let codes = Vec::from_iter(world.failures("a").into_iter().map(|it| it.error.code));
    assert_eq!(codes, vec![EventErrorCode::Undeliverable; earlier]);
}

#[test]
fn a_strangers_first_sends_that_are_held_up_for_a_whole_deletion_bounce() {
    with_two_spaces(|world| {
        world.now.wall += Doubt::TOLERANCE;
        world.emit("a", vec![send("b", letter("p", "1")), send_later("1", 30_000, None)]);
        world.now.wall -= Doubt::TOLERANCE;
        delete_alone(world);
        assert_only_later_sends_arrive(world, 2);
    });
}

#[test]
fn so_do_those_whose_target_is_deleted_while_a_clock_disputes_the_time() {
    for (behind, earlier, later) in [(0, HOUR, 0), (HOUR, 0, HOUR)] {
        with_two_spaces(|world| {
            world.now.wall += HOUR;
            world.emit("a", vec![send("b", letter("p", "1"))]);
            (world.now.wall, world.now.doubt) =
                (world.now.wall - behind, Doubt { earlier, later, ..Doubt::NONE });
            (0..50).for_each(|_| _ = (world.pass(100), delete(world, "b", "key")));
            (world.now.wall, world.now.doubt) = (world.now.wall + behind, Doubt::NONE);
            delete_alone(world);
            assert_only_later_sends_arrive(world, 1);
        });
    }
}

#[test]
fn so_does_a_timer_whose_leader_has_changed() {
    in_every_mode(|world| {
        ["a", "b"].into_iter().for_each(|space| install(world, space));
        world.emit("a", vec![send_later("1", 30_000, None)]);
        world.drive(|shard, context| shard.raise_version(context, 5));
        world.change_leader();
        while !delete(world, "b", "key") {
            carry_all(world);
        }
        assert_only_later_sends_arrive(world, 1);
    });
}

#[test]
fn so_do_the_sends_that_outlast_the_giving_up_of_their_targets_shard() {
    with_two_spaces(|world| {
        world.emit("a", vec![send_later("1", 30_000, None)]);
        carry_all(world);
        world.emit("a", vec![send("b", letter("p", "1"))]);
        // The sender stands for a space of another shard.
        let (sender, rows) = (name("a").space_hash().to_be_bytes(), std::mem::take(&mut world.disk.tables.0));
        world.route.generation = tidewell_model::era::Era::default().after_giving_up().unwrap().start();
        world.change_leader();
        world.drive(|shard, context| shard.raise_version(context, 5));
        world.pass(tidewell_store::CLEAR_GAP);
        world.disk.tables.0.extend(rows.into_iter().filter(|((_, key), _)| key.starts_with(&sender)));
        world.change_leader();
        // The third tells of the row that the lost shard had taken.
        assert_only_later_sends_arrive(world, 3);
    });
}

#[test]
fn so_do_those_for_a_shard_that_was_given_up_before_its_cluster_was_restored() {
    with_two_spaces(|world| {
        world.emit("a", vec![send("b", letter("p", "1"))]);
        // The backup has only the sender.
        let (sender, rows) = (name("a").space_hash().to_be_bytes(), std::mem::take(&mut world.disk.tables.0));
        world.change_leader();
        world.drive(|shard, context| shard.raise_version(context, 5));
        world.pass(tidewell_store::CLEAR_GAP);
        let era = tidewell_model::era::Era::default().after_giving_up().unwrap();
        world.route.generation = era.start();
        crate::backups::take(world, CutStep::ReachEra(era)).unwrap();
        world.disk.tables.0.extend(rows.into_iter().filter(|((_, key), _)| key.starts_with(&sender)));
        world.change_leader();
        assert_only_later_sends_arrive(world, 1);
    });
}

#[test]
fn a_deletion_under_clocks_that_were_ahead_bounces_no_later_send() {
    with_two_spaces(|world| {
        world.now.wall += 3_600_000;
        delete_alone(world);
        world.now.wall -= 3_600_000;
        assert_only_later_sends_arrive(world, 0);
    });
}
