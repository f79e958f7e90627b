//! Noticing that a space has lost commits.

use tidewell_model::era::{Era, FORCED_LEAP};
use tidewell_model::outbox::Acknowledgement;
use tidewell_model::request::{Request, Response};
use tidewell_model::storage::Table;
use tidewell_model::watch::Target;

use crate::shorthand::*;
use crate::world::*;

#[test]
fn a_watcher_or_a_holder_shows_a_rollback_also_after_the_seq_has_leapt_past_what_it_saw() {
    for (is_rolled_back, is_watcher) in [(true, true), (true, false), (false, true), (false, false)] {
        let world = &mut World::new(Mode::Warm);
        world.install("a");
        world.post("a");
        let snapshot = world.disk.clone();
        let (seen, epoch) = (world.put("a", "doc", "1"), world.status("a").epoch);
        if is_rolled_back {
            world.disk = snapshot;
        }
        let start = Era::after(world.route.term).start();
        (world.route.term, world.route.generation) = (start, start);
        world.change_leader();
        world.put("a", "doc", "2");
        world.change_leader();
        let watch = Request::Watch { targets: vec![Target::Prefix("".into())], stamp: 1, seen };
        world.ok("a", if is_watcher { watch } else { Request::CheckLease { epoch, committed: seen } });
        assert_eq!(world.rollbacks, Vec::from_iter(is_rolled_back.then(|| name("a"))));
    }
}

#[test]
fn a_watcher_shows_a_rollback_also_after_a_second_takeover() {
    for is_rolled_back in [true, false] {
        let world = &mut World::new(Mode::Warm);
        world.put("a", "doc", "0");
        let snapshot = world.disk.clone();
        let seen = world.put("a", "doc", "1");
        if is_rolled_back {
            world.disk = snapshot;
        }
        for value in ["2", "3"] {
            let start = Era::after(world.route.term).start();
            (world.route.term, world.route.generation) = (start, start);
            world.change_leader();
            world.put("a", "doc", value);
        }
        world.ok("a", Request::Watch { targets: vec![Target::Prefix("".into())], stamp: 1, seen });
        assert_eq!(world.rollbacks, Vec::from_iter(is_rolled_back.then(|| name("a"))));
    }
}

#[test]
fn a_space_whose_first_write_is_lost_with_a_snapshot_or_a_majority_gives_out_no_version_again() {
    for generation in [Era::after(1).start(), 1 + FORCED_LEAP] {
        let world = &mut World::new(Mode::Warm);
        let snapshot = world.disk.clone();
        let mut versions = vec![world.put("a", "doc", "1")];
        // The same disk may be gone on from twice.
        for _ in 0..2 {
            (world.disk, world.route.generation) = (snapshot.clone(), generation);
            world.change_leader();
            versions.push(world.put("a", "doc", "2"));
        }
        versions.sort();
        assert!(versions.is_sorted_by(|low, high| high - low > 1_000_000), "{versions:?}");
    }
}

#[test]
fn lost_effects_are_not_listed_as_replied() {
    let world = &mut World::new(Mode::Warm);
    world.install("a");
    world.install("b");
    world.emit("b", vec![send("a", letter("p", "1"))]);
    let mut rows = world.outbox("b", "a");
    rows[0].parcel = tidewell_model::outbox::Parcel::Missed { first: 1, last: 2 };
    world.ok("a", crate::carrying::delivery("b", "a", &rows));
    let page = crate::expect!(Response::Failures, world.ok("a", Request::Failures { after: 0, limit: 9 }));
    assert_eq!((page.items[0].failure.program.as_str(), page.items[0].replied), ("_lost", false));
}

#[test]
fn a_new_era_asks_every_target_in_the_end_and_only_a_few_hundred_a_second() {
    let (world, targets) =
        (&mut World::new(Mode::Warm), Vec::from_iter((0..1_500).map(|it| format!("t{it}"))));
    world.install("a");
    world.emit("a", targets.iter().map(|target| send(target, letter("p", "1"))).collect());
    for target in &targets {
        let delivery = world.next_delivery("a", target).unwrap();
        world.shard.on_acknowledged(world.now.mono, delivery, Acknowledgement::Taken);
    }
    world.pass(5_000);
    let waiting = |world: &mut World| world.keys(Table::Queues, "a", 'o').len();
    assert_eq!(waiting(world), 0);
    world.route.generation = Era::after(1).start();
    world.change_leader();
    world.pass(1_000);
    assert!((100..600).contains(&waiting(world)), "{}", waiting(world));
    world.pass(4_000);
    assert_eq!(waiting(world), targets.len());
}
