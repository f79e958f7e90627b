use tidewell_model::ErrorCode;
use tidewell_model::message::ReadJob;
use tidewell_model::request::{Commit, Expect, Request, Response, Selection};
use tidewell_model::storage::Table;
use tidewell_model::wave::{DerivedUpdate, IdRange};
use tidewell_store::serve_within;

use crate::expect;
use crate::shorthand::*;
use crate::world::*;

fn list(world: &mut World, range: IdRange, limit: u32) -> (Vec<String>, bool) {
    let docs = expect!(Response::Docs, world.ok("a", Request::Read(Selection::List { range, limit })));
    (docs.docs.iter().map(|(id, _)| id.to_string()).collect(), docs.more)
}

#[test]
fn a_commit_is_all_or_nothing() {
    in_every_mode(|world| {
        let version = world.put("a", "x", "1");
        let expecting = |x, y| {
            let expect = vec![(id("x"), x), (id("y"), y)];
            Request::Commit(Commit { expect, ..commit(&[("x", None), ("y", Some("2"))]) })
        };
        let absent = Expect::Version(0);
        for (x, y) in
            [(absent, absent), (Expect::Version(version + 1), absent), (Expect::Present, Expect::Present)]
        {
            assert_eq!(code_of(world.call("a", expecting(x, y))), ErrorCode::VersionMismatch);
        }
        assert_eq!(world.status("a").seq, version);
        assert_eq!(
            world.ok("a", expecting(Expect::Version(version), absent)),
            Response::Committed(version + 1)
        );
        assert_eq!((world.get("a", "x"), world.get("a", "y")), (None, Some("2".into())));
        assert_eq!(
            code_of(world.call("a", Request::Commit(commit(&[("@p/d", None)])))),
            ErrorCode::InvalidId
        );
    });
}

#[test]
fn a_keyed_commit_keeps_its_first_answer_whichever_it_was() {
    in_every_mode(|world| {
        let keyed = |key: &str| {
            let expect = vec![(id("x"), Expect::Version(0))];
            Request::Commit(Commit { expect, key: Some(key.into()), ..commit(&[("x", Some("1"))]) })
        };
        let (won, lost) = (world.call("a", keyed("won")), world.call("a", keyed("lost")));
        assert!(won.is_ok() && lost.is_err());
        world.ok("a", Request::Commit(commit(&[("x", None)])));
        assert_eq!((world.call("a", keyed("won")), world.call("a", keyed("lost"))), (won, lost));
        assert_eq!(world.get("a", "x"), None);
    });
}

#[test]
fn lists_keep_to_their_space_prefix_and_bounds() {
    in_every_mode(|world| {
        for doc in ["t", "t/1", "t/2", "t/é", "t0", "0"] {
            world.put("a", doc, "1");
        }
        world.put("aa", "t/9", "1");
        let between = |above: &str, below: &str| IdRange {
            prefix: "t/".into(),
            above: Some(above.into()),
            below: Some(below.into()),
        };
        assert_eq!(
            list(world, IdRange::under("t/"), 3),
            (vec!["t/1".into(), "t/2".into(), "t/é".into()], false)
        );
        assert_eq!(list(world, IdRange::under(""), 2), (vec!["0".into(), "t".into()], true));
        assert_eq!(list(world, between("t/1", "t/é"), 9).0, ["t/2"]);
        assert_eq!(list(world, between("a", "z"), 9).0.len(), 3);
        assert_eq!(list(world, between("u", "a"), 9), (vec![], false));
    });
}

#[test]
fn a_list_of_large_documents_comes_in_bounded_pages() {
    let world = &mut World::new(Mode::Warm);
    for doc in ["1", "2", "3", "4", "5"] {
        world.put("a", doc, &"1".repeat(1 << 20));
    }
    assert_eq!(list(world, IdRange::under(""), 100), (vec!["1".into(), "2".into()], true));
    assert_eq!(code_of(world.call("a", read(&["1"; 40]))), ErrorCode::LimitExceeded);
}

#[test]
fn a_space_with_only_documents_needs_no_executor() {
    in_every_mode(|world| {
        world.put("a", "x", "1");
        assert_eq!((world.get("a", "@p/d"), world.status("a").executor), (None, None));
        assert_eq!(world.keys(Table::Queues, "a", 'c'), []);
    });
}

#[test]
fn a_derived_value_is_read_from_the_store_only_while_it_is_current() {
    let asks_executor =
        |world: &mut World| matches!(world.ok("a", read(&["x", "@p/d"])), Response::AskExecutor(_));
    in_every_mode(|world| {
        world.ok("a", deploy("p", code("derives", &["d"], &[])));
        assert!(asks_executor(world));
        world.commit_wave("a", |wave| wave.derived.push(derived("@p/d", "1")));
        assert_eq!(world.release("a"), Response::Released);
        assert_eq!(world.get("a", "@p/d"), Some("1".into()));
        assert_eq!(
            (list(world, IdRange::under("@"), 9).0, list(world, IdRange::under(""), 9).0),
            (vec!["@p/d".into()], vec![])
        );

        world.put("a", "x", "1");
        assert!(world.status("a").executor.is_some() && asks_executor(world));
        assert_eq!(world.release("a"), Response::Done);
        world.commit_wave("a", |wave| {
            wave.derived.push(DerivedUpdate::Mark { id: id("@p/d"), stale: true });
            wave.stale_count = 1;
        });
        assert_eq!(world.release("a"), Response::Released);
        assert!(asks_executor(world));

        world.commit_wave("a", |wave| wave.derived.push(derived("@p/d", "2")));
        world.ok("a", Request::RemoveProgram(name("p")));
        assert!(asks_executor(world));
        world.commit_wave("a", |wave| wave.derived.push(DerivedUpdate::Remove { id: id("@p/d") }));
        assert_eq!(world.get("a", "@p/d"), None);
    });
}

#[test]
fn direct_writes_cannot_outrun_the_executor_without_bound() {
    let world = &mut World::new(Mode::Warm);
    world.ok("a", deploy("p", code("derives", &["d"], &[])));
    let large = "1".repeat(1 << 20);
    let request = || Request::Commit(commit(&[("x", Some(&large))]));
    assert_eq!((0..100).take_while(|_| world.call("a", request()).is_ok()).count(), 64);
    world.commit_wave("a", |_| {});
    assert_eq!(world.keys(Table::Queues, "a", 'c'), []);
    world.ok("a", request());
}

#[test]
fn a_read_that_outgrows_its_room_stops_there_and_tells_what_it_needs() {
    let world = &mut World::new(Mode::Warm);
    let ids = Vec::from_iter((0..30).map(|number| format!("page/{number}")));
    ids.iter().for_each(|id| _ = world.put("a", id, &format!("{:?}", "x".repeat(99_990))));
    let request = Request::Read(Selection::Ids(ids.iter().map(|it| id(it)).collect()));
    let job = ReadJob::on_this_copy(STORE, world.call_id(), Some(name("a")), request);
    let within = |room| serve_within(&job, &world.disk, world.now, &mut |bytes| bytes <= room);
    let reads = world.disk.reads.get();
    let needed = within(250_000).unwrap_err();
    assert!((2_999_000..3_001_000).contains(&needed) && world.disk.reads.get() - reads <= 5, "{needed}");
    assert!(within(3_001_000).is_ok());
}
