//! Commits that skip triggers beside other writers, where a trigger follows a derived value.

use tidewell_model::backup::{PutBack, RestoreStep};
use tidewell_model::request::{Commit, Request, Response};
use tidewell_model::wave::{DerivedUpdate, Verdict, Wave};
use tidewell_model::{CodeHash, ErrorCode};

use crate::shorthand::*;
use crate::world::*;

pub fn following() -> World {
    let mut world = World::new(Mode::Warm);
    world.ok("a", deploy("p", code("source", &["d"], &["@p/d"])));
    world.commit_wave("a", |_| {});
    world
}

pub fn change(skips_triggers: bool) -> Request {
    Request::Commit(Commit { skips_triggers, ..commit(&[("doc", Some("1"))]) })
}

/// The holder's next wave, which handles an event with a write if `runs`, while these changes overtake it.
fn overtaken_wave(world: &mut World, runs: bool, kinds: &[bool], sent: &mut Vec<u64>) -> Verdict {
    let mut wave = Wave { followed_are_current: true, ..world.wave("a") };
    if runs {
        if world.pending("a").is_empty() {
            world.post("a");
        }
        wave.handled.push(handled(world.pending("a")[0].seq, vec![]));
        wave.writes.push(write("count", "1"));
    }
    sent.extend(kinds.iter().map(|&skips| world.send("a", change(skips))));
    world.judge("a", wave)
}

fn is_taken(world: &World, call: u64) -> bool {
    matches!(world.replies.get(&call), Some(Ok(_)))
}

#[test]
fn a_steady_flow_of_one_kind_of_change_lets_the_other_kind_in() {
    let install = deploy("q", code("plain", &[], &[]));
    for (flow, other) in [(true, change(false)), (true, install), (false, change(true))] {
        let (world, mut sent) = (&mut following(), Vec::new());
        world.ok("a", change(flow));
        sent.push(world.send("a", other));
        for _ in 0..2 {
            overtaken_wave(world, false, &[flow], &mut sent);
        }
        assert!(sent.iter().all(|&call| is_taken(world, call)), "{:?}", world.replies);
    }
}

#[test]
fn handlers_and_both_kinds_of_change_all_get_on() {
    for kinds in [&[true][..], &[true, false], &[false, true]] {
        let (world, mut sent) = (&mut following(), Vec::new());
        let (mut runs, mut commits) = (true, 0);
        for _ in 0..30 {
            let verdict = overtaken_wave(world, runs, kinds, &mut sent);
            commits += usize::from(runs && verdict == Verdict::Committed);
            runs = verdict != Verdict::FollowedFirst;
        }
        assert!(commits >= 4, "{kinds:?}: {commits}");
        assert!(sent[..sent.len() / 2].iter().all(|&call| is_taken(world, call)), "{kinds:?}");
    }
}

#[test]
fn runs_that_were_refused_together_may_come_again_one_by_one() {
    let world = &mut following();
    let runs = [(); 3].map(|()| handled(world.post("a").seq, vec![]));
    world.ok("a", change(true));
    let all = Wave { handled: runs.to_vec(), writes: vec![write("count", "3")], ..world.wave("a") };
    assert_eq!(world.judge("a", all), Verdict::FollowedFirst);
    let call = world.send("a", change(true));
    world.commit_wave("a", |_| {});
    for run in runs {
        assert!(!is_taken(world, call));
        world.commit_wave("a", |wave| (wave.handled, wave.writes) = (vec![run], vec![write("count", "1")]));
    }
    assert!(is_taken(world, call));
}

#[test]
fn a_backlog_of_events_holds_a_skipping_commit_only_briefly() {
    let (world, mut sent) = (&mut following(), Vec::new());
    world.ok("a", change(true));
    (0..2).for_each(|_| _ = world.post("a"));
    assert_eq!(overtaken_wave(world, true, &[], &mut sent), Verdict::FollowedFirst);
    overtaken_wave(world, false, &[true], &mut sent);
    assert_eq!(overtaken_wave(world, true, &[], &mut sent), Verdict::Committed);
    assert!(!is_taken(world, sent[0]));
    world.pass(500);
    assert!(is_taken(world, sent[0]));
}

#[test]
fn a_change_is_refused_and_holds_up_no_other_once_the_values_have_taken_too_long() {
    let world = &mut following();
    world.ok("a", change(false));
    let calls = [true, false].map(|skips| world.send("a", change(skips)));
    assert!(world.replies.is_empty());
    world.pass(8_000);
    assert_eq!(code_of(world.replies.remove(&calls[0]).unwrap()), ErrorCode::Unavailable);
    assert!(is_taken(world, calls[1]));
}

