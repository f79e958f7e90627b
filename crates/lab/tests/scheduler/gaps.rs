//! Followed values that are computed only after other writes have gone on without them.

use tidewell_executor::Config;
use tidewell_model::request::{LoadFault, Request};
use tidewell_model::wave::{ALL_STALE, DerivedUpdate, Wave};
use tidewell_model::{Json, Message};

use crate::followers::{NOTHING, following, listed, slow_down_waves, told};
use crate::imports::{Heard, LISTED, SILENT, TOLD, heard_once_mended, import, write};
use crate::language::{Op, get, increment, list};
use crate::world::{Setup, World};

pub fn with_small_waves(derived_bytes: usize) -> World {
    World::new(Setup { executor: Config { derived_bytes, ..Config::new(0, 0) }, ..Setup::default() })
}

/// Leaves `@p/v` stuck behind an import, and then writes a document.
pub fn open_a_gap(world: &mut World, doc: &str) {
    world.settle();
    world.fault("broken", LoadFault::Fail);
    world.evict();
    import(world, "imported", 100).unwrap();
    write(world, doc, false);
    world.run_for(100);
}

/// `@p/v` reads twenty values, which fill several small waves.
fn deploy_above_many(world: &mut World, reads: Vec<Op>) {
    let names = Vec::from_iter((0..20).map(|n| format!("inner{n}")));
    let mut values = Vec::from_iter(names.iter().map(|name| (name.as_str(), reads.clone())));
    values.push(("v", names.iter().map(|name| get(&format!("@p/{name}"))).collect()));
    world.deploy_following("p", &["@p/v"], values);
}

fn gap_above_many(derived_bytes: usize, doc: &str) -> World {
    let mut world = with_small_waves(derived_bytes);
    deploy_above_many(&mut world, ["broken", "imported", "written"].map(get).to_vec());
    open_a_gap(&mut world, doc);
    world.clear_faults();
    world
}

/// Has a handler read the value, and returns while the first wave with any value is on its way.
fn compute_until_a_wave_is_cut(world: &mut World) {
    slow_down_waves(world, 20);
    let has_value = |wave: &Wave| wave.derived.iter().any(|update| update.written().is_some());
    let waves = world.record(
        move |message| matches!(message, Message::Call { request: Request::Wave(wave), .. } if has_value(wave)),
    );
    world.post("p", vec![get("@p/v")]);
    world.run_until("a value is in a wave", |_| !waves.borrow().is_empty());
}

pub const WRITES: [&str; 2] = ["other", "written"];

#[test]
fn a_gap_is_listed_though_what_the_value_reads_fills_many_waves() {
    for derived_bytes in [100, 400, 1_600] {
        for doc in WRITES {
            for moves in [false, true] {
                let mut world = gap_above_many(derived_bytes, doc);
                if moves {
                    world.evict();
                }
                world.value("@p/v");
                assert_eq!(heard_once_mended(world), LISTED, "{derived_bytes} {doc} {moves}");
            }
        }
    }
}

#[test]
fn a_gap_is_listed_once_if_a_second_import_comes_just_before_its_wave() {
    for derived_bytes in [100, 400, 1_600, 4 << 20] {
        for doc in WRITES {
            let mut world = gap_above_many(derived_bytes, doc);
            compute_until_a_wave_is_cut(&mut world);
            import(&mut world, "imported", 200).unwrap();
            world.value("@p/v");
            assert_eq!(heard_once_mended(world), LISTED, "{derived_bytes} {doc}");
        }
    }
}

#[test]
fn a_value_with_a_gap_is_told_again_while_writes_to_its_inputs_keep_filling_the_waves() {
    for by_handler in [false, true] {
        let mut world = gap_above_many(400, "other");
        compute_until_a_wave_is_cut(&mut world);
        for count in 1..=300 {
            if by_handler {
                world.post("p", [increment("written"), vec![get("@p/v")]].concat());
            } else {
                world.put("written", count);
                world.post("p", vec![get("@p/v")]);
            }
            world.run_for(10);
        }
        assert_ne!(told(&world), NOTHING, "{by_handler}");
        world.finish();
    }
}

#[test]
fn a_gap_is_listed_in_a_wave_without_room_for_the_marks_of_others() {
    for doc in WRITES {
        let mut world = with_small_waves(400);
        let names = Vec::from_iter((0..70).map(|n| format!("v{n}")));
        world.deploy("crowd", names.iter().map(|name| (name.as_str(), vec![get("shared")])).collect());
        let sum = ["broken", "imported", "written"].map(get).to_vec();
        world.deploy_following("p", &["@p/v"], vec![("v", sum)]);
        open_a_gap(&mut world, doc);
        slow_down_waves(&mut world, 100);
        let lacks_marks = |wave: &Wave| {
            let mut values = wave.derived.iter().filter_map(DerivedUpdate::written);
            wave.stale_count == ALL_STALE && values.any(|(id, ..)| id.as_str() == "@p/v")
        };
        let waves = world.record(
            move |message| matches!(message, Message::Call { request: Request::Wave(wave), .. } if lacks_marks(wave)),
        );
        world.run("p", Vec::new());
        world.post("p", Vec::new());
        world.run_for(20);
        world.clear_faults();
        world.post("p", vec![get("@p/v")]);
        world.run_for(20);
        world.put("shared", 1);
        assert_eq!(heard_once_mended(world), LISTED, "{doc}");
        assert!(!waves.borrow().is_empty());
    }
}

