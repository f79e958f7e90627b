//! Webhooks' deliveries, and their keys.

use std::sync::Arc;

use tidewell_model::backup::{PutBack, RestoreStep};
use tidewell_model::event::EventId;
use tidewell_model::hook::{Delivery, Hook, Scheme, unverified};
use tidewell_model::lineage;
use tidewell_model::release::{ReleaseAnswer, ReleaseRequest};
use tidewell_model::request::{Request, Response, Secret};
use tidewell_model::storage::Table;
use tidewell_model::version::SEVENTH;
use tidewell_model::{Doubt, ErrorCode, UnixMs};
use tidewell_store::Contents;

use crate::backups::{rows_of, steps_for};
use crate::damage::spoil;
use crate::expect;
use crate::shorthand::*;
use crate::timers::HOUR;
use crate::world::*;

const SECRET: &str = "c2VjcmV0";
const DAY: u64 = 24 * HOUR;

pub fn install(world: &mut World, space: &str) {
    let mut code = Arc::unwrap_or_clone(code("hooks", &[], &[]));
    code.manifest.hooks = vec![Hook { stream: name("add"), scheme: Scheme::Standard, secret: name("key") }];
    world.ok(space, deploy("p", Arc::new(code)));
    world.ok(space, Request::SetSecret { name: name("key"), value: Some(Secret(SECRET.into())) });
}

fn signed(secret: &str, id: &str, at: UnixMs) -> Request {
    let signature = Scheme::Standard.sign(&Secret(secret.into()), id, at, b"body").unwrap();
    let headers = signature.into_iter().map(|(name, value)| (name.into(), value)).collect();
    Request::Hook(Box::new(Delivery {
        program: name("p"),
        stream: name("add"),
        headers,
        body: "body".into(),
    }))
}

pub fn deliver(world: &mut World, space: &str, id: &str) -> EventId {
    let Response::Hooked(_, status) = world.ok(space, signed(SECRET, id, world.now.wall)) else { panic!() };
    status.id
}

fn wait(world: &mut World, length: u64) {
    for _ in 0..length / HOUR {
        world.jump(HOUR - 30);
        world.pass(30);
    }
}

fn key_rows(world: &World) -> [usize; 2] {
    ['h', 'o'].map(|tag| world.keys(Table::History, "a", tag).len())
}

#[test]
fn a_bad_signature_writes_nothing_and_wakes_no_space() {
    in_every_mode(|world| {
        install(world, "a");
        world.change_leader();
        world.feeds.clear();
        let rows = world.disk.tables.clone();
        for space in ["a", "unknown"] {
            assert_eq!(world.call(space, signed("b3RoZXI=", "id", world.now.wall)), Err(unverified().into()));
        }
        assert!(world.disk.tables == rows && world.feeds.is_empty());
    });
}

#[test]
fn forgeries_are_told_from_real_deliveries_as_they_arrive() {
    let world = &mut World::new(Mode::Warm);
    install(world, "a");
    let seems_forged = |world: &mut World, space: &str| {
        [SECRET, "b3RoZXI="].map(|secret| {
            let (Request::Hook(delivery), mut verdict) = (signed(secret, "id", world.now.wall), false) else {
                panic!()
            };
            world.drive(|shard, context| verdict = shard.seems_forged(context, &name(space), &delivery));
            verdict
        })
    };
    assert_eq!([seems_forged(world, "a"), seems_forged(world, "b")], [[false, true], [true, true]]);
    world.ok("a", Request::SetSecret { name: name("key"), value: Some(Secret("b3RoZXI=".into())) });
    world.pass(1_000);
    assert_eq!(seems_forged(world, "a"), [true, false]);
}

#[test]
fn copies_of_a_real_delivery_stand_in_the_line_of_forgeries() {
    let world = &mut World::new(Mode::Warm);
    install(world, "a");
    world.jump(DAY);
    let now = world.now.wall;
    let pass_as_real = |world: &mut World, id: &str, at| {
        let (Request::Hook(delivery), mut real) = (signed(SECRET, id, at), 0) else { panic!() };
        world.drive(|shard, context| {
            real = (0..100).filter(|_| !shard.seems_forged(context, &name("a"), &delivery)).count()
        });
        world.pass(1_000);
        real
    };
    assert_eq!([0; 2].map(|_| pass_as_real(world, "id", now)), [1, 1]);
    world.ok("a", signed(SECRET, "id", now));
    assert_eq!([pass_as_real(world, "id", now), pass_as_real(world, "old", now - HOUR)], [0, 0]);
    assert_eq!(pass_as_real(world, "new", now), 1);
}

