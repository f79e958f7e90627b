//! No wave outgrows a message or a log entry, however many derived values it concerns.

use tidewell_executor::Config;
use tidewell_model::Message;
use tidewell_model::feed::FeedItem;
use tidewell_model::request::{LoadFault, Request, Selection};
use tidewell_model::wave::{ALL_STALE, Verdict};

use crate::language::{Op, get, id, increment, name};
use crate::user::SPACE;
use crate::world::{Setup, World};

fn with_room_for(derived_bytes: usize) -> World {
    World::new(Setup { executor: Config { derived_bytes, ..Config::new(0, 0) }, ..Setup::default() })
}

fn deploy_many(world: &mut World, count: usize, ops: &[Op]) {
    let names = Vec::from_iter((0..count).map(|n| format!("v{n}")));
    world.deploy("p", names.iter().map(|name| (name.as_str(), ops.to_vec())).collect());
}

#[test]
fn new_values_and_removals_come_a_part_at_a_time() {
    let mut world = with_room_for(1_000);
    deploy_many(&mut world, 2_000, &[Op::Add(1)]);
    world.settle();
    world.request(SPACE, Request::RemoveProgram(name("p")));
    world.settle();
    let most = world.history.waves.values().map(|wave| wave.derived.len()).max();
    assert!(most < Some(400), "{most:?}");
    world.finish();
}

#[test]
fn a_wave_with_more_derived_values_than_a_log_entry_takes_comes_again_with_fewer() {
    let mut world = with_room_for(100 << 20);
    let names = Vec::from_iter((0..48).map(|n| format!("v{n}")));
    let ops = vec![get("n"), Op::IfEven(vec![Op::Pad(1_000_000)])];
    world.put("n", 1);
    deploy_many(&mut world, names.len(), &ops);
    world.settle();
    let refusals = world.record(|message| {
        let is_refusal =
            |item: &_| matches!(item, FeedItem::Wave(it) if it.verdict == Verdict::TooMuchDerived);
        matches!(message, Message::Feed(feed) if feed.items.iter().any(is_refusal))
    });
    let reads = names.iter().map(|name| get(&format!("@p/{name}")));
    let event = world.post("p", increment("n").into_iter().chain(reads).collect());
    world.run_until("the run is committed", |world| world.is_done(&event) || refusals.borrow().len() > 3);
    assert_eq!(refusals.borrow().len(), 1);
    assert_eq!(world.result(&event), 2 + 2 * 48);
    world.finish();
}

#[test]
fn a_mark_counts_with_the_inputs_that_the_store_writes_again() {
    let mut world = with_room_for(20_000);
    let docs = (0..100).map(|n| id(&format!("{n:0100}"))).collect();
    deploy_many(&mut world, 50, &[get("shared"), get("slow"), Op::Many(docs)]);
    world.settle();
    world.fault("slow", LoadFault::Delay(500));
    world.evict();
    world.most_written = 0;
    world.run("p", increment("shared"));
    world.settle();
    assert!(world.most_written < 100_000, "{}", world.most_written);
    world.finish();
}

#[test]
fn a_holder_recomputes_all_values_if_the_last_one_left_some_unmarked() {
    let mut world = with_room_for(100);
    deploy_many(&mut world, 90, &[get("shared"), get("slow")]);
    world.settle();
    world.fault("slow", LoadFault::Delay(500));
    world.evict();
    world.run("p", increment("shared"));
    world.evict();
    assert!(
        world.history.waves.values().any(|wave| wave.stale_count == ALL_STALE && !wave.writes.is_empty())
    );
    (0..90).for_each(|n| assert_eq!(world.value(&format!("@p/v{n}")), 1));
    world.finish();
}

#[test]
fn the_values_that_a_read_waits_for_and_their_triggers_take_several_waves() {
    let mut world = World::new(Setup { steps_per_ms: 1_000, ..Setup::default() });
    deploy_many(&mut world, 31, &[get("edition"), Op::Pad(1_040_000)]);
    world.deploy("q", vec![("v", vec![get("edition"), Op::Pad(1_040_000)])]);
    (0..16).for_each(|n| _ = world.deploy_following(&format!("ear{n}"), &["@q/"], Vec::new()));
    world.settle();
    world.put("edition", 1);
    let ids = (0..31).map(|n| id(&format!("@p/v{n}"))).chain([id("@q/v")]).collect();
    world.try_read(SPACE, Selection::Ids(ids)).unwrap();
    assert!(world.most_written < (41 << 20), "{}", world.most_written);
    world.finish();
}
