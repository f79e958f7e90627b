//! Direct writes under an index that is more than a wave behind.

use tidewell_model::request::{InjectedFault, Request};
use tidewell_model::wave::IndexLag;

use crate::alternation::following;
use crate::shorthand::*;
use crate::world::*;

fn allow(world: &mut World, allowance: usize) {
    world.commit_wave("a", |wave| wave.index_lag = Some(IndexLag { prefixes: vec!["t/".into()], allowance }));
}

fn set(world: &mut World, ids: &[&str]) -> u64 {
    world.send("a", Request::Commit(commit(&Vec::from_iter(ids.iter().map(|id| (*id, Some("1")))))))
}

#[test]
fn only_the_writes_under_a_lagging_index_wait_and_only_for_its_progress() {
    let world = &mut following();
    allow(world, 1);
    let calls = [&["t/1", "t/2"][..], &["t/3", "other"], &["t/4"], &["other"]].map(|ids| set(world, ids));
    let taken = |world: &World| calls.map(|call| matches!(world.replies.get(&call), Some(Ok(_))));
    assert_eq!(taken(world), [false, true, false, true]);
    allow(world, 2);
    assert_eq!(taken(world), [true, true, false, true]);
    world.commit_wave("a", |_| {});
    assert_eq!(taken(world), [true; 4]);
}

#[test]
fn a_holder_that_is_silent_or_gone_holds_no_write() {
    for is_gone in [false, true] {
        let world = &mut following();
        allow(world, 0);
        let call = set(world, &["t/1"]);
        world.pass(1_000);
        assert!(!world.replies.contains_key(&call));
        if is_gone {
            world.ok("a", Request::InjectFault(InjectedFault::Evict));
        } else {
            world.pass(1_000);
        }
        assert!(world.replies[&call].is_ok());
    }
}

#[test]
fn a_write_that_waits_for_an_index_does_not_outlast_its_space() {
    let world = &mut following();
    allow(world, 0);
    let (call, seen) = (set(world, &["t/1"]), world.status("a").seq);
    world.ok("a", Request::Delete { tenant: None, seen, key: None });
    assert!(world.replies[&call].is_err());
}
