//! First values and new triggers, which the store judges by its record of writes.

use tidewell_model::hops::Hops;
use tidewell_model::request::Request;
use tidewell_model::storage::Table;
use tidewell_model::version::SEVENTH;
use tidewell_model::wave::{DerivedUpdate, GraphNode, Input, Verdict, Wave};

use crate::shorthand::*;
use crate::world::*;

#[test]
fn a_first_value_is_judged_by_the_writes_that_its_state_holds() {
    let cases = [("never", Some(0)), ("earlier", Some(1)), ("with it", Some(1)), ("unseen", None)];
    for (when, events) in cases {
        let world = &mut World::new(Mode::Warm);
        world.ok("a", deploy("p", code("source", &["d"], &["@p/d"])));
        let first_values = vec![(id("@p/d"), world.status("a").seq)];
        world.commit_wave("a", |wave| {
            let (id, node) =
                (id("@p/d"), Some(GraphNode { inputs: vec![Input::Doc(id("in"))], stale: true }));
            wave.derived.push(DerivedUpdate::Set {
                id,
                value: None,
                node,
                hops: Hops::NONE,
                is_initial: false,
            });
            (wave.needs_notes, wave.stale_count) = (true, 1);
        });
        world.put("a", if when == "earlier" { "in" } else { "other" }, "1");
        world.pass(600);
        let handled = vec![handled(world.post("a").seq, vec![])];
        let writes = vec![write(if when == "with it" { "in" } else { "other" }, "1")];
        let wave =
            Wave { derived: vec![derived("@p/d", "1")], first_values, handled, writes, ..world.wave("a") };
        world.put("a", if when == "unseen" { "in" } else { "other" }, "1");
        let verdict = world.judge("a", wave);
        assert_eq!(verdict, events.map_or(Verdict::Conflict, |_| Verdict::Committed), "{when}");
        assert_eq!(world.pending("a").len(), events.unwrap_or(1), "{when}");
    }
}

/// Whose trigger hears of a value that is stored after the deploy of `t`, though its input was written before.
fn told_after_a_deploy(meanwhile: impl Fn(&mut World), has_older_follower: bool) -> Vec<String> {
    let world = &mut World::new(Mode::Warm);
    world.drive(|shard, context| shard.raise_version(context, SEVENTH));
    world.ok("a", deploy("p", code("source", &["d"], &[])));
    let store = |world: &mut World, value: &str| {
        let node = Some(GraphNode { inputs: vec![Input::Doc(id("in"))], stale: false });
        let (id, value) = (id("@p/d"), Some(Ok(json(value))));
        world.commit_wave("a", |wave| {
            wave.derived.push(DerivedUpdate::Set { id, value, node, hops: Hops::NONE, is_initial: false });
            wave.followed_are_current = true;
        })
    };
    store(world, "0");
    if has_older_follower {
        world.ok("a", deploy("u", code("older", &[], &["@p/"])));
        world.commit_wave("a", |wave| wave.followed_are_current = true);
    }
    let event = world.post("a").seq;
    world.commit_wave("a", |wave| {
        (wave.writes, wave.handled) = (vec![write("in", "1")], vec![handled(event, vec![])]);
        wave.derived.push(DerivedUpdate::Mark { id: id("@p/d"), stale: true });
        wave.stale_count = 1;
    });
    world.ok("a", deploy("t", code("newer", &[], &["@p/d"])));
    meanwhile(world);
    store(world, "1");
    assert_eq!(world.keys(Table::Data, "a", 'N'), []);
    let told = Vec::from_iter(world.pending("a").iter().map(|event| event.program.to_string()));

    world.put("a", "in", "2");
    store(world, "2");
    let last = world.pending("a").into_iter().rfind(|event| event.program == name("t")).unwrap();
    assert_eq!(last.payload, json(r#"{"id":"@p/d","before":1,"after":2}"#));
    told
}

#[test]
fn a_new_trigger_hears_of_a_value_that_was_behind_only_if_something_that_it_rests_on_has_changed_since() {
    type Step = fn(&mut World);
    let cases: [(Step, bool); 5] = [
        (|_| {}, false),
        (|world| world.change_leader(), false),
        (|world| _ = world.put("a", "other", "1"), false),
        (|world| _ = world.put("a", "in", "5"), true),
        (|world| _ = world.ok("a", deploy("p", code("changed", &["d"], &[]))), true),
    ];
    for (at, (meanwhile, is_told)) in cases.into_iter().enumerate() {
        for has_older_follower in [false, true] {
            let expected = [has_older_follower.then_some("u"), is_told.then_some("t")];
            let told = told_after_a_deploy(meanwhile, has_older_follower);
            assert_eq!(told, Vec::from_iter(expected.into_iter().flatten()), "{at}");
        }
    }
}

#[test]
#[should_panic(expected = "known issue: a trigger that comes")]
fn known_issue_a_trigger_that_comes_with_new_code_for_its_value_hears_of_an_earlier_write() {
    let adding_a_trigger =
        |world: &mut World| _ = world.ok("a", deploy("p", code("more", &["d"], &["@p/d"])));
    let told = told_after_a_deploy(adding_a_trigger, false);
    assert!(!told.contains(&"p".to_owned()), "known issue: a trigger that comes with new code is told");
}

#[test]
fn a_trigger_that_takes_over_from_another_hears_of_the_change_that_was_under_way() {
    // The program `u` has followed `@p/`.
    let moved = |program: &str, prefix: &str| (deploy(program, code(prefix, &[], &[prefix])), None);
    let cases = [
        (vec![moved("u", "@p/d")], "u"),
        (vec![moved("u", "@")], "u"),
        (vec![moved("u", "plain/"), moved("w", "@p/")], "w"),
    ];
    for (deploys, heir) in cases {
        let all = Request::DeployAll { deploys, is_rehearsal: false };
        let told = told_after_a_deploy(|world| _ = world.ok("a", all.clone()), true);
        assert!(told.contains(&heir.to_owned()), "{told:?}");
    }
}
