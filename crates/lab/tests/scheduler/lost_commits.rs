//! After a takeover from a lost majority, or a restore that no store knows of, all that happens next is right again.

use std::collections::BTreeSet;

use tidewell_model::request::{Request, Response};
use tidewell_model::storage::MemoryTables;
use tidewell_model::{Message, Seq};

use crate::language::{increment, name};
use crate::user::SPACE;
use crate::world::{STORE, World};

type Loss = fn(&mut World, &str, &MemoryTables);
const LOSSES: [Loss; 2] = [World::lose_commits, World::restore];

fn each_loss<T: Copy, const N: usize>(cases: [T; N]) -> impl Iterator<Item = (Loss, T)> {
    LOSSES.into_iter().flat_map(move |lose| cases.map(|case| (lose, case)))
}

fn two_spaces() -> World {
    let mut world = World::default();
    world.deploy_plain(&["p", "away:p"]);
    send(&mut world, 1);
    world.settle();
    world
}

fn send(world: &mut World, effects: usize) {
    world.run("p", vec![world.send_op("away:p", increment("got")); effects]);
}

fn hold_deliveries(world: &mut World) {
    world.filter = Box::new(|message| {
        (!matches!(message, Message::Call { request: Request::Deliver(_), .. })).then_some(0)
    });
}

#[test]
fn a_source_that_lost_delivered_effects_has_its_next_ones_applied() {
    for (lose, next) in each_loss([1, 3, 5]) {
        let mut world = two_spaces();
        let old = world.tables.clone();
        send(&mut world, 3);
        world.settle();
        lose(&mut world, SPACE, &old);
        send(&mut world, next);
        world.settle();
        assert_eq!(world.value("away:got"), 4 + next as u64);
        assert_eq!(world.rollbacks, [name(SPACE)]);
    }
}

#[test]
fn a_target_that_lost_trimmed_effects_takes_the_next_ones() {
    for lose in LOSSES {
        let mut world = two_spaces();
        let old = world.tables.clone();
        send(&mut world, 3);
        world.settle();
        lose(&mut world, "away", &old);
        send(&mut world, 2);
        world.settle();
        assert_eq!((world.value("away:got"), &world.rollbacks[..]), (3, &[name("away")][..]));
    }
}

/// With more leaders than a mark remembers, and twice from the same snapshot.
#[test]
fn effects_are_applied_once_however_many_leaderships_were_lost() {
    for leaders in [1, 3, 9] {
        let mut world = two_spaces();
        let (old, mut sent) = (world.tables.clone(), 1);
        let deliveries =
            world.record(|message| matches!(message, Message::Call { request: Request::Deliver(_), .. }));
        for _ in 0..3 {
            for _ in 0..leaders {
                send(&mut world, 2);
                sent += 2;
                world.settle();
                world.change_leader();
            }
            world.restore(SPACE, &old);
        }
        send(&mut world, 1);
        world.settle();
        for late in deliveries.take() {
            let Message::Call { request, .. } = late else { unreachable!() };
            world.ask("away", request).unwrap();
        }
        world.settle();
        assert_eq!(world.value("away:got"), sent + 1);
    }
}

#[test]
fn a_late_acknowledgement_of_lost_rows_deletes_no_new_one() {
    let mut world = two_spaces();
    let old = world.tables.clone();
    let is_answer =
        |message: &_| matches!(message, Message::Reply { result: Ok(Response::Delivered { .. }), .. });
    // The call is still under way when its rows are lost.
    world.filter = Box::new(move |message| (!is_answer(message)).then_some(0));
    let answers = world.record(is_answer);
    send(&mut world, 3);
    world.run_until("the target answers", |_| !answers.borrow().is_empty());
    world.restore(SPACE, &old);
    hold_deliveries(&mut world);
    send(&mut world, 5);
    world.deliver(STORE, STORE, answers.take().pop().expect("nothing was acknowledged"));
    world.run_for(1_500);
    world.filter = Box::new(|_| Some(0));
    world.settle();
    assert_eq!(world.value("away:got"), 9);
}

/// The holder is kept from the news until the new seqs have passed its own.
#[test]
fn a_holder_that_kept_running_drops_what_it_held_and_serves_again() {
    for grants in [0, 3] {
        let mut world = two_spaces();
        let old = world.tables.clone();
        for _ in 0..grants {
            world.change_leader();
            world.run("p", increment("n"));
        }
        let lost = world.post("p", increment("n"));
        world.settle();
        world.filter = Box::new(|message| (!matches!(message, Message::Feed(_))).then_some(0));
        world.restore(SPACE, &old);
        let events = Vec::from_iter((0..20).map(|_| world.post("p", increment("n"))));
        world.filter = Box::new(|_| Some(0));
        assert!(!events.contains(&lost));
        assert_eq!((world.result(&events[19]), world.value("n")), (20, 20));
        assert_eq!(world.rollbacks, [name(SPACE)]);
        assert!(world.status(SPACE).rollback_noticed_at.is_some());
    }
}

