//! Followed values that a full wave stores before some of those that they read.

use tidewell_model::Json;
use tidewell_model::request::LoadFault;

use crate::followers::{NOTHING, slow_down_waves, told};
use crate::gaps::{WRITES, open_a_gap, with_small_waves};
use crate::imports::{Heard, LISTED, SILENT, heard_once_mended, import, write};
use crate::language::{Op, get, increment, list};
use crate::world::World;

const ROOMS: [usize; 4] = [1, 100, 400, 4 << 20];

/// Lets this many more waves reach the store, unless the holder has fewer to send.
fn pass_waves(world: &mut World, count: usize) {
    let (goal, until) = (world.history.waves.len() + count, world.now + 3_000);
    world.run_until("the waves have passed", |world| world.history.waves.len() >= goal || world.now > until);
}

fn break_and_move(world: &mut World) {
    world.fault("broken", LoadFault::Fail);
    world.evict();
}

/// An import has put followed values in a ring while they could not be computed. Another write has followed.
fn cycle_with_gaps(derived_bytes: usize, size: usize, doc: &str) -> World {
    let mut world = with_small_waves(derived_bytes);
    let names = Vec::from_iter((0..size).map(|n| format!("v{n}")));
    let reading = |n: usize| {
        let mut next = vec![get(&format!("@p/{}", names[(n + 1) % size]))];
        // Only the ring leads the others to this.
        next.splice(..0, (n == 1).then(|| get("written")));
        vec![get("broken"), get("imported"), Op::Modulo(99), Op::Add(1), Op::IfEven(next)]
    };
    world.deploy_following("p", &["@p/"], (0..size).map(|n| (names[n].as_str(), reading(n))).collect());
    open_a_gap(&mut world, doc);
    world
}

#[test]
fn each_gap_in_a_cycle_is_listed_though_full_waves_split_it() {
    for derived_bytes in ROOMS {
        for doc in WRITES {
            for size in [2, 5] {
                let told = heard_once_mended(cycle_with_gaps(derived_bytes, size, doc));
                assert_eq!(told, (0, size), "{derived_bytes} {doc} {size}");
            }
        }
    }
}

#[test]
fn a_cycle_keeps_its_gaps_through_a_handover_after_any_of_its_waves() {
    for derived_bytes in ROOMS {
        for waves in 0..10 {
            for doc in WRITES {
                for breaks_again in [false, true] {
                    let mut world = cycle_with_gaps(derived_bytes, 3, doc);
                    slow_down_waves(&mut world, 20);
                    world.clear_faults();
                    pass_waves(&mut world, waves);
                    if breaks_again {
                        break_and_move(&mut world);
                        world.run_for(1_000);
                        // This opens the ring again.
                        import(&mut world, "imported", 101).unwrap();
                    } else {
                        world.evict();
                    }
                    // Opening the ring may take a value back to what is stored, or give it a second gap.
                    let (told, listed) = heard_once_mended(world);
                    assert!(
                        told == 0 && (breaks_again || listed == 3),
                        "{told} {listed}: {derived_bytes} {waves} {doc}"
                    );
                }
            }
        }
    }
}

fn plain_reads() -> Vec<Op> {
    ["broken", "imported", "written", "later"].map(get).to_vec()
}

/// `@p/v` adds up `first` and what fills several small waves, and then does `rest`. It is computed before those are sent.
fn above_many(derived_bytes: usize, reads: Vec<Op>, rest: Vec<Op>) -> World {
    let mut world = with_small_waves(derived_bytes);
    let names = Vec::from_iter((0..8).map(|n| format!("inner{n}")));
    world.deploy("q", names.iter().map(|name| (name.as_str(), reads.clone())).collect());
    let sum = names.iter().map(|name| get(&format!("@q/{name}"))).chain([get("first")]).chain(rest);
    let apart = ["broken", "imported", "later"].map(get).to_vec();
    world.deploy_following("p", &["@p/"], vec![("apart", apart), ("v", sum.collect())]);
    world.settle();
    slow_down_waves(&mut world, 20);
    world
}

/// Returns once a wave has left the followed values current. If it is small, what `@p/v` reads is not all stored by then.
fn write_to_all(world: &mut World, by_handler: bool) {
    let before = world.history.waves.len();
    if by_handler {
        world.post("p", [increment("first"), increment("written")].concat());
    } else {
        world.put_all(["first", "written"].into_iter().map(|doc| (doc.into(), Json::of(&1))));
    }
    world.run_until("they are current", |world| {
        world.history.waves.values().skip(before).any(|wave| wave.followed_are_current)
    });
}

fn told_of_a_write(derived_bytes: usize, by_handler: bool) -> World {
    let mut world = above_many(derived_bytes, plain_reads(), Vec::new());
    write_to_all(&mut world, by_handler);
    assert_ne!(told(&world), NOTHING);
    world
}

fn told_of_an_import(mut world: World) -> Heard {
    world.run_for(1_000);
    let before = told(&world).len();
    import(&mut world, "imported", 101).unwrap();
    let (told, listed) = heard_once_mended(world);
    (told - before, listed)
}

#[test]
fn a_value_that_is_stored_before_its_inputs_does_not_fire_for_an_import_after_a_handover() {
    for derived_bytes in ROOMS {
        for waves in 0..10 {
            for by_handler in [false, true] {
                let mut world = told_of_a_write(derived_bytes, by_handler);
                pass_waves(&mut world, waves);
                break_and_move(&mut world);
                assert_eq!(told_of_an_import(world).0, 0, "{derived_bytes} {waves} {by_handler}");
            }
        }
    }
}

