//! Programs whose indexes and derived values multiply what a commit or a deploy costs.

use tidewell_executor::Config;
use tidewell_model::Json;
use tidewell_model::index::{Ask, Key};

use crate::language::{Op, get, id, name};
use crate::user::SPACE;
use crate::world::{Setup, World};

#[test]
fn a_reader_gets_through_commits_that_each_restart_the_scans() {
    let mut world = World::default();
    let docs = |from: u64, value: u64| {
        (from..from + 2_000).map(move |n| (format!("docs/{n:0480}"), Json::of(&value)))
    };
    (0..4).for_each(|part| world.put_all(docs(2_000 * part, 100)));
    let names = Vec::from_iter((0..20).map(|n| format!("by{n:02}")));
    world.deploy_indexed("p", &Vec::from_iter(names.iter().map(|it| (it.as_str(), "docs/"))), Vec::new());
    let counts = || names.iter().map(|it| Op::Index(name(it), Key::default(), Ask::Totals)).collect();
    world.run("p", counts());
    let mut reader = None;
    for round in 101..107 {
        let call = world.commit(SPACE, docs(0, round).map(|(doc, value)| (id(&doc), Some(value))).collect());
        world.answer(call).ok();
        world.run_for(20);
        let reader = reader.get_or_insert_with(|| world.post("p", counts()));
        if world.is_done(reader) {
            return;
        }
    }
    panic!("the reader starves");
}

#[test]
fn a_chain_of_large_values_is_made_no_faster_than_it_is_stored() {
    let executor = Config { memory_budget: 16 << 20, ..Config::new(0, 0) };
    let mut world = World::new(Setup { executor, ..Setup::default() });
    let names = Vec::from_iter((0..200).map(|n| format!("v{n:03}")));
    let link = |n: usize| vec![get(&format!("@p/v{:03}", n + 1)), Op::Pad(1_000_000)];
    world.deploy("p", names.iter().enumerate().map(|(n, name)| (name.as_str(), link(n))).collect());
    for _ in 0..3_000 {
        world.step();
        assert!(world.total(|stats| stats.cache_bytes) < 100 << 20);
    }
    assert!(world.read("@p/v000").unwrap().is_ok());
}