/// Lets seconds pass with a change of one kind in each. The values catch up after `needs` seconds without one.
/// `each_second` says when the other party is through.
fn flow_beside_slow_values(
    world: &mut World,
    flow: bool,
    needs: u64,
    mut each_second: impl FnMut(&mut World) -> bool,
) {
    let (mut sent, mut quiet, mut taken) = (Vec::new(), 0, 0);
    for _ in 0..4 * needs {
        if each_second(world) {
            return;
        }
        sent.push(world.send("a", change(flow)));
        world.pass(1_000);
        let before =
            std::mem::replace(&mut taken, sent.iter().filter(|&&call| is_taken(world, call)).count());
        quiet = if taken > before { 0 } else { quiet + 1 };
        if quiet == needs {
            world.commit_wave("a", |_| {});
        }
        assert!(sent.iter().rev().skip(9).all(|call| world.replies.contains_key(call)), "none is held long");
    }
    panic!("the other party was shut out");
}

#[test]
fn a_change_that_is_repeated_gets_in_however_long_the_values_take() {
    for (flow, needs) in [true, false].into_iter().flat_map(|flow| (20..30).map(move |needs| (flow, needs))) {
        let world = &mut following();
        world.ok("a", change(flow));
        let (mut call, mut pause) = (world.send("a", change(!flow)), 0);
        flow_beside_slow_values(world, flow, needs, |world| {
            pause += u64::from(world.replies.get(&call).is_some_and(Result::is_err));
            if pause == 4 {
                (call, pause) = (world.send("a", change(!flow)), 0);
            }
            is_taken(world, call)
        });
    }
}

#[test]
fn handlers_keep_their_place_however_long_the_values_take() {
    let world = &mut following();
    world.ok("a", change(true));
    assert_eq!(overtaken_wave(world, true, &[], &mut Vec::new()), Verdict::FollowedFirst);
    let refused = world.wave("a").number;
    flow_beside_slow_values(world, true, 20, |world| world.wave("a").number > refused);
    assert_eq!(overtaken_wave(world, true, &[], &mut Vec::new()), Verdict::Committed);
}

#[test]
fn a_change_that_is_repeated_no_more_loses_its_place() {
    let world = &mut following();
    world.ok("a", change(false));
    for _ in 0..2 {
        world.send("a", change(true));
        world.pass(8_000);
    }
    let call = world.send("a", change(false));
    assert!(!is_taken(world, call));
    world.pass(8_000);
    assert!(is_taken(world, call));
}

#[test]
fn a_repeat_of_a_write_that_was_applied_waits_neither_in_line_nor_for_a_turn() {
    let world = &mut following();
    let keyed =
        |key: &str| Request::Commit(Commit { key: Some(key.into()), ..commit(&[("doc", Some("2"))]) });
    let first = world.ok("a", keyed("first"));
    let import = world.send("a", change(true));
    let epoch = world.status("a").epoch;
    for takes_turn in [false, true] {
        if takes_turn {
            world.ok("a", Request::TakeTurn { epoch });
        }
        let [new, repeat] = ["second", "first"].map(|key| world.send("a", keyed(key)));
        assert_eq!(world.replies.get(&repeat), Some(&Ok(first.clone())));
        assert!(!world.replies.contains_key(&import) && !world.replies.contains_key(&new));
    }
}

#[test]
fn a_change_that_waits_does_not_outlast_its_space() {
    let world = &mut following();
    let seen = world.put("a", "doc", "0");
    let call = world.send("a", change(true));
    world.ok("a", Request::Delete { tenant: None, seen, key: None });
    assert!(world.replies[&call].is_err());
}

fn unfollowed() -> World {
    let mut world = World::new(Mode::Warm);
    world.ok("a", deploy("p", code("source", &["d"], &[])));
    world.ok("a", deploy("q", code("plain", &[], &[])));
    world.commit_wave("a", |wave| wave.derived.push(derived("@p/d", "1")));
    world
}

fn mark(world: &mut World, stale: bool) {
    world.commit_wave("a", |wave| {
        wave.derived.push(DerivedUpdate::Mark { id: id("@p/d"), stale });
        wave.stale_count = stale.into();
    });
}

pub fn compute(world: &mut World, values: &[(&str, &str)]) {
    world.commit_wave("a", |wave| wave.derived.extend(values.iter().map(|(id, value)| derived(id, value))));
}

