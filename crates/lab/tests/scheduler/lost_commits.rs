//! After a takeover from a lost majority, all that happens next is right again.

use tidewell_model::request::{Request, Response};
use tidewell_model::{Message, Seq};

use crate::language::increment;
use crate::user::SPACE;
use crate::world::World;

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
        (!matches!(message, Message::Call { request: Request::Deliver { .. }, .. })).then_some(0)
    });
}

#[test]
fn a_source_that_lost_delivered_effects_has_its_next_ones_applied() {
    for next in [1, 3, 5] {
        let mut world = two_spaces();
        let old = world.tables.clone();
        send(&mut world, 3);
        world.settle();
        world.lose_commits(SPACE, &old);
        send(&mut world, next);
        world.settle();
        assert_eq!(world.value("away:got"), 4 + next as u64);
    }
}

#[test]
fn a_target_that_lost_trimmed_effects_takes_the_next_ones() {
    let mut world = two_spaces();
    let old = world.tables.clone();
    send(&mut world, 3);
    world.settle();
    world.lose_commits("away", &old);
    send(&mut world, 2);
    world.settle();
    assert_eq!(world.value("away:got"), 3);
}

#[test]
fn rows_from_before_a_takeover_arrive_once_and_ahead_of_new_ones() {
    for were_delivered in [false, true] {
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
        world.lose_commits(SPACE, &old);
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
    let lost: Seq = world.put("other", 1);
    world.lose_commits(SPACE, &old);
    assert!(world.put("other", 2) > lost);
    world.run("p", increment("n"));
    assert_eq!(world.value("n"), 1);
}
