//! A derived value that is too large for its triggers is an error to all who compute or read it.

use tidewell_model::feed::FeedItem;
use tidewell_model::request::{Request, Response, Selection};
use tidewell_model::watch::Target;
use tidewell_model::{EventErrorCode, Message, Seq};

use crate::language::{Op, get, id, name, set};
use crate::queries::query;
use crate::user::{SPACE, code};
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
        let mut answer = world.try_read(SPACE, query(&world, vec![get(read)])).unwrap();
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

/// `@p/v` is stored, is large, and has as many triggers as it can bear. `@p/w` reads it.
fn with_a_stored_value() -> World {
    let mut world = World::default();
    let zero = vec![get("n"), Op::Spin(100), Op::Times(0)];
    let (large, reader) = (vec![get("@p/zero"), Op::Pad(1_000_000)], vec![get("@p/v")]);
    world.deploy("p", vec![("zero", zero), ("v", large), ("w", reader)]);
    (0..16).for_each(|n| _ = world.deploy_following(&format!("ear{n}"), &["@p/v"], Vec::new()));
    world.settle();
    world
}

#[track_caller]
fn assert_all_readers_agree(world: &mut World, is_ok: bool) {
    for doc in ["@p/v", "@p/w"] {
        assert_eq!(world.read(doc).unwrap().is_ok(), is_ok, "a read of {doc}");
        let mut answer = world.try_read(SPACE, query(world, vec![get(doc)])).unwrap();
        assert_eq!(answer.docs.remove(0).1.unwrap().value.is_ok(), is_ok, "a query of {doc}");
        let watch = Selection::Targets(vec![Target::Id(id(doc))]);
        let mut state = world.try_read(SPACE, watch).unwrap();
        assert_eq!(state.docs.remove(0).1.unwrap().value.is_ok(), is_ok, "a watch of {doc}");
        for ops in [vec![get(doc)], vec![set("bill"), get(doc)]] {
            world.put("n", world.now);
            let event = world.post("p", ops);
            assert_eq!(world.outcome(&event).is_ok(), is_ok, "a handler's read of {doc}");
        }
    }
}

#[test]
fn all_readers_agree_on_a_stored_value_that_gains_and_loses_a_trigger() {
    // The lease moves before the deploy, at some step after it, or not at all.
    for moves_at in 0..14 {
        let mut world = with_a_stored_value();
        for is_ok in [false, true, false] {
            if moves_at == 0 {
                world.evict();
                world.run("p", Vec::new());
            }
            let change = match is_ok {
                true => world.request(SPACE, Request::RemoveProgram(name("last"))),
                false => world.deploy_following("last", &["@p/v"], Vec::new()),
            };
            if (1..13).contains(&moves_at) {
                (1..moves_at * moves_at / 2).for_each(|_| world.step());
                world.evict();
            }
            world.answer(change).unwrap();
            assert_all_readers_agree(&mut world, is_ok);
            world.settle();
            assert_eq!(world.read("@p/v").unwrap().is_ok(), is_ok, "as stored");
        }
    }
}

#[test]
fn a_holder_that_opens_a_space_judges_the_values_that_an_unseen_deploy_follows() {
    let mut world = with_a_stored_value();
    world.nodes.iter_mut().for_each(|node| node.paused_until = world.now + 50);
    let deploy = world.deploy_following("last", &["@"], Vec::new());
    world.answer(deploy).unwrap();
    (0..world.nodes.len()).for_each(|node| world.restart_executor(node));
    assert_all_readers_agree(&mut world, false);
}

#[test]
fn an_upgrade_that_adds_triggers_reaches_a_stored_value() {
    let mut world = with_a_stored_value();
    let (narrow, wide) = (code(&["run"], &[], &["@p/v"], &[]), code(&["run"], &[], &["@p/", "@p/v"], &[]));
    for (from, to, is_ok) in [(&narrow, &wide, false), (&wide, &narrow, true)] {
        world.upgrade(from, to);
        assert_all_readers_agree(&mut world, is_ok);
    }
}

/// That of the last wave with a run.
fn last_runs_seq(world: &World, feeds: &[Message]) -> Seq {
    let wave = world.history.waves.values().rfind(|wave| !wave.handled.is_empty()).unwrap();
    let seq_in = |message: &Message| match message {
        Message::Feed(feed) if feed.epoch == wave.epoch => feed.items.iter().find_map(|item| match item {
            FeedItem::Wave(fate) if fate.number == wave.number => Some(fate.seq),
            _ => None,
        }),
        _ => None,
    };
    feeds.iter().find_map(seq_in).unwrap()
}

#[test]
fn no_run_commits_on_a_stored_value_after_the_deploy_that_makes_it_an_error() {
    for writes in [Vec::new(), vec![set("bill")]] {
        let mut failed = 0;
        for steps in 0..30 {
            let mut world = with_a_stored_value();
            let feeds = world.record(|message| matches!(message, Message::Feed(_)));
            let event = world.post("p", [vec![get("@p/w"), Op::Spin(20)], writes.clone()].concat());
            (0..steps).for_each(|_| world.step());
            let deploy = world.deploy_following("last", &["@p/v"], Vec::new());
            let Ok(Response::Deployed { seq: deployed, .. }) = world.answer(deploy) else {
                panic!("it deploys")
            };
            let has_failed = world.outcome(&event).is_err();
            assert_eq!(has_failed, last_runs_seq(&world, &feeds.borrow()) > deployed, "after {steps} steps");
            failed += usize::from(has_failed);
        }
        assert!((1..30).contains(&failed), "the deploys fall on both sides of the commit: {failed}");
    }
}

#[test]
fn a_deploy_computes_again_only_what_it_may_have_made_too_large() {
    let mut world = with_a_stored_value();
    let follow = |world: &mut World, programs: std::ops::Range<u32>| {
        world.take_started();
        for n in programs {
            world.deploy_following(&format!("more{n}"), &["@p/zero"], Vec::new());
            world.settle();
        }
        world.take_started()
    };
    assert_eq!(follow(&mut world, 0..20), [""; 0]);
    // A new holder does not know its length.
    world.evict();
    world.run("p", Vec::new());
    assert_eq!(follow(&mut world, 20..40), ["@p/zero"]);
    world.finish();
}
