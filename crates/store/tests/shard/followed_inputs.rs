//! Which commits wait for followed values, where those are many or read much.

use tidewell_model::hops::Hops;
use tidewell_model::request::Request;
use tidewell_model::wave::{DerivedUpdate, GraphNode, IdRange, Input};

use crate::shorthand::*;
use crate::world::*;

fn reading(value: &str, inputs: impl IntoIterator<Item = Input>) -> DerivedUpdate {
    let node = Some(GraphNode { inputs: inputs.into_iter().collect(), stale: false });
    DerivedUpdate::Set { id: id(value), value: Some(Ok(json("0"))), node, hops: Hops::NONE, is_initial: true }
}

fn doc(text: &str) -> Input {
    Input::Doc(id(text))
}

fn store(world: &mut World, derived: Vec<DerivedUpdate>) {
    world.commit_wave("a", |wave| (wave.derived, wave.followed_are_current) = (derived, true));
}

fn following(prefixes: &[&str], derived: Vec<DerivedUpdate>) -> World {
    let mut world = World::new(Mode::Warm);
    world.ok("a", deploy("p", code("source", &["d"], prefixes)));
    store(&mut world, derived);
    // The search goes on with each commit.
    (0..20).for_each(|_| _ = holds_the_next(&mut world, "other"));
    world
}

/// Whether a commit waits for the values after one that has written this document.
fn holds_the_next(world: &mut World, written: &str) -> bool {
    world.put("a", written, "1");
    let next = world.send("a", Request::Commit(commit(&[("next", Some("1"))])));
    let is_held = !world.replies.contains_key(&next);
    (0..2).for_each(|_| store(world, Vec::new()));
    assert!(world.replies[&next].is_ok());
    is_held
}

#[test]
fn beside_thousands_of_followed_values_or_inputs_only_a_commit_to_an_input_holds_the_next() {
    let inputs = || (0..6_000).map(|number| doc(&format!("in/{number}")));
    let listed = |number| Input::Range(IdRange::under(format!("list/{number}/")).into());
    let wide = vec![reading("@p/d", inputs().chain([listed(5_999)]))];
    let many =
        inputs().enumerate().map(|(number, it)| reading(&format!("@p/d{number}"), [it, listed(number)]));
    for derived in [wide, many.collect()] {
        let world = &mut following(&["@p/"], derived);
        let docs = ["in/0", "in/5999", "list/5999/x", "other", "in/6000", "list/5999", "far"];
        assert_eq!(docs.map(|it| holds_the_next(world, it)), [true, true, true, false, false, false, false]);

        store(
            world,
            vec![
                reading("@p/d", [doc("near")]),
                reading("@p/new", [doc("@q/d")]),
                reading("@q/d", [doc("far")]),
            ],
        );
        assert_eq!(["near", "far", "other"].map(|it| holds_the_next(world, it)), [true, true, false]);
    }
}

#[test]
#[should_panic(expected = "known issue: any commit")]
fn known_issue_with_hundreds_of_triggers_on_values_any_commit_holds_the_next() {
    let prefixes = Vec::from_iter((0..300).map(|number| format!("@p/d{number}")));
    let prefixes = Vec::from_iter(prefixes.iter().map(String::as_str));
    let world = &mut following(&prefixes, vec![reading("@p/d0", [doc("in")])]);
    assert!(!holds_the_next(world, "other"), "known issue: any commit holds the next");
}
