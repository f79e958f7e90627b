//! From version 6, a send reaches only the tenant that it names, whatever the clocks say.

use tidewell_model::era::Era;
use tidewell_model::outbox::Effect;
use tidewell_model::request::Request;
use tidewell_model::storage::Table;
use tidewell_model::version::SIXTH;
use tidewell_model::{EventErrorCode, Tenant};

use crate::farewells::{carry_all, install};
use crate::keys::delete;
use crate::shorthand::*;
use crate::timers::HOUR;
use crate::world::*;

fn with_two_spaces(version: u8, scenario: impl Fn(&mut World)) {
    in_every_mode(|world| {
        world.drive(|shard, context| shard.raise_version(context, version));
        ["a", "b"].into_iter().for_each(|space| install(world, space));
        scenario(world);
    });
}

pub fn for_tenant(tenant: Tenant, mut effect: Effect) -> Effect {
    let Effect::Send { letter, .. } = &mut effect else { panic!("it is no send") };
    letter.tenant = Some(tenant);
    effect
}

/// Nothing is delivered meanwhile, and it takes no seconds.
fn pass_name_on(world: &mut World) -> Tenant {
    assert!((0..10).any(|_| (world.pass(50), delete(world, "b", "key")).1));
    install(world, "b");
    world.status("b").tenant
}

#[track_caller]
fn assert_arrived(world: &mut World, payloads: &[&str], bounced: usize) {
    world.change_leader();
    world.pass(30_000);
    carry_all(world);
    let pending = Vec::from_iter(world.pending("b").into_iter().map(|it| it.payload));
    assert_eq!(pending, Vec::from_iter(payloads.iter().map(|it| json(it))));
    let codes = Vec::from_iter(world.failures("a").into_iter().map(|it| it.error.code));
    assert_eq!(codes, vec![EventErrorCode::Undeliverable; bounced]);
}

#[test]
fn first_sends_from_a_fast_clock_and_their_retries_never_reach_the_next_tenant() {
    with_two_spaces(SIXTH, |world| {
        world.now.wall += HOUR;
        world.emit("a", vec![for_tenant(0, send("b", letter("p", "1")))]);
        world.now.wall -= HOUR;
        world.emit("a", vec![for_tenant(0, send_later("2", 30_000, None))]);
        let next = pass_name_on(world);
        assert_eq!(world.keys(Table::Queues, "b", 'o'), [], "a deletion tells nobody");
        world.pass(HOUR);
        assert_arrived(world, &[], 2);
        for failure in world.failures("a") {
            assert!(failure.error.message.contains(&format!("\"b@{next}/p/add\"")), "{failure:?}");
            world.ok("a", Request::RetryFailure(failure.id));
        }
        assert_arrived(world, &[], 2);
    });
}

#[test]
fn a_timer_whose_event_waited_through_a_deletion_reaches_the_tenant_that_it_names() {
    with_two_spaces(SIXTH, |world| {
        world.post("a");
        let next = pass_name_on(world);
        crate::timers::run_next(world, vec![for_tenant(next, send_later("1", 100, None))]);
        assert_arrived(world, &["1"], 0);
    });
}

#[test]
fn a_retry_keeps_its_tenant() {
    with_two_spaces(SIXTH, |world| {
        let next = pass_name_on(world);
        world.ok("b", Request::RemoveProgram(name("p")));
        world.emit("a", vec![for_tenant(next, send("b", letter("p", "1")))]);
        assert_arrived(world, &[], 1);
        install(world, "b");
        let failure = world.failures("a").remove(0);
        world.ok("a", Request::RetryFailure(failure.id));
        assert_arrived(world, &["1"], 0);
    });
}

#[test]
fn a_send_of_version_5_keeps_the_tenant_that_its_target_had_at_finalizing() {
    for is_deleted_again in [false, true] {
        with_two_spaces(5, |world| {
            while !delete(world, "b", "first") {
                carry_all(world);
            }
            install(world, "b");
            world.emit("a", vec![send_later("1", 20_000, None)]);
            world.now.wall += HOUR;
            world.emit("a", vec![send("b", letter("p", "2"))]);
            world.now.wall -= HOUR;
            world.drive(|shard, context| shard.raise_version(context, SIXTH));
            is_deleted_again.then(|| pass_name_on(world));
            world.pass(2 * HOUR);
            let (arrived, bounced) = if is_deleted_again { (&[][..], 2) } else { (&["2", "1"][..], 0) };
            assert_arrived(world, arrived, bounced);
        });
    }
}

#[test]
fn no_send_for_a_shard_that_was_given_up_reaches_its_next_tenants() {
    with_two_spaces(SIXTH, |world| {
        world.now.wall += HOUR;
        world.emit("a", vec![send("b", letter("p", "1")), for_tenant(0, send("b", letter("p", "2")))]);
        world.now.wall -= HOUR;
        // The sender stands for a space of another shard.
        let (sender, rows) = (name("a").space_hash().to_be_bytes(), std::mem::take(&mut world.disk.tables.0));
        let era = Era::default().after_giving_up().unwrap();
        world.route.generation = era.start();
        world.change_leader();
        world.drive(|shard, context| shard.raise_version(context, SIXTH));
        world.disk.tables.0.extend(rows.into_iter().filter(|((_, key), _)| key.starts_with(&sender)));
        world.change_leader();
        install(world, "b");
        world.emit("a", vec![for_tenant(era.first_tenant(), send("b", letter("p", "3")))]);
        assert_arrived(world, &["3"], 2);
    });
}
