//! A space that is over its limit of size.

use tidewell_model::request::{LoadFault, Request};
use tidewell_model::{EventErrorCode, Json, Message};

use crate::language::increment;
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
