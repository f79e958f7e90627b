//! A new leader of more spaces than it reads at once.

use tidewell_model::backup::CutStep;
use tidewell_model::caller::{Call, Caller};
use tidewell_model::event::EventId;
use tidewell_model::request::{Refusal, Request, Response};
use tidewell_model::roster::Filter;
use tidewell_model::routing::Route;
use tidewell_model::storage::HashRange;
use tidewell_model::{Message, NodeId, SpaceHash};

use crate::expect;
use crate::shorthand::*;
use crate::world::*;

const SPACES: usize = 2_000;

/// The names come in the order in which a leader reads their headers.
fn crowded() -> (World, Vec<&'static str>) {
    let mut spaces = Vec::from_iter((0..SPACES).map(|n| &*format!("space-{n:04}").leak()));
    spaces.sort_by_key(|space| name(space).space_hash());
    let mut world = World::new(Mode::Warm);
    for space in &spaces {
        world.put(space, "doc", "1");
    }
    (world, spaces)
}

fn everything() -> Filter {
    let (prefix, after, only_failing, with_usage, by_attention) = Default::default();
    Filter { prefix, after, only_failing, with_usage, by_attention, limit: 2 * SPACES as u32 }
}

pub fn listed(world: &mut World) -> Result<usize, Refusal> {
    let (id, hash, filter) = (world.call_id(), SpaceHash::MAX, everything().into());
    world.drive(|shard, context| shard.handle(context, CLIENT, Message::Survey { id, hash, filter }));
    Ok(expect!(Response::Spaces, world.replies.remove(&id.number).unwrap()?).spaces.len())
}

#[test]
fn it_serves_before_it_has_read_every_header_and_lists_spaces_only_after() {
    let (mut world, spaces) = crowded();
    world.disk.unreadable = Some(spaces[SPACES / 2]);
    world.change_leader();
    for space in [spaces[0], spaces[SPACES - 1], "new-1", "new-2", "new-3"] {
        world.put(space, "doc", "2");
        world.pass(10);
    }
    assert_eq!(listed(&mut world), Err(Refusal::Unsure));
    assert!(world.read_errors > 0 && world.shard.stats().spaces_to_reencrypt > 0);

    world.disk.unreadable = None;
    world.pass(100);
    let stats = world.shard.stats();
    assert_eq!((stats.spaces as usize, stats.spaces_to_reencrypt), (SPACES + 3, 0));
    assert_eq!(listed(&mut world), Ok(SPACES + 3));
}

#[test]
fn its_reading_of_headers_gives_way_on_a_full_lane_but_ends() {
    let [roomy, full] = [3, 10].map(|busy_for| {
        let (mut world, took) = (crowded().0, std::time::Duration::from_millis(busy_for));
        let tick = |world: &mut World| {
            world.admission.time_round(took, took);
            world.pass(10);
            listed(world) == Ok(SPACES)
        };
        assert!((0..50).all(|_| tick(&mut world)));
        world.change_leader();
        (1..100).find(|_| tick(&mut world)).unwrap()
    });
    assert!(full >= 3 * roomy, "{full} ticks against {roomy}");
}

#[test]
fn a_list_or_a_backup_waits_for_the_headers_while_their_reading_gets_on() {
    for is_readable in [true, false] {
        for call in [Call::Survey(0, everything()), Call::Cut(0, CutStep::Survey)] {
            let (mut world, spaces) = crowded();
            world.disk.unreadable = (!is_readable).then_some(spaces[SPACES / 2]);
            world.change_leader();
            let (mut caller, replicas) = (Caller::new(7, 0), [NodeId(1)].into());
            caller.learn(&Route {
                shard: 1,
                range: HashRange::ALL,
                generation: 0,
                replicas,
                term: 1,
                leader: None,
            });
            caller.call(0, call, 4_000, ());
            for now in (0..20_000).step_by(100) {
                caller.tick(now);
                for (_, message) in std::mem::take(&mut caller.outgoing) {
                    let (Message::Survey { id, .. } | Message::Cut { id, .. }) = message else { panic!() };
                    world.drive(|shard, context| shard.handle(context, CLIENT, message));
                    caller.on_reply(now, id, world.replies.remove(&id.number).unwrap());
                }
                // Each slice stands for as many as a leader reads in 3 s.
                (now % 3_000 == 2_900).then(|| world.pass(10));
            }
            assert_eq!(caller.finished[0].1.is_ok(), is_readable);
        }
    }
}

