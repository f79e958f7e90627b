//! A handler that reads an index over its own writes keeps to its limits, and lets others pass.

use tidewell_model::EventErrorCode::LimitExceeded;
use tidewell_model::index::{Ask, Key};
use tidewell_model::run::ListQuery;

use crate::language::{HAS_MOST_KEYS, Op, id, name, set};
use crate::memory::bytes_held_by;
use crate::world::{Setup, World};

fn world() -> World {
    let mut world = World::new(Setup { steps_per_ms: 1, ..Setup::default() });
    world.deploy_indexed("p", &[("by", "docs/")], Vec::new());
    world.deploy_plain(&["other"]);
    world.settle();
    world
}

fn count() -> Op {
    Op::Index(name("by"), Key::default(), Ask::Totals)
}

/// Each has 256 rows of about a kilobyte.
fn write_many_keys_and_count(documents: usize) -> Vec<Op> {
    let writes = (0..documents).map(|n| Op::SetTo(id(&format!("docs/{n:0400}")), HAS_MOST_KEYS));
    writes.chain([count()]).collect()
}

#[test]
fn the_earlier_values_of_a_rewritten_document_are_not_kept() {
    let mut world = world();
    let rounds = (0..60).flat_map(|_| [Op::Add(100), set("docs/1"), count()]);
    world.take_started();
    world.post("p", [Op::Pad(200_000)].into_iter().chain(rounds).chain([Op::Spin(10_000)]).collect());
    let mut entries = 0;
    world.run_until("all entries are made", |world| {
        entries += world.take_started().iter().filter(|run| *run == "@p/#by").count();
        entries >= 60
    });
    let holder = world.holder();
    let held = bytes_held_by(&mut world, holder);
    assert!(held < 1 << 20, "{held} bytes");
}

#[test]
fn many_rows_are_made_in_slices_while_other_handlers_run() {
    let mut world = world();
    world.take_started();
    let event = world.post("p", write_many_keys_and_count(100));
    let mut batches = 0;
    world.run_until("its entries are made", |world| {
        batches += world.take_started().iter().filter(|run| *run == "@p/#by").count();
        batches >= 2
    });
    world.run_for(10);
    (0..3).for_each(|_| _ = world.run("other", vec![Op::Add(1)]));
    assert!(
        world.take_started().iter().all(|run| run != "@p/#by"),
        "its writes have reached the shared index"
    );
    assert_eq!(world.result(&event), 100 * 256);
    world.finish();
}

#[test]
fn a_run_whose_rows_outgrow_its_memory_fails() {
    let mut world = world();
    let event = world.post("p", write_many_keys_and_count(400));
    let error = world.outcome(&event).unwrap_err();
    assert!(
        error.code == LimitExceeded && error.message.contains("64 MiB of memory for indexes"),
        "{error:?}"
    );
    assert_eq!(world.run("p", vec![count()]), 0);
}

#[test]
fn a_run_that_keeps_changing_the_same_rows_is_charged_for_them() {
    let mut world = world();
    let doc = id("docs/1");
    let round = [Op::SetTo(doc.clone(), HAS_MOST_KEYS), count(), Op::Delete(doc), count()];
    let event = world.post("p", round.iter().cycle().take(4 * 1_100).cloned().collect());
    let error = world.outcome(&event).unwrap_err();
    assert!(error.code == LimitExceeded && error.message.contains("1000 ms of CPU time"), "{error:?}");
}

#[test]
fn a_run_that_lists_ever_more_ranges_fails() {
    let mut world = world();
    let above = |after| Op::List(ListQuery { prefix: "none/".into(), after, limit: None, reverse: false });
    let lists = (0..130_000).map(|n| above(Some(format!("none/{n:0500}").into())));
    let event = world.post("p", [above(None)].into_iter().chain(lists).collect());
    let error = world.outcome(&event).unwrap_err();
    assert!(error.code == LimitExceeded && error.message.contains("ids and ranges"), "{error:?}");
}
