//! Followed values that only a run which never committed has left stale.

use tidewell_model::index::Ask;
use tidewell_model::request::LoadFault;
use tidewell_model::{EventErrorCode, Json};

use crate::followers::{slow_down_waves, told};
use crate::imports::{Heard, LISTED, heard_once_mended, import, write};
use crate::language::{Op, get, id, increment, list, name, padded};
use crate::user::SPACE;
use crate::world::{Setup, World};

/// `@p/v` reads `notes/1` in one of four ways. It cannot be computed again until the faults are cleared.
fn beside_a_failed_load(way: usize) -> World {
    let mut world = World::default();
    let totals = Op::Index(name("all"), Default::default(), Ask::Totals);
    let note = [get("notes/1"), get("notes/1"), list("notes/"), totals][way].clone();
    let sum = vec![get("broken"), note, get("imported"), get("written")];
    let v = if way == 1 { vec![get("@p/inner")] } else { sum.clone() };
    let derived = vec![("inner", sum), ("v", v), ("w", vec![get("x"), get("slow"), Op::Times(0)])];
    world.deploy_all("p", &["run"], &[("all", "notes/")], &["@p/v", "@p/w"], derived);
    world.settle();
    world.fault("broken", LoadFault::Fail);
    world.evict();
    world
}

#[test]
fn an_import_fires_nothing_after_a_run_that_had_to_wait_for_it() {
    for way in 0..4 {
        let mut world = beside_a_failed_load(way);
        world.fault("slow", LoadFault::Delay(700));
        world.put("x", 1);
        world.run_for(50);
        let writes = ["broken", "imported"].map(|doc| (id(doc), Some(Json::of(&100))));
        let call = world.commit_as(SPACE, writes.to_vec(), true);
        world.run_for(200);
        world.run("p", increment("notes/1"));
        world.answer(call).unwrap();
        world.clear_faults();
        world.settle();
        assert!(told(&world).iter().all(|(before, _)| *before >= Some(200)), "{way}: {:?}", told(&world));
        assert_eq!(told(&world).len(), 1, "{way}");
        world.finish();
    }
}

/// A run takes these steps, loses to a client's commit, and does nothing when it runs again.
pub fn lose_a_race(world: &mut World, steps: Vec<Op>, commit: &[&str]) {
    world.run("p", vec![Op::Delete(id("guard"))]);
    world.run_for(100);
    slow_down_waves(world, 50);
    let event = world.post("p", vec![get("guard"), Op::IfEven(steps)]);
    world.run_for(20);
    world.commit(SPACE, commit.iter().map(|doc| (id(doc), Some(Json::of(&1)))).collect());
    world.result(&event);
    slow_down_waves(world, 0);
}

#[test]
fn after_a_lost_race_an_import_leaves_a_gap_in_a_stuck_value() {
    for way in 0..4 {
        for doc in ["other", "written"] {
            for (when, moves) in (0..5).flat_map(|when| [(when, false), (when, true)]) {
                let mut world = beside_a_failed_load(way);
                if when == 0 {
                    write(&mut world, doc, false);
                }
                lose_a_race(
                    &mut world,
                    increment("notes/1"),
                    &["guard", doc][..if when == 1 { 2 } else { 1 }],
                );
                assert!(world.read("notes/1").is_none(), "the run was withdrawn");
                if moves {
                    world.evict();
                }
                if when == 2 || when == 3 {
                    write(&mut world, doc, when == 3);
                }
                import(&mut world, "imported", 100).unwrap();
                if when == 4 {
                    write(&mut world, doc, false);
                }
                assert_eq!(heard_once_mended(world), LISTED, "{way} {doc} {when} {moves}");
            }
        }
    }
}

#[test]
fn a_run_that_a_full_space_rejects_leaves_a_stuck_value_nothing_to_tell() {
    let mut world = World::new(Setup { space_bytes: 100_000, ..Setup::default() });
    world.deploy_following("p", &["@p/v"], vec![("v", ["broken", "note", "imported"].map(get).to_vec())]);
    world.settle();
    world.fault("broken", LoadFault::Fail);
    world.evict();
    world.run("p", Vec::new());
    slow_down_waves(&mut world, 300);
    let event = world.post("p", increment("note"));
    world.put_all([("ballast".into(), padded(1, 200_000))].into_iter());
    world.run_for(100);
    world.change_leader();
    slow_down_waves(&mut world, 0);
    assert_eq!(world.error(&event), EventErrorCode::LimitExceeded);
    let call = world.commit(SPACE, vec![(id("ballast"), None)]);
    world.answer(call).unwrap();
    world.run_for(5_000);
    import(&mut world, "imported", 100).unwrap();
    assert_eq!(heard_once_mended(world).0, 0);
}