#[test]
fn rows_from_before_a_loss_arrive_once_and_ahead_of_new_ones() {
    for (lose, were_delivered) in each_loss([false, true]) {
        let mut world = two_spaces();
        hold_deliveries(&mut world);
        send(&mut world, 2);
        let old = world.tables.clone();
        if were_delivered {
            world.filter = Box::new(|_| Some(0));
            send(&mut world, 4);
            world.settle();
            hold_deliveries(&mut world);
        }
        lose(&mut world, SPACE, &old);
        send(&mut world, 3);
        let Ok(Response::Backlog(backlog)) = world.ask(SPACE, Request::Backlog) else { panic!("no backlog") };
        assert_eq!(backlog.targets[0].rows, 5);

        world.filter = Box::new(|_| Some(0));
        world.settle();
        assert_eq!(world.value("away:got"), if were_delivered { 10 } else { 6 });
        assert_eq!(world.status(SPACE).pending_effects, 0);
    }
}

#[test]
fn no_seq_is_given_out_twice_and_no_handler_sees_a_lost_write() {
    let mut world = two_spaces();
    let old = world.tables.clone();
    world.run("p", increment("n"));
    let lost = version_of_a_write(&mut world, "other");
    world.lose_commits(SPACE, &old);
    assert!(version_of_a_write(&mut world, "other") > lost);
    world.run("p", increment("n"));
    assert_eq!(world.value("n"), 1);
}

/// The snapshot has effects that were delivered, and the target has heard from many leaders since.
#[test]
fn a_restored_effect_is_not_applied_again_however_many_leaders_have_sent_since() {
    for leaders in [1, 4, 12] {
        let mut world = two_spaces();
        hold_deliveries(&mut world);
        send(&mut world, 2);
        let old = world.tables.clone();
        world.filter = Box::new(|_| Some(0));
        for _ in 0..leaders {
            world.change_leader();
            send(&mut world, 1);
            world.settle();
        }
        world.restore(SPACE, &old);
        send(&mut world, 1);
        world.settle();
        assert_eq!(world.value("away:got"), 1 + 2 + leaders + 1);
        assert_eq!(world.status(SPACE).pending_effects, 0);
    }
}

fn lost_effects(world: &mut World) -> Vec<String> {
    let answer = world.ask(SPACE, Request::Failures { after: 0, limit: 10 });
    let Ok(Response::Failures(page)) = answer else { panic!("no failures: {answer:?}") };
    let lost = page
        .items
        .into_iter()
        .map(|listed| listed.failure)
        .filter(|failure| failure.target == Some(name("away")));
    lost.map(|failure| failure.payload.to_string()).collect()
}

#[test]
fn effects_that_their_target_has_lost_are_listed_at_their_source_whether_or_not_more_follow() {
    for more in [0, 1] {
        let mut world = two_spaces();
        let old = world.tables.clone();
        send(&mut world, 3);
        world.settle();
        world.restore_in_new_era("away", &old);
        (0..more).for_each(|_| send(&mut world, 1));
        world.settle();
        assert_eq!(lost_effects(&mut world), [r#"{"first":2,"last":4}"#]);
    }
}

#[test]
fn a_new_era_in_which_nothing_was_lost_lists_no_failure() {
    let mut world = two_spaces();
    world.restore_in_new_era("away", &world.tables.clone());
    world.settle();
    assert_eq!((lost_effects(&mut world).len(), world.value("away:got"), world.rollbacks.len()), (0, 1, 0));
}

/// With the same snapshot each time, and for a space that is not in it.
#[test]
fn no_version_recurs_after_restores_that_nobody_notices() {
    let mut world = two_spaces();
    let (old, generation, mut versions) = (world.tables.clone(), world.generation, BTreeSet::new());
    for _ in 0..4 {
        for id in ["other", "new:other"] {
            assert!(versions.insert((id, version_of_a_write(&mut world, id))), "{versions:?}");
        }
        world.generation = generation;
        world.restore("new", &old);
        world.restore_in_new_era(SPACE, &old);
    }
}

/// As in a cluster that was restored from the backup of one that had had a takeover.
#[test]
fn a_takeover_makes_a_seq_leap_that_is_already_beyond_the_first() {
    let mut world = two_spaces();
    let generation = world.generation;
    world.lose_commits(SPACE, &world.tables.clone());
    version_of_a_write(&mut world, "other");
    world.generation = generation;
    world.change_leader();
    version_of_a_write(&mut world, "other");
    let old = world.tables.clone();
    let lost = version_of_a_write(&mut world, "other");
    world.lose_commits(SPACE, &old);
    assert!(version_of_a_write(&mut world, "other") >> 44 > lost >> 44);
}

/// `put` itself gives only the number of its call.
fn version_of_a_write(world: &mut World, id: &str) -> Seq {
    let call = world.put(id, 1);
    let Ok(Response::Committed(seq)) = world.answer(call) else { panic!("the write failed") };
    seq
}