#[test]
fn a_write_that_overtakes_the_wave_which_ends_a_gap_is_told_by_itself() {
    let mut world = following(["broken", "imported", "written"].map(get).to_vec());
    open_a_gap(&mut world, "other");
    world.clear_faults();
    compute_until_a_wave_is_cut(&mut world);
    write(&mut world, "written", false);
    world.settle();
    assert_eq!(listed(&mut world), [(Some(0), Some(100))]);
    assert_eq!(told(&world), [(Some(100), Some(101))]);
    world.finish();
}

#[test]
fn a_value_that_has_had_a_gap_fires_for_a_later_write() {
    for by_handler in [false, true] {
        let mut world = following(["broken", "imported", "written"].map(get).to_vec());
        open_a_gap(&mut world, "other");
        world.clear_faults();
        world.settle();
        write(&mut world, "written", by_handler);
        world.settle();
        assert_eq!(told(&world), [(Some(100), Some(101))]);
        world.finish();
    }
}

#[test]
fn a_first_value_is_told_apart_from_very_many_writes_though_what_it_reads_fills_many_waves() {
    for (doc, heard) in [("other", SILENT), ("written", TOLD)] {
        let mut world = with_small_waves(400);
        world.fault("slow", LoadFault::Delay(2_000));
        deploy_above_many(&mut world, ["slow", "written"].map(get).to_vec());
        let others = (0..17_000).map(|n| format!("many/{n}"));
        world.put_all(others.chain([doc.into()]).map(|doc| (doc, Json::of(&1))));
        world.value("@p/v");
        assert_eq!(heard_once_mended(world), heard, "{doc}");
    }
}

/// How often `@p/v` fires if a program with one value is deployed before it can be computed. It lists `@list/`.
fn told_after_deploys(waiting: impl Fn(Vec<Op>) -> World) -> [Heard; 4] {
    ["lis", "lists", "other", "list"].map(|program| {
        let mut world = waiting(vec![list("@list/")]);
        let call = world.deploy_following(program, &[], vec![("a", vec![Op::Add(1)])]);
        world.answer(call).unwrap();
        heard_once_mended(world)
    })
}

#[test]
fn a_value_with_a_gap_that_lists_derived_values_fires_for_no_deploy() {
    let told = told_after_deploys(|listing| {
        let mut world = following([vec![get("broken"), get("imported")], listing].concat());
        open_a_gap(&mut world, "other");
        world
    });
    assert_eq!(told, [LISTED; 4]);
}

#[test]
fn a_first_value_that_lists_derived_values_fires_for_no_unrelated_deploy() {
    // After many writes it is the store that tells.
    let told = [1, 17_000].map(|writes| {
        told_after_deploys(|listing| {
            let mut world = World::default();
            world.fault("slow", LoadFault::Delay(2_000));
            world.deploy_following("p", &["@p/"], vec![("v", [vec![get("slow")], listing].concat())]);
            world.put_all((0..writes).map(|n| (format!("many/{n}"), Json::of(&1))));
            world
        })
    });
    assert_eq!(told, [[SILENT, SILENT, SILENT, TOLD]; 2]);
}

/// The value reads the document that `imported` names. While it cannot be computed, an import has it read `late/{named}`,
/// a client writes that, and a second import has it read another.
fn listed_of_a_write_between_imports(named: u64) -> Vec<(Option<u64>, Option<u64>)> {
    let mut world = following(vec![get("imported"), Op::Follow("late/"), get("broken"), get("more")]);
    world.fault("broken", LoadFault::Fail);
    world.evict();
    import(&mut world, "imported", named).unwrap();
    import(&mut world, "more", 10).unwrap();
    write(&mut world, &format!("late/{named}"), false);
    import(&mut world, "imported", 100).unwrap();
    world.run_for(100);
    world.clear_faults();
    world.settle();
    assert_eq!(told(&world), NOTHING);
    listed(&mut world)
}

#[test]
fn a_second_import_does_not_hide_a_write_to_what_a_stuck_value_last_read() {
    assert_eq!(listed_of_a_write_between_imports(0), [(Some(0), Some(110))]);
}

#[test]
fn a_write_to_what_a_stuck_value_reads_only_between_two_imports_is_not_hidden() {
    assert_eq!(listed_of_a_write_between_imports(7), [(Some(0), Some(110))]);
}