#[test]
fn a_value_that_its_unsent_inputs_leave_as_it_was_does_not_fire_for_an_import_after_a_handover() {
    for derived_bytes in ROOMS {
        for waves in 0..10 {
            let mut world = above_many(derived_bytes, plain_reads(), vec![Op::Times(0), get("imported")]);
            write_to_all(&mut world, false);
            pass_waves(&mut world, waves);
            break_and_move(&mut world);
            assert_eq!(told_of_an_import(world).0, 0, "{derived_bytes} {waves}");
        }
    }
}

#[test]
fn a_value_that_is_stored_before_its_inputs_is_told_under_steady_writes_after_a_handover() {
    for [imports, by_handler] in [[false, false], [false, true], [true, false], [true, true]] {
        let mut world = told_of_a_write(100, false);
        break_and_move(&mut world);
        world.run_for(1_000);
        if imports {
            import(&mut world, "imported", 101).unwrap();
        }
        world.clear_faults();
        let before = told(&world).len();
        for count in 1..=300 {
            if by_handler {
                world.post("p", [increment("written"), vec![get("@p/v")]].concat());
            } else {
                world.put("written", count);
                world.post("p", vec![get("@p/v")]);
            }
            world.run_for(10);
        }
        assert!(told(&world).len() > before, "{imports} {by_handler}");
        world.finish();
    }
}

#[test]
fn a_value_that_is_stored_before_its_inputs_loses_no_write_at_any_step_of_two_handovers() {
    for derived_bytes in [1, 100] {
        for waves in 0..4 {
            for (doc, changes) in [("other", 0), ("later", 2)] {
                for step in 0..5 {
                    let mut world = told_of_a_write(derived_bytes, false);
                    let write_at = |world: &mut World, at| {
                        if step == at {
                            write(world, doc, at == 4);
                        }
                    };
                    // The first holder's waves no longer arrive, so that only the change rows tell of this write.
                    slow_down_waves(&mut world, 5_000);
                    world.fault("broken", LoadFault::Fail);
                    write_at(&mut world, 0);
                    world.evict();
                    slow_down_waves(&mut world, 20);
                    write_at(&mut world, 1);
                    pass_waves(&mut world, waves);
                    write_at(&mut world, 2);
                    world.change_leader();
                    world.evict();
                    write_at(&mut world, 3);
                    write_at(&mut world, 4);
                    let (told, listed) = told_of_an_import(world);
                    assert!(
                        told == 0 && (changes..=2).contains(&listed),
                        "{told} {listed}: {derived_bytes} {waves} {doc} {step}"
                    );
                }
            }
        }
    }
}

/// Reads `later` only until the import.
fn until_the_import() -> Vec<Op> {
    vec![get("broken"), get("imported"), Op::IfEven(vec![get("later")]), get("written")]
}

#[test]
fn an_import_that_changes_what_a_value_reads_does_not_hide_a_write_from_before_a_handover() {
    for derived_bytes in ROOMS {
        for is_before in [true, false] {
            let mut world = above_many(derived_bytes, until_the_import(), Vec::new());
            write_to_all(&mut world, false);
            slow_down_waves(&mut world, 5_000);
            if is_before {
                write(&mut world, "later", false);
            }
            break_and_move(&mut world);
            slow_down_waves(&mut world, 20);
            if !is_before {
                world.run_for(1_000);
                write(&mut world, "later", true);
            }
            // `@p/apart` is the other.
            assert_eq!(told_of_an_import(world), (0, 2), "{derived_bytes} {is_before}");
        }
    }
}

/// The write also changes which documents the inputs of `@p/v` read.
fn told_of_an_import_above_new_inputs(derived_bytes: usize) -> Heard {
    let reads = vec![get("written"), Op::Follow("notes/"), get("broken"), get("imported")];
    let mut world = above_many(derived_bytes, reads, Vec::new());
    write_to_all(&mut world, false);
    break_and_move(&mut world);
    told_of_an_import(world)
}

#[test]
fn a_value_that_is_stored_before_its_inputs_new_reads_does_not_fire_for_a_later_import() {
    assert_eq!(told_of_an_import_above_new_inputs(4 << 20), SILENT);
    assert_eq!(told_of_an_import_above_new_inputs(1), (0, 2));
}

#[test]
fn a_write_to_what_a_stuck_value_no_longer_reads_makes_no_import_fire() {
    let told_after_a_write_to = |doc| {
        let mut world = World::default();
        world.deploy_following("p", &["@p/"], vec![("v", until_the_import())]);
        world.settle();
        world.fault("broken", LoadFault::Fail);
        world.evict();
        import(&mut world, "imported", 101).unwrap();
        write(&mut world, doc, false);
        import(&mut world, "unrelated", 1).unwrap();
        heard_once_mended(world)
    };
    assert_eq!(told_after_a_write_to("other"), LISTED);
    assert_eq!(told_after_a_write_to("later"), LISTED);
}

#[test]
fn the_store_reads_only_a_few_rows_for_each_gap() {
    const COUNT: usize = 200;
    let (mut world, names) = (World::default(), Vec::from_iter((0..COUNT).map(|n| format!("v{n}"))));
    world.deploy("q", vec![("one", vec![Op::Add(1)])]);
    let reads = vec![list("@q/"), get("imported"), get("broken")];
    world.deploy_following("p", &["@p/"], names.iter().map(|name| (name.as_str(), reads.clone())).collect());
    open_a_gap(&mut world, "other");
    import(&mut world, "unrelated", 1).unwrap();
    world.clear_faults();
    world.settle();
    assert!(world.most_read < 50 * COUNT, "{} rows", world.most_read);
    assert_eq!(told(&world), NOTHING);
}
