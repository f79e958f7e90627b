//! What a leader pushes to the nodes that serve watches.

use tidewell_model::request::{Request, Response};
use tidewell_model::watch::{Position, Target};

use crate::shorthand::{code, deploy, derived, id, name};
use crate::world::{Mode, World, executor};

fn watch(world: &mut World, targets: &[Target], stamp: u64) -> Position {
    let Response::Watching(position, 0) =
        world.ok("s", Request::Watch { targets: targets.to_vec(), stamp, seen: 0 })
    else {
        panic!("a watch is answered with its channel")
    };
    position
}

fn renew(world: &mut World) -> Option<Position> {
    if let Response::Channel(position) = world.ok("s", Request::RenewChannel) { Some(position) } else { None }
}

/// Each push's ids, and whether it was settled.
fn take_pushes(world: &mut World) -> Vec<(String, bool)> {
    let pushes = world.pushes.drain(..);
    pushes.map(|push| (push.docs.iter().map(|(id, _)| id.as_str()).collect(), push.settled)).collect()
}

#[test]
fn a_leader_that_steps_down_breaks_its_channels_at_once() {
    let world = &mut World::new(Mode::Warm);
    let Position { channel, .. } = watch(world, &[Target::Prefix("t/".into())], 1);
    world.put("s", "t/1", "1");
    world.change_leader();
    let pushes = Vec::from_iter(world.pushes.iter().map(|push| (push.channel, push.number, push.docs.len())));
    assert_eq!(pushes, [(channel, 1, 1), (channel, 3, 0)]);
}

#[test]
fn only_watched_writes_are_pushed_and_each_once() {
    let world = &mut World::new(Mode::Warm);
    watch(world, &[Target::Id(id("t/1")), Target::Prefix("t/".into())], 1);
    watch(world, &[Target::Prefix("t/".into())], 2);
    for (space, doc) in [("s", "t/1"), ("s", "u"), ("other", "t/1"), ("s", "t/2")] {
        world.put(space, doc, "1");
    }
    assert_eq!(take_pushes(world), [("t/1".into(), true), ("t/2".into(), true)]);
    assert_eq!(renew(world).unwrap().pushed, 2);
}

#[test]
fn a_delayed_unwatch_does_not_undo_a_later_watch() {
    let world = &mut World::new(Mode::Warm);
    let targets = vec![Target::Id(id("a"))];
    watch(world, &targets, 3);
    watch(world, &targets, 1);
    for (stamp, pushes) in [(2, 1), (4, 0)] {
        world.ok("s", Request::Unwatch { targets: targets.clone(), stamp });
        world.put("s", "a", "1");
        assert_eq!(take_pushes(world).len(), pushes);
    }
}

#[test]
fn a_push_that_is_not_settled_is_followed_by_one_that_is() {
    let world = &mut World::new(Mode::Warm);
    world.ok("s", deploy("p", code("derives", &["d"], &[])));
    watch(world, &[Target::Id(id("a"))], 1);
    world.put("s", "a", "1");
    world.commit_wave("s", |wave| wave.stale_count = 1);
    assert_eq!(renew(world).unwrap().stale, [name("s")]);
    world.commit_wave("s", |wave| wave.derived.push(derived("@p/d", "1")));
    assert_eq!(take_pushes(world), [("a".into(), false), ("".into(), true)]);
    assert_eq!(renew(world).unwrap().stale, []);
}

#[test]
fn a_watched_space_keeps_a_holder_and_writes_nothing_while_it_is_quiet() {
    let world = &mut World::new(Mode::Warm);
    world.put("s", "a", "1");
    watch(world, &[Target::Id(id("a"))], 1);
    let first = world.status("s").executor.unwrap();
    world.beats.remove(&first);
    world.pass(3_000);
    assert!(
        [executor(0), executor(1)]
            .contains(&world.status("s").executor.filter(|&next| next != first).unwrap())
    );

    let writes = world.disk.writes;
    for _ in 0..5 {
        world.pass(3_000);
        assert!(renew(world).is_some());
        assert_eq!(world.release("s"), Response::Done);
    }
    assert_eq!(world.disk.writes, writes);

    world.pass(12_000);
    assert_eq!((renew(world), world.release("s")), (None, Response::Released));
}

#[test]
fn a_new_leader_has_no_channel_and_reuses_no_id() {
    let world = &mut World::new(Mode::Warm);
    let before = watch(world, &[Target::Id(id("a"))], 1);
    world.jump(1);
    world.reopen();
    assert_eq!(renew(world), None);
    assert_ne!(watch(world, &[Target::Id(id("a"))], 1).channel, before.channel);
}

#[test]
fn a_space_watched_while_no_executor_answers_gets_a_holder_when_one_does() {
    let world = &mut World::new(Mode::Warm);
    let beats = std::mem::take(&mut world.beats);
    world.pass(5_000);
    world.put("s", "a", "1");
    watch(world, &[Target::Id(id("a"))], 1);
    assert_eq!(world.status("s").executor, None);
    world.beats = beats;
    world.pass(5_000);
    assert!(world.status("s").executor.is_some());
}

#[test]
fn a_renewal_names_a_space_whose_derived_values_wait_for_an_executor() {
    let world = &mut World::new(Mode::Warm);
    world.ok("s", deploy("p", code("derives", &["d"], &[])));
    world.commit_wave("s", |wave| wave.derived.push(derived("@p/d", "1")));
    watch(world, &[Target::Id(id("@p/d"))], 1);
    world.beats.clear();
    world.put("s", "a", "1");
    assert_eq!(renew(world).unwrap().stale, []);
    world.pass(3_000);
    assert_eq!(renew(world).unwrap().stale, [name("s")]);
}