#[test]
fn a_time_that_may_be_right_is_not_refused_for_good() {
    let world = &mut World::new(Mode::Warm);
    install(world, "a");
    world.jump(DAY);
    let now = world.now.wall;
    for (at, is_taken) in
        [(now - 300_001, false), (now - 299_000, true), (now + 300_000, true), (now + 301_000, false)]
    {
        assert_eq!(world.call("a", signed(SECRET, "id", at)).is_ok(), is_taken);
    }
    world.now.doubt = Doubt { later: HOUR, ..Doubt::NONE };
    assert_eq!(code_of(world.call("a", signed(SECRET, "id", now + HOUR))), ErrorCode::Unavailable);
    assert_eq!(code_of(world.call("a", signed(SECRET, "id", now - HOUR))), ErrorCode::Unauthorized);
    let unproven = Doubt { proven: tidewell_model::Proven::Neither, ..Doubt::NONE };
    for unsure in [(unproven, (0, 0)), (Doubt::NONE, (HOUR, 0))] {
        (world.now.doubt, world.now.rivals) = unsure;
        assert_eq!(code_of(world.call("a", signed(SECRET, "id", now - HOUR))), ErrorCode::Unavailable);
    }
}

#[test]
fn a_time_that_no_clock_supports_is_refused_although_one_has_differed() {
    let world = &mut World::new(Mode::Warm);
    install(world, "a");
    world.jump(DAY);
    let now = world.now.wall;
    for rivals in [(0, 0), (40_000, 40_000)] {
        world.now.rivals = rivals;
        for at in [now - 400_000, now + 400_000] {
            assert_eq!(code_of(world.call("a", signed(SECRET, "id", at))), ErrorCode::Unauthorized);
        }
    }
}

#[test]
fn a_signature_that_is_stale_by_another_clock_waits_for_the_doubt_to_end() {
    let world = &mut World::new(Mode::Warm);
    install(world, "a");
    let delivery = signed(SECRET, "id", world.now.wall);
    world.now.doubt = Doubt { later: 2 * HOUR, ..Doubt::NONE };
    assert_eq!(code_of(world.call("a", delivery.clone())), ErrorCode::Unavailable);
    world.now.doubt.later = 60_000;
    world.ok("a", delivery);
}

#[test]
fn a_key_lasts_seven_days_through_leaders_and_splits_and_is_then_swept() {
    in_every_mode(|world| {
        install(world, "a");
        let first = deliver(world, "a", "first");
        wait(world, 3 * DAY);
        world.route.range.first = name("a").space_hash();
        world.change_leader();
        let second = deliver(world, "a", "second");
        world.now.wall += 30 * DAY;
        // The leader's clock may have been an eighth fast.
        wait(world, 4 * DAY + 21 * HOUR);
        assert_eq!(deliver(world, "a", "first"), first);
        world.change_leader();
        wait(world, 3 * HOUR);
        assert_eq!((key_rows(world), deliver(world, "a", "second")), ([1, 1], second));
        let again = deliver(world, "a", "first");
        wait(world, 7 * DAY + 21 * HOUR);
        assert!(again != first && deliver(world, "a", "first") == again);
        wait(world, 3 * HOUR);
        assert_eq!(key_rows(world), [0, 0]);
    });
}

#[test]
fn a_sweep_takes_many_keys_in_steps() {
    let world = &mut World::new(Mode::Warm);
    install(world, "a");
    (0..2_100).for_each(|id| _ = deliver(world, "a", &id.to_string()));
    world.jump(8 * DAY);
    world.pass(10);
    assert_eq!(key_rows(world), [100, 100]);
    world.pass(10);
    assert_eq!(key_rows(world), [0, 0]);
}