#[test]
fn what_a_value_read_over_a_withdrawn_write_hides_no_later_write() {
    let mut world = World::default();
    let v = vec![get("switch"), Op::IfEven(vec![get("broken"), get("written")]), get("imported")];
    world.deploy_following("p", &["@p/v"], vec![("v", v)]);
    // So the value is 1 on either side of the switch.
    world.put("broken", 1);
    world.settle();
    let earlier = told(&world).len();
    world.fault("broken", LoadFault::Fail);
    world.evict();
    lose_a_race(&mut world, increment("switch"), &["guard"]);
    world.run_for(300);
    write(&mut world, "written", false);
    import(&mut world, "switch", 101).unwrap();
    assert_eq!(heard_once_mended(world), (earlier, 1));
}

/// What is heard of `@p/v` and an import after a lost race, if a trigger follows it from before that or only after it.
fn told_of_an_import(mut world: World, follows_late: bool) -> Heard {
    let inner = ["broken", "note", "imported"].map(get).to_vec();
    world.deploy("p", vec![("inner", inner), ("v", vec![get("@p/inner")])]);
    world.settle();
    world.deploy_following("ear", &["@p/v"][..usize::from(!follows_late)], Vec::new());
    world.settle();
    world.fault("broken", LoadFault::Fail);
    world.evict();
    lose_a_race(&mut world, increment("note"), &["guard"]);
    world.run_for(300);
    if follows_late {
        world.deploy_following("ear", &["@p/v"], Vec::new());
    }
    import(&mut world, "imported", 100).unwrap();
    heard_once_mended(world)
}

#[test]
fn a_withdrawn_run_makes_no_import_fire_a_value_that_is_followed_only_later() {
    for follows_late in [false, true] {
        assert_eq!(told_of_an_import(World::default(), follows_late), LISTED);
    }
}

#[test]
fn a_lost_race_makes_the_store_read_a_shared_values_inputs_once() {
    const COUNT: usize = 200;
    for order in [["@q/rate", "@q/total"], ["@q/total", "@q/rate"]] {
        let (mut world, names) = (World::default(), Vec::from_iter((0..COUNT).map(|n| format!("v{n}"))));
        let prices = (0..COUNT).map(|n| get(&format!("price/{n}"))).collect();
        world.deploy("q", vec![("rate", vec![get("rate"), get("slow")]), ("total", prices)]);
        let values = names.iter().map(|name| (name.as_str(), order.map(get).to_vec()));
        world.deploy_all("p", &["run"], &[], &["@p/"], values.collect());
        world.settle();
        world.fault("slow", LoadFault::Delay(2_000));
        world.evict();
        world.most_read = 0;
        lose_a_race(&mut world, increment("rate"), &["guard", "rate"]);
        world.settle();
        assert!(world.most_read < 50 * COUNT, "{} rows for {order:?}", world.most_read);
        assert_eq!(told(&world).len(), COUNT);
    }
}

#[test]
fn an_evaluation_over_a_withdrawn_write_does_not_end_a_gap() {
    for pause in [5, 10, 20] {
        let mut world = World::default();
        let inner = vec![get("switch"), Op::IfEven(vec![get("broken"), get("imported"), Op::Add(1)])];
        world.deploy_following("p", &["@p/v"], vec![("inner", inner), ("v", vec![get("@p/inner")])]);
        world.settle();
        world.fault("broken", LoadFault::Fail);
        world.evict();
        assert_eq!(world.run("p", ["guard", "switch", "@p/v"].map(get).to_vec()), 1);
        import(&mut world, "imported", 100).unwrap();
        write(&mut world, "other", false);
        world.run_for(100);
        slow_down_waves(&mut world, 50);
        world.post("p", Vec::new());
        world.run_for(10);
        // Over this write, the value needs no load and is as stored.
        world.post("p", vec![get("guard"), Op::IfEven(increment("switch"))]);
        world.post("p", vec![get("@p/v")]);
        world.run_for(pause);
        world.fault("broken", LoadFault::Delay(500));
        write(&mut world, "guard", false);
        world.run_for(200);
        assert!(world.read("switch").is_none(), "the run was withdrawn");
        assert_eq!(heard_once_mended(world), LISTED, "{pause}");
    }
}
