//! What a deploy must not take over from earlier code.

use tidewell_model::Json;
use tidewell_model::backup::{PutBack, RestoreStep, SavedProgram};
use tidewell_model::request::Request;

use crate::language::{BREAKS_A_RUN, Op, name};
use crate::user::{SPACE, code};
use crate::world::World;

const INDEX: &[(&str, &str)] = &[("by=1", "docs/")];

/// Whether the index is built again, if no executor sees the deploys until all are made.
fn rebuilds(value: u64, deploys: impl FnOnce(&mut World)) -> bool {
    let mut world = World::default();
    world.put("docs/1", value);
    world.deploy_indexed("p", INDEX, Vec::new());
    world.settle();
    world.take_started();
    world.nodes.iter_mut().for_each(|node| node.paused_until = world.now + 200);
    deploys(&mut world);
    world.evict();
    world.settle();
    world.run_for(3_000);
    let is_built = world.take_started().iter().any(|run| run == "@p/#by");
    world.run_for(3_000);
    assert!(world.take_started().is_empty());
    is_built
}

fn deploy_other_code(world: &mut World) {
    world.deploy_indexed("p", INDEX, vec![("new", Vec::new())]);
}

#[test]
fn an_index_that_was_gone_is_built_anew() {
    assert!(!rebuilds(100, deploy_other_code));
    assert!(rebuilds(100, |world| {
        world.request(SPACE, Request::RemoveProgram(name("p")));
        deploy_other_code(world);
    }));
    assert!(rebuilds(100, |world| {
        world.deploy_plain(&["p"]);
        deploy_other_code(world);
    }));
}

#[test]
fn a_restored_program_builds_its_own_index() {
    assert!(rebuilds(100, |world| {
        let (accept_from, bounds, annotation) = Default::default();
        let (code, config): (_, Json) = (code(&["other"], INDEX, &[], &[]), world.library.config(Vec::new()));
        let saved = SavedProgram { name: name("p"), code, config, accept_from, bounds, annotation };
        for step in [PutBack::Close, PutBack::Program(saved), PutBack::Open] {
            world.ask(SPACE, Request::Restore(1, RestoreStep::PutBack(step))).unwrap();
        }
    }));
}

#[test]
fn a_deploy_tries_a_failed_index_again() {
    assert!(rebuilds(BREAKS_A_RUN, deploy_other_code));
}

#[test]
fn a_program_that_is_made_again_at_once_does_not_hear_of_its_first_value() {
    let fires = |is_removal_seen: bool| {
        let mut world = World::default();
        world.deploy_following("p", &["@p/"], vec![("v", vec![Op::Add(1)])]);
        world.settle();
        world.request(SPACE, Request::RemoveProgram(name("p")));
        if is_removal_seen {
            world.settle();
        }
        world.take_started();
        let mut deploy = |_| {
            let call = world.deploy_following("p", &["@p/"], vec![("v", vec![Op::Add(2)])]);
            let Err(refusal) = world.answer(call) else { return true };
            let lingers = tidewell_model::program::PREDECESSOR_LINGERS;
            assert!(
                matches!(&refusal, tidewell_model::request::Refusal::Error(it) if it.message == lingers),
                "{refusal:?}"
            );
            world.run_for(10);
            false
        };
        assert!((0..20).any(&mut deploy));
        world.settle();
        assert_eq!(world.value("@p/v"), 2);
        world.take_started().iter().any(|run| run != "@p/v")
    };
    assert!(!fires(true));
    assert!(!fires(false));
}
