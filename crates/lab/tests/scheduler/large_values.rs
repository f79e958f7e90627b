//! A derived value that is too large for its triggers is an error to all who compute or read it.

use tidewell_model::EventErrorCode;
use tidewell_model::request::{Response, Selection};

use crate::language::{Op, get, id, set};
use crate::queries::query;
use crate::user::SPACE;
use crate::world::World;

/// `@p/v` takes longer than a wave waits, and is large if `n` is even. The model has no limits to replay.
fn with_a_slow_value(triggers: usize, if_odd: Vec<Op>) -> World {
    let mut world = World::default();
    (0..triggers).for_each(|n| _ = world.deploy_following(&format!("ear{n}"), &["@p/v"], Vec::new()));
    let is_odd = vec![get("n"), Op::Add(1), Op::IfEven(if_odd), Op::Times(0)];
    let v = [is_odd, vec![get("n"), Op::Spin(100), Op::IfEven(vec![Op::Pad(1_000_000)])]].concat();
    world.put("n", 1);
    world.deploy("p", vec![("v", v), ("w", vec![get("@p/v"), Op::Times(0)])]);
    world.settle();
    world
}

fn writes_n(n: u64) -> Vec<Op> {
    vec![Op::Times(0), Op::Add(n), set("n")]
}

#[test]
fn no_handler_commits_on_a_slow_value_that_its_writes_make_too_large() {
    for (read, after) in [("@p/v", Vec::new()), ("@p/w", Vec::new()), ("@p/v", vec![set("bill")])] {
        let mut world = with_a_slow_value(20, Vec::new());
        let event = world.post("p", [writes_n(2), vec![get(read)], after].concat());
        assert_eq!(world.error(&event), EventErrorCode::LimitExceeded);
        assert_eq!(world.value("@p/v"), 1);
    }
}

#[test]
fn several_handlers_fail_only_where_they_make_a_value_too_large() {
    let mut world = with_a_slow_value(20, Vec::new());
    world.deploy_plain(&["q", "r"]);
    let post = |n| world.post(["p", "q", "r"][n as usize % 3], [writes_n(n), vec![get("@p/v")]].concat());
    for (n, event) in (2..).zip(Vec::from_iter((2..14).map(post))) {
        assert_eq!(world.outcome(&event).is_ok(), n % 2 == 1, "{n}");
    }
    world.settle();
}

#[test]
fn a_large_value_that_fits_its_triggers_is_no_error() {
    let mut world = with_a_slow_value(16, Vec::new());
    assert_eq!(world.run("p", [writes_n(2), vec![get("@p/v")]].concat()), 4);
    assert_eq!(world.value("@p/v"), 2);
    world.finish();
}

#[test]
fn no_query_is_answered_from_a_value_that_is_too_large_for_its_triggers() {
    for read in ["@p/v", "@p/w"] {
        let mut world = with_a_slow_value(20, Vec::new());
        world.put("n", 2);
        let mut answer = world.try_read(SPACE, query(&world, vec![get(read)], None)).unwrap();
        let error = answer.docs.remove(0).1.unwrap().value.map(drop).unwrap_err();
        assert_eq!(error.code, EventErrorCode::LimitExceeded);
    }
}

#[test]
fn a_handler_that_goes_on_long_after_its_read_has_not_seen_the_large_value() {
    let mut world = with_a_slow_value(20, Vec::new());
    world.put("n", 2);
    let event = world.post("p", vec![set("bill"), get("@p/v"), Op::Spin(1_000)]);
    assert_eq!(world.error(&event), EventErrorCode::LimitExceeded);
}

#[test]
fn a_handler_that_makes_a_value_large_for_a_moment_fails_whatever_came_before() {
    let mut world = with_a_slow_value(20, Vec::new());
    for _ in 0..2 {
        let event = world.post("p", [writes_n(2), vec![get("@p/v")], writes_n(1)].concat());
        assert_eq!(world.error(&event), EventErrorCode::LimitExceeded);
        world.put("n", 2);
        assert!(world.read("@p/v").unwrap().is_err());
        world.put("n", 1);
        world.settle();
    }
}

#[test]
fn a_large_value_that_shrinks_costs_no_wave() {
    let mut world = with_a_slow_value(20, Vec::new());
    let conflicts = world.total(|stats| stats.conflicts);
    for n in [2_000, 200, 20, 2] {
        world.put("n", n);
        assert!(world.read("@p/v").unwrap().is_err());
        world.settle();
    }
    assert_eq!(world.total(|stats| stats.conflicts), conflicts);
}

#[test]
fn a_new_holder_knows_the_triggers_before_it_computes() {
    let mut world = with_a_slow_value(20, Vec::new());
    let holder = world.holder();
    world.restart_executor(holder);
    let event = world.post("p", [writes_n(2), vec![get("@p/v")]].concat());
    assert_eq!(world.error(&event), EventErrorCode::LimitExceeded);
}

#[test]
fn a_deploy_that_adds_a_trigger_reaches_a_value_that_is_under_way() {
    let mut failed = 0;
    for steps in 0..40 {
        let mut world = with_a_slow_value(16, Vec::new());
        let event = world.post("p", [writes_n(2), vec![get("@p/v"), Op::Spin(20)]].concat());
        (0..steps).for_each(|_| world.step());
        let deploy = world.deploy_following("last", &["@p/v"], Vec::new());
        let Ok(Response::Deployed { seq: deployed, .. }) = world.answer(deploy) else { panic!("it deploys") };
        let has_failed = world.outcome(&event).is_err();
        world.settle();
        failed += usize::from(has_failed);
        let mut docs = world.try_read(SPACE, Selection::Ids(vec![id("n")])).unwrap().docs;
        let written = docs.remove(0).1.unwrap().version;
        assert!(written < deployed, "a run has committed on the value after {steps} steps");
    }
    assert!(
        (1..40).contains(&failed),
        "the deploys fall on both sides of the commit, but {failed} runs failed"
    );
}

#[test]
#[should_panic(expected = "known issue: the handler has failed on a value that is no error")]
fn known_issue_a_handler_gets_an_error_that_a_value_which_gained_triggers_never_held() {
    let mut world = World::default();
    let (zero, large) =
        (vec![get("n"), Op::Spin(100), Op::Times(0)], vec![get("@p/zero"), Op::Pad(1_000_000)]);
    world.deploy("p", vec![("zero", zero), ("v", large)]);
    world.settle();
    (0..20).for_each(|n| _ = world.deploy_following(&format!("ear{n}"), &["@p/v"], Vec::new()));
    world.settle();
    world.put("n", 1);
    let event = world.post("p", vec![set("bill"), get("@p/v")]);
    let outcome = world.outcome(&event);
    assert!(
        outcome.is_ok() == world.read("@p/v").unwrap().is_ok(),
        "known issue: the handler has failed on a value that is no error"
    );
}