#[test]
fn each_kind_of_restore_keeps_the_keys_for_seven_days_of_its_own_clock() {
    let old = &mut World::new(Mode::Warm);
    install(old, "a");
    let first = deliver(old, "a", "id");
    let rows = rows_of(old);
    let keys = PutBack::Rows(
        Contents::of(rows.clone()).unwrap().hook_keys.into_iter().map(|(_, row)| row).collect(),
    );
    let of_one_space = [PutBack::Close, keys, PutBack::Open].map(RestoreStep::PutBack);
    for steps in [&steps_for(rows)[..], &of_one_space] {
        let new = &mut World::new(Mode::Warm);
        new.jump(100 * DAY);
        for step in steps.iter().flat_map(|step| [step, step]) {
            new.ok("a", Request::Restore(7, step.clone()));
            new.pass(10);
        }
        install(new, "a");
        wait(new, 7 * DAY + 21 * HOUR);
        assert_eq!((key_rows(new), deliver(new, "a", "id")), ([1, 1], first.clone()));
        wait(new, 3 * HOUR);
        assert_eq!(key_rows(new), [0, 0]);
    }
}

#[test]
fn a_restore_of_one_space_forgets_the_keys_of_all_but_pending_webhooks() {
    in_every_mode(|world| {
        install(world, "a");
        let ids = Vec::from_iter((0..2_100).map(|number| deliver(world, "a", &number.to_string())));
        ids[1..].iter().for_each(|_| _ = world.handle_next("a", Ok(json("1")), vec![]));
        let mut take = |step| world.ok("a", Request::Restore(7, RestoreStep::PutBack(step)));
        take(PutBack::Close);
        let removal = PutBack::KeepOnly { programs: [name("p")].into(), secrets: [name("key")].into() };
        while take(removal.clone()) != Response::Restored(None) {}
        take(PutBack::Open);
        assert_eq!((key_rows(world), &deliver(world, "a", "2099")), ([1, 1], &ids[2_099]));
        assert_ne!(deliver(world, "a", "0"), ids[0]);
    });
}

#[test]
fn a_late_copy_of_a_restores_step_forgets_no_key_that_was_put_back() {
    in_every_mode(|world| {
        install(world, "a");
        let first = deliver(world, "a", "id");
        world.handle_next("a", Ok(json("1")), vec![]);
        let saved = Contents::of(rows_of(world)).unwrap().hook_keys;
        let keys = PutBack::Rows(saved.into_iter().map(|(_, row)| row).collect());
        let removal = PutBack::KeepOnly { programs: [name("p")].into(), secrets: [name("key")].into() };
        for step in [PutBack::Close, removal.clone(), keys, removal, PutBack::Open] {
            world.ok("a", Request::Restore(7, RestoreStep::PutBack(step)));
        }
        assert_eq!(deliver(world, "a", "id"), first);
    });
}

#[test]
fn a_repeat_whose_key_is_malformed_does_not_run() {
    let world = &mut World::new(Mode::Warm);
    install(world, "a");
    deliver(world, "a", "id");
    spoil(world, Table::History, "a", 'h');
    assert_eq!(code_of(world.call("a", signed(SECRET, "id", world.now.wall))), ErrorCode::LoadFailed);
}

#[test]
fn a_genuine_webhook_begins_a_space_with_its_release_and_a_forged_one_does_not() {
    let (world, mut settings) = (&mut World::new(Mode::Warm), Default::default());
    let mut code = Arc::unwrap_or_clone(code("hooks", &[], &[]));
    code.manifest.hooks = vec![Hook { stream: name("add"), scheme: Scheme::Standard, secret: name("key") }];
    crate::layers::release_to_all(world, &mut settings, &code);
    let encrypted =
        world.ok("any", Request::Releases(Box::new(ReleaseRequest::Encrypt(Secret(SECRET.into())))));
    let secret = expect!(ReleaseAnswer::Encrypted, *expect!(Response::Releases, encrypted));
    lineage::change(&mut settings, SEVENTH, "", |rollout, _| _ = rollout.secrets.insert(name("key"), secret));
    crate::layers::publish(world, &mut settings);
    assert_eq!(world.call("a", signed("b3RoZXI=", "id", world.now.wall)), Err(unverified().into()));
    assert_eq!(world.status("a").seq, 0);
    deliver(world, "a", "id");
    assert_eq!(world.pending("a").len(), 1);
}
