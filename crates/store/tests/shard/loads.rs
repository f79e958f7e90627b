use tidewell_model::Message;
use tidewell_model::hops::Hops;
use tidewell_model::load::{Load, LoadBatch, Loaded};
use tidewell_model::request::{InjectedFault, LoadFault, Refusal, Request, Response};
use tidewell_model::wave::{DerivedUpdate, GraphNode, IdRange, Input};

use crate::expect;
use crate::shorthand::*;
use crate::world::*;

fn with_a_lease(scenario: impl Fn(&mut World)) {
    in_every_mode(|world| {
        world.install("a");
        world.post("a");
        scenario(world);
    });
}

fn inject(world: &mut World, prefix: &str, mode: LoadFault) {
    world.ok("a", Request::InjectFault(InjectedFault::Load { prefix: prefix.into(), mode }));
}

fn range(prefix: &str, above: Option<&str>, below: Option<&str>, reverse: bool) -> Load {
    let range = IdRange { prefix: prefix.into(), above: above.map(Into::into), below: below.map(Into::into) };
    Load::Range { range, reverse, limit: 2 }
}

#[test]
fn a_load_is_answered_only_in_its_epoch_and_at_its_seq() {
    with_a_lease(|world| {
        let batch = |number, min_seq| {
            Request::Load(LoadBatch {
                max_bytes: u32::MAX,
                epoch: epoch(number),
                min_seq,
                loads: vec![Load::Doc(id("x"))],
            })
        };
        assert_eq!(expect!(Response::Loaded, world.ok("a", batch(1, 2))).loaded, [Loaded::Doc(None)]);
        assert_eq!(
            (world.call("a", batch(1, 3)), world.call("a", batch(2, 0))),
            (Err(Refusal::Unsure), Err(Refusal::Unsure))
        );
        world.ok("a", Request::InjectFault(InjectedFault::Evict));
        assert_eq!(world.ok("a", batch(1, 0)), Response::Superseded);
    });
}

#[test]
fn a_cold_executor_can_load_all_that_it_needs() {
    with_a_lease(|world| {
        let seqs = ["t/1", "t/2", "t/3"].map(|doc| world.put("a", doc, "1"));
        let node = GraphNode { inputs: vec![Input::Doc(id("t/1"))], stale: false };
        world.commit_wave("a", |wave| {
            wave.seen = seqs[0];
            wave.derived.push(DerivedUpdate::Set {
                is_initial: false,
                id: id("@p/d"),
                value: None,
                node: Some(node.clone()),
                hops: Hops::NONE,
            });
            wave.derived.push(DerivedUpdate::Mark { id: id("@p/d"), stale: true });
        });
        world.emit("a", vec![]);
        let late = world.put("a", "t/3", "2");

        let changes = expect!(Loaded::Changes, world.load_one("a", Load::Changes { after: 0 }));
        assert_eq!(changes.items.iter().map(|change| change.seq).collect::<Vec<_>>(), [late]);
        let graph = expect!(Loaded::Graph, world.load_one("a", Load::Graph { after: None }));
        assert_eq!(graph.items, [(id("@p/d"), GraphNode { stale: true, ..node })]);
        let docs = expect!(Loaded::Range, world.load_one("a", range("t/", None, None, true)));
        assert_eq!(
            (docs.items, docs.more),
            (vec![(id("t/3"), late, json("2")), (id("t/2"), seqs[1], json("1"))], true)
        );
        assert_eq!(
            expect!(Loaded::Programs, world.load_one("a", Load::Programs { after: None })).items.len(),
            1
        );
    });
}

#[test]
fn a_large_batch_is_answered_in_part() {
    with_a_lease(|world| {
        world.put("a", "x", &"1".repeat(1 << 20));
        assert_eq!(world.load("a", vec![Load::Doc(id("x")); 100]).loaded.len(), 2);
    });
}

#[test]
fn injected_faults_hit_absent_documents_and_overlapping_ranges_but_not_clients() {
    with_a_lease(|world| {
        world.put("a", "t/x/1", "1");
        inject(world, "t/x/", LoadFault::Fail);
        let hit = [
            Load::Doc(id("t/x/absent")),
            range("", None, None, false),
            range("t/x/1", None, None, false),
            range("t/", Some("t/x/5"), None, false),
        ];
        assert_eq!(world.load("a", hit.to_vec()).loaded, vec![Loaded::Unreadable; 4]);
        let spared = vec![
            Load::Doc(id("t/y")),
            range("u", None, None, false),
            range("t/", Some("t/y"), None, false),
            range("t/", None, Some("t/x/"), false),
        ];
        assert!(!world.load("a", spared).loaded.contains(&Loaded::Unreadable));
        assert_eq!(world.get("a", "t/x/1"), Some("1".into()));

        world.reopen();
        let id = world.call_id();
        world.drive(|shard, context| shard.handle(context, CLIENT, Message::ClearFaults { id, hash: 0 }));
        assert_eq!(world.replies[&id.number], Ok(Response::FaultsCleared(u64::MAX)));
        assert!(!world.load("a", hit.to_vec()).loaded.contains(&Loaded::Unreadable));
    });
}

#[test]
fn an_outage_ends_by_itself_and_a_delay_holds_back_only_its_own_loads() {
    with_a_lease(|world| {
        inject(world, "flaky", LoadFault::Flaky(500));
        inject(world, "slow", LoadFault::Delay(300));
        let mut load = |ids: &[&str], after| {
            world.pass(after);
            (world.load("a", ids.iter().map(|doc| Load::Doc(id(doc))).collect()).loaded, world.last_delay)
        };
        assert_eq!(load(&["flaky"], 490), (vec![Loaded::Unavailable], 0));
        assert_eq!(load(&["flaky"], 10), (vec![Loaded::Doc(None)], 0));
        assert_eq!(load(&["slow"], 0), (vec![Loaded::Doc(None)], 300));
        assert_eq!(load(&["slow", "other"], 0), (vec![Loaded::Unavailable, Loaded::Doc(None)], 0));
    });
}

#[test]
fn a_load_within_a_run_is_only_for_the_present_holder_at_the_present_seq() {
    let world = &mut World::new(Mode::Warm);
    world.install("a");
    world.post("a");
    let (seq, space) = (world.put("a", "x", "1"), &name("a"));
    let version = |epoch, seq| {
        let at = tidewell_model::near::Standpoint { space, epoch, seq };
        world.shard.load_at_once(&world.disk, at, &id("x")).map(|found| found.unwrap().version)
    };
    assert_eq!(
        [version(epoch(1), seq), version(epoch(1), seq - 1), version(epoch(0), seq)],
        [Some(seq), None, None]
    );
}