#[test]
fn writes_wait_for_a_newly_followed_value_that_is_behind_an_import() {
    let ear = || code("ear", &[], &["@p/"]);
    for follow in [deploy("q", ear()), Request::Upgrade { from: CodeHash::of("plain"), to: ear() }] {
        for skips in [false, true] {
            let world = &mut unfollowed();
            world.ok("a", change(true));
            world.ok("a", follow.clone());
            world.change_leader();
            world.pass(100);
            let call = world.send("a", change(skips));
            mark(world, true);
            assert!(!is_taken(world, call));
            compute(world, &[("@p/d", "2")]);
            assert!(is_taken(world, call) && world.pending("a").is_empty());
            compute(world, &[("@p/d", "3")]);
            assert_eq!(world.pending("a").len(), usize::from(!skips));
        }
    }
}

#[test]
fn a_write_that_waits_too_long_for_a_newly_followed_value_is_refused() {
    for skips in [false, true] {
        let world = &mut unfollowed();
        world.ok("a", change(true));
        world.ok("a", deploy("q", code("ear", &[], &["@p/"])));
        let call = world.send("a", change(skips));
        world.pass(4_000);
        assert!(!world.replies.contains_key(&call));
        world.pass(4_000);
        assert_eq!(code_of(world.replies.remove(&call).unwrap()), ErrorCode::Unavailable);
    }
}

#[test]
fn a_new_follower_silences_no_value_that_was_followed_before() {
    for (program, fired) in [("q", 1), ("r", 2)] {
        let world = &mut unfollowed();
        world.ok("a", deploy("q", code("narrow", &[], &["@p/e"])));
        compute(world, &[]);
        world.ok("a", change(true));
        world.commit_wave("a", |wave| {
            wave.derived.push(DerivedUpdate::Mark { id: id("@p/d"), stale: true });
            (wave.stale_count, wave.followed_are_current) = (1, true);
        });
        world.ok("a", change(false));
        world.ok("a", deploy(program, code("wide", &[], &["@p/"])));
        compute(world, &[("@p/d", "2"), ("@p/e", "2")]);
        assert_eq!(world.pending("a").len(), fired);
    }
}

#[test]
fn a_new_follower_holds_no_write_for_other_values_or_for_those_that_have_caught_up_once() {
    let world = &mut unfollowed();
    world.ok("a", change(true));
    mark(world, true);
    world.ok("a", deploy("r", code("other", &[], &["@r/"])));
    world.ok("a", change(false));
    mark(world, false);
    world.ok("a", change(false));
    mark(world, true);
    world.ok("a", deploy("q", code("ear", &[], &["@p/"])));
    world.ok("a", change(false));
}

#[test]
fn a_newly_followed_value_that_cannot_be_computed_holds_no_write_and_gets_a_gap() {
    let world = &mut unfollowed();
    world.ok("a", change(true));
    mark(world, true);
    world.ok("a", deploy("q", code("ear", &[], &["@p/"])));
    crate::gaps::get_stuck(world);
    world.ok("a", change(false));
    compute(world, &[("@p/d", "2")]);
    assert_eq!((world.pending("a").len(), world.failures("a").len()), (0, 1));
}

#[test]
fn a_new_follower_hears_nothing_of_a_restore_after_another_write() {
    for is_handlers in [false, true] {
        let world = &mut unfollowed();
        world.ok("a", change(false));
        compute(world, &[]);
        let documents = PutBack::Documents { after: None, documents: Vec::new(), is_last: true };
        for step in [PutBack::Close, documents, PutBack::Open] {
            world.ok("a", Request::Restore(7, RestoreStep::PutBack(step)));
        }
        world.pass(100);
        mark(world, true);
        if is_handlers {
            let seq = world.post("a").seq;
            world.commit_wave("a", |wave| {
                wave.handled.push(handled(seq, vec![]));
                wave.writes.push(write("count", "1"));
                wave.stale_count = 1;
            });
        } else {
            world.ok("a", change(false));
        }
        world.ok("a", deploy("q", code("ear", &[], &["@p/"])));
        compute(world, &[("@p/d", "2")]);
        assert!(world.pending("a").is_empty());
    }
}

#[test]
fn a_steady_flow_of_commits_that_skip_triggers_lets_a_release_in() {
    let (world, settings) = (&mut World::new(Mode::Warm), &mut Default::default());
    let [first, second] = ["first", "second"].map(|source| code(source, &["d"], &["@p/d"]));
    crate::layers::release_to_all(world, settings, &first);
    world.put("a", "doc", "0");
    world.commit_wave("a", |_| {});
    world.ok("a", change(true));
    crate::layers::release_to_all(world, settings, &second);
    for _ in 0..20 {
        world.pass(100);
        overtaken_wave(world, false, &[true], &mut Vec::new());
    }
    let programs = world.ok("a", Request::Programs { after: None, limit: 1 });
    assert_eq!(crate::expect!(Response::Programs, programs).items[0].1.code, second.hash);
}