#[test]
fn it_finds_the_timers_events_and_leases_of_spaces_that_nobody_asks_for() {
    let (mut world, spaces) = crowded();
    let [.., timed, busy, leased] = spaces[..] else { panic!() };
    [timed, busy, leased].into_iter().for_each(|space| world.install(space));
    world.emit(timed, vec![send_later("1", 100, None)]);
    world.release(timed);
    world.post(busy);
    world.emit(leased, vec![]);
    world.feeds.clear();
    world.change_leader();
    world.pass(200);
    let stats = world.shard.stats();
    assert_eq!((stats.pending_effects, stats.pending_events, stats.leases), (1, 1, 1));
    assert!(world.feeds.iter().any(|(_, it)| it.space == name(busy) && it.epoch.leadership == leadership(2)));
}

#[test]
fn a_deletion_shuts_clients_out_before_its_header_has_had_its_turn() {
    let (mut world, spaces) = crowded();
    let (space, seen) = (spaces[SPACES - 1], world.status(spaces[SPACES - 1]).seq);
    world.ok(space, Request::Delete { tenant: None, seen, key: None });
    let refusal = code_of(world.call(space, read(&["doc"])));
    world.change_leader();
    assert_eq!(code_of(world.call(space, read(&["doc"]))), refusal);
}

#[test]
fn a_key_lasts_for_the_retention_though_the_first_headers_are_old() {
    for splits in [false, true] {
        let (mut world, spaces) = crowded();
        let space = spaces[SPACES - 1];
        let posted =
            |world: &mut World| expect!(Response::Event, world.ok(space, post("1", Some("k"), 0))).id;
        world.jump(10 * RETENTION);
        world.pass(1_000);
        world.install(space);
        let id = posted(&mut world);
        world.handle_next(space, Ok(json("7")), vec![]);
        if splits {
            let at = name(spaces[SPACES / 4]).space_hash();
            world.drive(|shard, context| shard.save_age(context, at));
            world.route.range.first = at;
        }
        world.change_leader();
        assert!(
            matches!(listed(&mut world), Err(Refusal::Error(it)) if it.message.contains("still reading"))
        );
        world.pass(RETENTION - 100);
        assert_eq!(posted(&mut world), id);
        world.pass(RETENTION / 2);
        assert_ne!(posted(&mut world), id);
    }
}

fn keyed_post(world: &mut World, space: &str) -> EventId {
    expect!(Response::Event, world.ok(space, post("1", Some("k"), 0))).id
}

/// The split that succeeds writes no row, as when its leader has fewer lanes, or a stalled one.
#[test]
fn a_key_lasts_for_the_retention_though_an_aborted_split_has_left_a_later_age() {
    let (mut world, spaces) = crowded();
    let (space, at) = (spaces[SPACES - 1], name(spaces[SPACES / 4]).space_hash());
    world.jump(10 * RETENTION);
    world.pass(1_000);
    world.drive(|shard, context| shard.save_age(context, at));
    world.change_leader();
    world.install(space);
    let id = keyed_post(&mut world, space);
    world.handle_next(space, Ok(json("7")), vec![]);
    world.route.range.first = at;
    world.change_leader();
    world.pass(RETENTION - 100);
    assert_eq!(keyed_post(&mut world, space), id);
}

/// The second split leaves so few spaces that a new leader reads all their headers at once.
#[test]
fn a_key_lasts_for_the_retention_though_an_aborted_split_has_left_an_earlier_age() {
    let (mut world, spaces) = crowded();
    let (space, neighbour) = (spaces[SPACES / 4], spaces[SPACES / 4 + 1]);
    let at = name(space).space_hash();
    world.drive(|shard, context| shard.save_age(context, at));
    world.jump(10 * RETENTION);
    world.pass(1_000);
    world.install(neighbour);
    world.route.range.first = at;
    world.change_leader();
    world.install(space);
    let id = keyed_post(&mut world, space);
    world.handle_next(space, Ok(json("7")), vec![]);
    world.route.range.last = name(neighbour).space_hash();
    world.change_leader();
    world.pass(RETENTION - 100);
    assert_eq!(keyed_post(&mut world, space), id);
}
