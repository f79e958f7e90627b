use tidewell_model::backup::{
    Cursor, CutStep, Pin, PinnedRead, PutBack, RestoreStep, StoredRow, being_restored,
};
use tidewell_model::outbox::Acknowledgement;
use tidewell_model::request::{Commit, Expect, InjectedFault, LoadFault, Refusal, Request, Response};
use tidewell_model::storage::{HashRange, Table};
use tidewell_model::wave::{Verdict, Wave};
use tidewell_model::{ErrorCode, Message};
use tidewell_store::{Contents, Pins};

use crate::secrets::restart_with;
use crate::shorthand::*;
use crate::world::*;
use crate::{carrying, expect, http, keys, pins, tokens};

pub fn take(world: &mut World, step: CutStep) -> Answer {
    let id = world.call_id();
    world.drive(|shard, context| shard.handle(context, CLIENT, Message::Cut { id, hash: 0, step }));
    world.replies[&id.number].clone()
}

/// The hold that the lane tells of.
fn cut(world: &mut World, step: CutStep) -> Option<u64> {
    expect!(Response::Part, take(world, step).unwrap()).hold
}

#[test]
fn a_hold_delays_deliveries_and_one_that_has_lapsed_is_never_taken_for_unbroken() {
    let world = &mut World::new(Mode::Uncached);
    world.install("a");
    world.install("b");
    world.emit("a", vec![send("b", letter("p", "1")); 2]);
    let rows = world.outbox("a", "b");
    let delivery = |index: usize| carrying::delivery("a", "b", &rows[index..=index]);

    let hold = cut(world, CutStep::Hold);
    let call = world.send("b", delivery(0));
    assert_eq!((world.replies.contains_key(&call), world.pending("b").len()), (false, 0));
    assert_eq!(cut(world, CutStep::Release), hold);
    // However many waited, the release writes nothing. Their callers send them again.
    assert_eq!((world.replies[&call].clone(), world.pending("b").len()), (Err(Refusal::Unsure), 0));
    world.ok("b", delivery(0));
    assert_eq!(world.pending("b").len(), 1);

    let hold = cut(world, CutStep::Hold);
    let call = world.send("b", delivery(1));
    world.pass(3_100);
    assert_eq!(world.replies[&call], Err(Refusal::Unsure));
    world.ok("b", delivery(1));
    assert_eq!(world.pending("b").len(), 2);
    // A late copy of the first request.
    cut(world, CutStep::Hold);
    assert_ne!(cut(world, CutStep::Release), hold);
}

#[test]
fn nothing_enters_a_space_during_a_hold_and_all_that_waited_does_after_it() {
    let world = &mut http::requesting(1);
    let seq = world.status("a").seq;
    cut(world, CutStep::Hold);
    let writes = [post("1", None, 0), Request::Commit(commit(&[("doc", Some("1"))])), keys::secret("new")];
    let calls = writes.map(|write| world.send("a", write));
    let job = world.http.pop().unwrap();
    http::answer(world, job, 200);
    assert_eq!((world.status("a").seq, world.get("a", "doc")), (seq, None));
    cut(world, CutStep::Release);
    assert!(calls.iter().all(|call| world.replies[call].is_ok()));
    assert_eq!((world.pending("a").len(), world.get("a", "doc")), (2, Some("1".into())));
}

#[test]
fn handlers_and_timers_go_on_during_a_hold() {
    let world = &mut World::new(Mode::Warm);
    world.install("a");
    world.emit("a", vec![send_later("1", 100, None)]);
    let event = world.post("a").seq;
    let hold = cut(world, CutStep::Hold);
    world.commit_wave("a", |wave| {
        wave.writes.push(write("doc", "1"));
        wave.handled.push(handled(event, vec![send("b", letter("p", "2"))]));
    });
    world.pass(500);
    assert_eq!(world.get("a", "doc").as_deref(), Some("1"));
    assert_eq!((world.pending("a").len(), world.outbox("a", "b").len()), (0, 2));
    assert_eq!(cut(world, CutStep::Release), hold, "the hold has lapsed meanwhile");
}

#[test]
fn a_restore_waits_for_a_hold_and_a_snapshot_with_a_half_restored_space_is_refused_for_good() {
    for step in [RestoreStep::Begin, RestoreStep::PutBack(PutBack::Close)] {
        let world = &mut World::new(Mode::Warm);
        cut(world, CutStep::Hold);
        let call = world.send("a", Request::Restore(7, step));
        assert!(!world.replies.contains_key(&call) && !world.status("a").is_being_restored);
        cut(world, CutStep::Release);
        assert!(world.replies[&call].is_ok());
        assert_eq!(code_of(first_page(world)), ErrorCode::NotFound);
    }
}

pub fn first_page(world: &mut World) -> Answer {
    let (pins, pin, range) = (Pins::new(STORE), Pin { node: STORE, id: 1 }, HashRange::ALL);
    pins::ask(world, &pins, None, PinnedRead::KeepShard(pin, range)).unwrap();
    pins::ask(
        world,
        &pins,
        None,
        PinnedRead::Rows(Cursor { pin, range, era: Default::default(), after: None }),
    )
}

/// Those of the world's only space.
pub fn rows_of(world: &mut World) -> Vec<StoredRow> {
    expect!(Response::Rows, first_page(world).unwrap()).pieces.remove(0).rows
}

pub fn steps_for(rows: Vec<StoredRow>) -> [RestoreStep; 4] {
    let open = RestoreStep::Open(rows[0].value.clone());
    [RestoreStep::Begin, RestoreStep::Write(rows), RestoreStep::Seal, open]
}

#[test]
fn a_space_is_closed_until_its_restore_ends_whoever_leads_and_late_steps_change_nothing() {
    let old = &mut World::new(Mode::Uncached);
    old.install("a");
    old.put("a", "doc", "1");
    old.post("a");
    let rows = rows_of(old);
    let [begin, write, seal, open] = steps_for(rows).map(|step| Request::Restore(7, step));
    in_every_mode(|new| {
        for step in [&begin, &write, &begin, &write, &seal, &begin] {
            new.ok("a", step.clone());
            new.change_leader();
            assert_eq!(new.deliver("b", "a", &[]), Acknowledgement::Failed);
            for request in [read(&["doc"]), post("1", None, 0), Request::Status, Request::Figures] {
                assert_eq!(code_of(new.call("a", request)), ErrorCode::Unavailable);
            }
        }
        assert_eq!(code_of(new.call("a", Request::Restore(8, RestoreStep::Begin))), ErrorCode::BadRequest);
        new.ok("a", open.clone());
        assert_eq!((new.get("a", "doc"), new.pending("a").len()), (Some("1".into()), 1));

        let seq = new.put("a", "doc", "2");
        for step in [&begin, &write, &seal, &open] {
            drop(new.call("a", step.clone()));
        }
        assert_eq!((new.get("a", "doc"), new.status("a").seq), (Some("2".into()), seq));
    });
}

#[test]
fn a_late_step_does_not_close_a_restored_name_that_has_only_keys() {
    let [old, new] = &mut [Mode::Uncached, Mode::Warm].map(|mode| {
        let mut world = World::new(mode);
        world.drive(|shard, context| shard.raise_version(context, 5));
        world
    });
    assert_eq!(code_of(old.call("a", post("1", Some("k"), 0))), ErrorCode::NotFound);
    let steps = steps_for(rows_of(old)).map(|step| Request::Restore(7, step));
    steps.iter().flat_map(|step| [step, step]).for_each(|step| _ = new.ok("a", step.clone()));
    drop(new.call("a", steps[0].clone()));
    new.install("a");
    assert_eq!(code_of(new.call("a", post("1", Some("k"), 0))), ErrorCode::NotFound);
}

#[test]
fn a_space_that_a_whole_restore_has_closed_cannot_be_deleted() {
    let old = &mut World::new(Mode::Uncached);
    old.put("a", "doc", "1");
    let [begin, write, seal, open] = steps_for(rows_of(old)).map(|step| Request::Restore(7, step));
    in_every_mode(|new| {
        for step in [&begin, &write, &seal] {
            new.ok("a", step.clone());
            for _ in 0..2 {
                let delete = Request::Delete { tenant: None, seen: 0, key: None };
                assert_eq!(code_of(new.call("a", delete)), ErrorCode::Unavailable);
                new.change_leader();
            }
        }
        new.ok("a", open.clone());
        assert_eq!(new.get("a", "doc").as_deref(), Some("1"));
    });
}

#[test]
fn a_write_that_comes_before_a_whole_restore_has_closed_its_space_is_kept_and_gets_none_of_the_backup() {
    let old = &mut World::new(Mode::Warm);
    old.put("a", "saved", "1");
    let rows = rows_of(old);
    in_every_mode(|new| {
        new.ok("a", Request::Restore(7, RestoreStep::Check(rows.clone())));
        let seq = new.put("a", "early", "2");
        let [begin, write, seal, open] = steps_for(rows.clone()).map(|step| Request::Restore(7, step));
        for step in [begin, write] {
            assert_eq!(code_of(new.call("a", step)), ErrorCode::BadRequest);
        }
        [seal, open].into_iter().for_each(|step| drop(new.call("a", step)));
        assert_eq!([new.get("a", "early"), new.get("a", "saved")], [Some("2".into()), None]);
        assert_eq!(new.status("a").seq, seq);
    });
}

#[test]
fn a_secret_that_cannot_be_opened_is_found_whatever_its_header_says() {
    let [old, new] = &mut [Mode::Warm; 2].map(World::new);
    old.ok("a", keys::secret("hunter2"));
    // The header then says only that the secrets' state is unknown.
    restart_with(old, "second", None);
    old.pass(10);
    let check = Request::Restore(7, RestoreStep::Check(rows_of(old)));
    restart_with(new, "second", None);
    assert_eq!(code_of(new.call("a", check.clone())), ErrorCode::BadRequest);
    restart_with(new, "second", Some("first"));
    new.ok("a", check);
}

#[test]
fn a_key_of_format_1_begins_its_retention_anew_in_an_older_cluster() {
    let [old, new] = &mut [Mode::Warm; 2].map(World::new);
    old.put("a", "doc", "1");
    let mut rows = rows_of(old);
    // The header of `format-1.txt`, which says that the space has stamps.
    rows[0].value = b"\x01\"\x01\x01\xa6\xfa\x7fO\xb4\xc6>\xa4d\x00\x00\x00\x00\x00\x00\x00\x01\x0b\x1e\x00\x05\x14\x85\x06\x1e\"\x01\x02\x02\x04\x02\x01\xbc\xe6\xf1\xc2\xb14\x01\x94\xa0\xf1\xc2\xb14\x02\x08\x04\x1e\x01\n\x01"[..].into();
    // Stamped at the age of 5 ms.
    let value = [&[1, 5][..], &[0; 8], &[0, 1]].concat().into();
    rows.push(StoredRow { table: Table::History, key: "k\0\x03annkey".into(), value });
    new.jump(10 * RETENTION);
    steps_for(rows).into_iter().for_each(|step| _ = new.ok("a", Request::Restore(7, step)));
    for (wait, keys_left) in [(RETENTION * 3 / 2, 1), (RETENTION, 0)] {
        new.jump(wait);
        new.pass(100);
        assert_eq!(new.keys(Table::History, "a", 'k').len(), keys_left);
    }
}

#[test]
fn a_backup_from_after_finalizing_goes_only_into_a_finalized_cluster() {
    let [old, new] = &mut [Mode::Warm; 2].map(World::new);
    let finalize = |world: &mut World| {
        world.drive(|shard, context| shard.raise_version(context, tidewell_model::version::SIXTH))
    };
    new.drive(|shard, context| shard.raise_version(context, 5));
    finalize(old);
    old.put("a", "doc", "1");
    for step in [RestoreStep::Check(rows_of(old)), RestoreStep::Write(rows_of(old))] {
        let refusal = format!("{:?}", new.call("a", Request::Restore(7, step)));
        assert!(refusal.contains("was saved at version 6, and this cluster has 5"), "{refusal}");
    }
    finalize(new);
    steps_for(rows_of(old)).into_iter().for_each(|step| _ = new.ok("a", Request::Restore(7, step)));
    let doc = rows_of(old).into_iter().find(|row| row.key.ends_with(b"doc")).unwrap();
    assert!(rows_of(new).iter().any(|row| (&row.key, &row.value) == (&doc.key, &doc.value)));
}

#[test]
fn an_injected_fault_is_not_restored() {
    let [old, new] = &mut [Mode::Warm; 2].map(World::new);
    old.put("a", "doc", "1");
    old.ok("a", Request::InjectFault(InjectedFault::Load { prefix: "doc".into(), mode: LoadFault::Fail }));
    steps_for(rows_of(old)).into_iter().for_each(|step| _ = new.ok("a", Request::Restore(7, step)));
    assert_eq!([old, new].map(|world| world.keys(Table::Data, "a", 'x').len()), [1, 0]);
}

#[test]
fn a_space_that_is_being_put_back_holds_up_no_change_of_secret() {
    let world = &mut World::new(Mode::Warm);
    world.ok("a", keys::secret("hunter2"));
    world.ok("a", put_back(1, PutBack::Close));
    restart_with(world, "second", Some("first"));
    assert_eq!(world.shard.stats().spaces_to_reencrypt, 1);
    world.pass(100);
    assert_eq!((world.shard.stats().spaces_to_reencrypt, world.status("a").is_being_restored), (0, true));
}

#[test]
fn a_restore_of_one_space_tells_which_of_the_backups_work_is_still_pending() {
    let world = &mut http::requesting(2);
    world.emit("a", vec![send("b", letter("p", "1")), send_later("2", 9_000_000, None)]);
    (0..2).for_each(|_| _ = world.post("a"));
    let (words, rows): (Vec<_>, _) = Contents::of(rows_of(world)).unwrap().pending.into_iter().unzip();
    world.handle_next("a", Ok(json("1")), vec![]);
    for status in [503, 200] {
        let job = world.http.pop().unwrap();
        http::answer(world, job, status);
    }
    world.ok("a", put_back(1, PutBack::Close));
    let marks = expect!(Response::Restored, world.ok("a", put_back(1, PutBack::Rows(rows)))).unwrap();
    let mut found = Vec::from_iter(
        words.iter().zip(marks.chars()).map(|(it, mark)| format!("{}{mark}", it.split(' ').nth(1).unwrap())),
    );
    found.sort();
    assert_eq!(found, ["POST+", "POST-", "delayed+", "effect+", "event+", "event-"]);
}

#[test]
fn a_timer_that_has_fallen_due_since_the_backup_is_still_pending_behind_its_marker() {
    let world = &mut World::new(Mode::Warm);
    world.install("a");
    world.emit("a", vec![send_later("1", 500, None), send_later("2", 500, None)]);
    let rows = Vec::from_iter(Contents::of(rows_of(world)).unwrap().pending.into_iter().map(|(_, row)| row));
    world.post("a");
    world.pass(1_000);
    world.ok("a", put_back(1, PutBack::Close));
    let marks = expect!(Response::Restored, world.ok("a", put_back(1, PutBack::Rows(rows)))).unwrap();
    assert_eq!(marks, "++");
}

pub fn put_back(run: u64, step: PutBack) -> Request {
    Request::Restore(run, RestoreStep::PutBack(step))
}

#[test]
fn a_space_that_is_being_put_back_runs_nothing_and_keeps_its_work_whoever_leads() {
    in_every_mode(|world| {
        world.install("a");
        world.emit("a", vec![send_later("1", 500, None)]);
        world.post("a");
        let extras = Vec::from_iter((0..4_500).map(|n| format!("extra/{n}")));
        world.ok("a", Request::Commit(commit(&Vec::from_iter(extras.iter().map(|id| (&**id, Some("2")))))));
        let (kept, wave) = (world.put("a", "kept", "1"), world.wave("a"));
        let documents = |after: Option<&str>| {
            let rest = ["a", "kept", "z"].into_iter().filter(|&doc| Some(doc) > after);
            let documents = rest.map(|doc| (id(doc), json("1"))).collect();
            PutBack::Documents { after: after.map(id), documents, is_last: true }
        };

        world.ok("a", put_back(1, PutBack::Close));
        assert_eq!(world.ok("a", Request::Wave(wave.into())), Response::Superseded);
        world.ok("a", put_back(1, documents(None)));
        world.change_leader();
        world.pass(2_000);
        let watch = Request::Watch { targets: Vec::new(), stamp: 1, seen: 0 };
        assert_eq!(world.deliver("b", "a", &[]), Acknowledgement::Failed);
        for request in [read(&["a"]), post("1", None, 0), Request::Commit(commit(&[])), watch] {
            assert_eq!(code_of(world.call("a", request)), ErrorCode::Unavailable);
        }
        let status = world.status("a");
        assert_eq!((status.executor, status.pending_events, status.is_being_restored), (None, 1, true));

        world.ok("a", put_back(2, PutBack::Close));
        assert_eq!(code_of(world.call("a", put_back(1, PutBack::Open))), ErrorCode::NotFound);
        let mut after = None;
        while let Response::Restored(Some(last)) = world.ok("a", put_back(2, documents(after.as_deref()))) {
            after = Some(last);
        }
        world.ok("a", put_back(2, PutBack::Open));
        for late in [1, 2] {
            world.ok("a", put_back(late, PutBack::Close));
        }
        assert_eq!(world.keys(Table::Data, "a", 'd').len(), 3);
        let docs = expect!(Response::Docs, world.ok("a", read(&["a", "kept", "z"]))).docs;
        let versions = Vec::from_iter(docs.iter().map(|(_, doc)| doc.as_ref().unwrap().version));
        assert!(versions[0] > kept && versions[1] == kept && versions[2] > kept, "{versions:?}");
        world.pass(2_000);
        assert_eq!(world.pending("a").len(), 2, "the post, and the timer that fell due");
    });
}

#[test]
fn a_backup_has_each_program_as_its_last_upgrade_left_it() {
    let world = &mut World::new(Mode::Warm);
    let [old, new] = ["old", "new"].map(|source| code(source, &[], &[]));
    world.ok("a", deploy("p", old.clone()));
    world.ok("a", Request::Upgrade { from: old.hash, to: new.clone() });
    assert_eq!(Contents::of(rows_of(world)).unwrap().programs[0].code, new);
}

fn put_back_into(new: &mut World, run: u64, rows: Vec<StoredRow>) {
    let rows = PutBack::Rows(Contents::of(rows).unwrap().of_former_tenants);
    [PutBack::Close, rows, PutBack::Open].into_iter().for_each(|step| _ = new.ok("a", put_back(run, step)));
}

#[test]
fn a_space_that_is_put_back_into_another_cluster_keeps_its_former_tenant_out() {
    let [old, new] = &mut [Mode::Warm; 2].map(World::new);
    old.put("a", "doc", "1");
    keys::delete(old, "a", "deletion");
    old.pass(2_000);
    old.put("a", "doc", "2");
    put_back_into(new, 1, rows_of(old));
    assert_eq!([0, old.status("a").tenant].map(|tenant| tokens::admits(new, tenant, 0)), [false, true]);
    assert!(keys::delete(new, "a", "deletion") && !new.status("a").is_being_deleted);
}

#[test]
fn a_space_that_is_put_back_keeps_its_live_tenant() {
    let world = &mut World::new(Mode::Warm);
    world.put("a", "doc", "1");
    let mut saved = Vec::new();
    let tenants = [0; 2].map(|_| {
        saved.push(rows_of(world));
        tokens::pass_name_on(world)
    });
    for (rows, run) in saved.into_iter().zip(1..) {
        put_back_into(world, run, rows);
        let admitted = [0, tenants[0], tenants[1]].map(|tenant| tokens::admits(world, tenant, 0));
        assert_eq!(admitted, [false, false, true]);
    }
}

#[test]
fn a_restore_waits_while_a_disk_is_nearly_full() {
    let world = &mut World::new(Mode::Uncached);
    let steps =
        [("a", Request::Restore(7, RestoreStep::Write(Vec::new()))), ("b", put_back(1, PutBack::Close))];
    world.ok("a", Request::Restore(7, RestoreStep::Begin));
    world.drive(|shard, context| shard.on_nearly_full_disk(context.now.mono));
    for (space, step) in steps.clone() {
        assert_eq!(code_of(world.call(space, step)), ErrorCode::Overloaded);
    }
    world.pass(3_100);
    steps.into_iter().for_each(|(space, step)| _ = world.ok(space, step));
}

#[test]
fn the_last_steps_of_a_restore_can_be_repeated_for_a_space_that_is_being_deleted() {
    let [old, new] = &mut [Mode::Warm; 2].map(World::new);
    old.put("a", "doc", "1");
    crate::http::set_secret(old);
    keys::delete(old, "a", "deletion");
    let steps = steps_for(rows_of(old));
    let secret =
        rows_of(old).into_iter().find(|row| tidewell_store::Kind::of(row) == tidewell_store::Kind::Secret);
    let check = [RestoreStep::Check(vec![secret.unwrap()])];
    steps
        .iter()
        .chain(&check)
        .chain(&steps[2..])
        .for_each(|step| _ = new.ok("a", Request::Restore(7, step.clone())));
    new.pass(2_000);
    assert!(keys::delete(new, "a", "deletion") && new.get("a", "doc").is_none());
}

#[test]
fn no_restore_gives_out_the_versions_of_another_or_of_the_old_cluster() {
    let old = &mut World::new(Mode::Warm);
    old.put("a", "doc", "1");
    let rows = rows_of(old);
    let whole = steps_for(rows.clone());
    let alone = [PutBack::Close, PutBack::Rows(rows), PutBack::Open].map(RestoreStep::PutBack);
    let mut versions = vec![old.put("a", "doc", "2")];
    for (elections, steps) in [&whole[..], &whole, &alone, &alone].into_iter().enumerate() {
        // Each cluster's leaders draw leaderships of their own.
        let new = &mut World::new(Mode::Warm);
        (0..elections).for_each(|_| new.change_leader());
        steps.iter().for_each(|step| _ = new.ok("a", Request::Restore(7, step.clone())));
        versions.push(new.put("a", "doc", "3"));
    }
    versions.sort();
    assert!(versions.is_sorted_by(|low, high| high - low > 1_000_000), "{versions:?}");
}

#[test]
fn a_space_that_the_backup_lacks_or_has_unwritten_gives_out_no_version_of_the_old_cluster() {
    let [old, new] = &mut [Mode::Warm; 2].map(World::new);
    let refused =
        Commit { expect: vec![(id("doc"), Expect::Present)], key: Some("key".into()), ..commit(&[]) };
    assert_eq!(code_of(old.call("unwritten", Request::Commit(refused))), ErrorCode::VersionMismatch);
    assert_eq!(old.status("unwritten").seq, 0);
    let steps = steps_for(rows_of(old));
    assert_eq!(take(new, CutStep::ReachEra(tidewell_model::era::Era::SECOND)), Err(Refusal::Unsure));
    take(new, CutStep::ReachEra(tidewell_model::era::Era::SECOND)).unwrap();
    steps.into_iter().for_each(|step| _ = new.ok("unwritten", Request::Restore(7, step)));
    new.change_leader();
    for space in ["unwritten", "later"] {
        assert!(new.put(space, "doc", "2") > old.put(space, "doc", "1") + 1_000_000, "{space}");
    }
}

#[test]
fn writers_are_kept_off_while_a_restore_waits_for_the_triggers_of_earlier_writes() {
    let world = &mut World::new(Mode::Warm);
    world.ok("a", deploy("p", code("source", &["d"], &["@p/d"])));
    let write = || Request::Commit(commit(&[("doc", Some("1"))]));
    for request in [put_back(1, PutBack::Close), write()] {
        assert_eq!(code_of(world.call("a", request)), ErrorCode::Unavailable);
    }
    // The command has been interrupted.
    world.pass(1_000);
    world.ok("a", write());
    world.commit_wave("a", |_| {});
    world.ok("a", put_back(2, PutBack::Close));
}

#[test]
fn a_restore_closes_a_space_whose_handlers_keep_its_followed_values_behind() {
    let world = &mut World::new(Mode::Warm);
    world.ok("a", deploy("p", code("source", &["d"], &["@p/d"])));
    assert_eq!(code_of(world.call("a", put_back(1, PutBack::Close))), ErrorCode::Unavailable);
    let wave = Wave { writes: vec![write("doc", "1")], followed_are_current: false, ..world.wave("a") };
    assert_eq!(world.judge("a", wave), Verdict::FollowedFirst);
    let caught_up = world.wave("a");
    world.ok("a", Request::Wave(caught_up.into()));
    assert!(world.status("a").is_being_restored);
    world.ok("a", put_back(1, PutBack::Close));
}

#[test]
fn a_restore_that_waits_does_not_close_a_space_that_is_being_deleted() {
    let world = &mut World::new(Mode::Warm);
    world.ok("a", deploy("p", code("source", &["d"], &["@p/d"])));
    assert_eq!(code_of(world.call("a", put_back(1, PutBack::Close))), ErrorCode::Unavailable);
    let (late, seen) = (world.wave("a"), world.status("a").seq);
    let delete = || Request::Delete { tenant: None, seen, key: None };
    world.ok("a", delete());
    assert_eq!(world.ok("a", Request::Wave(late.into())), Response::Superseded);
    world.pass(2_000);
    assert!(matches!(world.ok("a", delete()), Response::Deleted { is_complete: true, .. }));
    assert!(!world.status("a").is_being_restored);
}

#[test]
fn a_restore_that_has_waited_for_a_former_tenant_leaves_the_next_alone() {
    let world = &mut World::new(Mode::Warm);
    world.ok("a", deploy("p", code("source", &["d"], &["@p/d"])));
    assert_eq!(code_of(world.call("a", put_back(1, PutBack::Close))), ErrorCode::Unavailable);
    let (late, seen) = (world.wave("a"), world.status("a").seq);
    let delete = || Request::Delete { tenant: None, seen, key: None };
    world.ok("a", delete());
    world.pass(700);
    assert!(matches!(world.ok("a", delete()), Response::Deleted { is_complete: true, .. }));
    world.ok("a", Request::Wave(late.into()));
    world.put("a", "doc", "1");
}

#[test]
fn a_deletion_for_a_former_tenant_is_not_called_done_while_a_restore_has_closed_the_name() {
    let world = &mut World::new(Mode::Warm);
    let delete = |world: &mut World, tenant| {
        let seen = world.status("a").seq;
        let request = Request::Delete { tenant: Some(tenant), seen, key: None };
        world.call("a", request.clone())?;
        world.pass(2_000);
        world.call("a", request)
    };
    world.put("a", "doc", "1");
    let Ok(Response::Deleted { next, is_complete: true }) = delete(world, 0) else { panic!() };
    world.ok("a", put_back(1, PutBack::Close));
    assert!(world.status("a").is_being_restored);
    assert_eq!(code_of(delete(world, 0)), ErrorCode::WrongTenant);
    assert!(matches!(delete(world, next), Ok(Response::Deleted { is_complete: true, .. })));
    assert!(!world.status("a").is_being_restored);
}

#[test]
fn a_restore_whose_own_keys_fall_into_a_bad_block_leaves_the_space_open() {
    let steps = [
        PutBack::Close,
        PutBack::KeepOnly { programs: [name("p")].into(), secrets: Default::default() },
        PutBack::Open,
    ];
    let refused = (1..100).filter(|&run| {
        let world = &mut World::new(Mode::Reopened);
        world.install("a");
        world.ok("a", post("1", Some("key"), 0));
        // About one digest in sixteen has that byte.
        world.disk.unreadable = Some("~");
        let is_refused = steps.iter().any(|step| world.call("a", put_back(run, step.clone())).is_err());
        world.disk.unreadable = None;
        assert!(!world.status("a").is_being_restored, "run {run}");
        is_refused
    });
    assert!((1..50).contains(&refused.count()));
}

#[test]
#[should_panic(expected = "known issue: the readable documents stay closed too")]
fn known_issue_a_bad_block_in_an_only_copy_leaves_a_restored_space_closed() {
    let stays_closed = [None, Some("fragile-doc"), Some("fragile-program")].map(|unreadable| {
        let world = &mut World::new(Mode::Uncached);
        world.ok("a", deploy("fragile-program", code("source", &[], &[])));
        world.put("a", "fragile-doc", "1");
        world.ok("a", put_back(1, PutBack::Inspect { after: None }));
        world.ok("a", put_back(1, PutBack::Close));
        world.disk.unreadable = unreadable;
        let steps = [
            PutBack::Close,
            PutBack::KeepOnly { programs: Default::default(), secrets: Default::default() },
            PutBack::Documents { after: None, documents: vec![(id("sound"), json("1"))], is_last: true },
            PutBack::Open,
        ];
        for run in 1..3 {
            _ = steps.iter().try_for_each(|step| world.call("a", put_back(run, step.clone())).map(drop));
        }
        world
            .call("a", read(&["sound"]))
            .is_err_and(|refusal| refusal == Refusal::Error(being_restored(&name("a"))))
    });
    assert!(stays_closed != [false, true, true], "known issue: the readable documents stay closed too");
    assert_eq!(stays_closed, [false; 3]);
}

#[test]
fn a_name_that_was_vacant_in_the_backup_takes_no_token_from_before_the_restore() {
    let [old, new] = &mut [Mode::Warm; 2].map(World::new);
    old.put("a", "doc", "1");
    let in_use = steps_for(rows_of(old));
    crate::keys::delete(old, "a", "key");
    old.pass(500);
    let (deleted, next) = (steps_for(rows_of(old)), old.status("a").tenant);
    *old = World::new(Mode::Warm);
    old.install("b");
    old.emit("b", vec![send("a", letter("p", "1"))]);
    let letters = old.outbox("b", "a");
    *old = World::new(Mode::Warm);
    old.deliver("b", "a", &letters);
    assert!(old.status("a").seq > 0, "the bounce has left nothing");
    let bounced = steps_for(rows_of(old));
    for (steps, tenant, is_vacant, has_bounced) in [
        (Vec::new(), 0, true, false),
        (deleted.into(), next, true, false),
        (bounced.into(), 0, true, true),
        (in_use.into(), 0, false, false),
    ] {
        *new = World::new(Mode::Warm);
        new.drive(|shard, context| shard.raise_version(context, 5));
        let (begin, at) = (CutStep::ReachEra(tidewell_model::era::Era::SECOND), new.now.wall);
        take(new, begin).or_else(|_| take(new, begin)).unwrap();
        steps.into_iter().for_each(|step| _ = new.ok("a", Request::Restore(7, step)));
        let first = name("a").space_hash();
        new.drive(|shard, context| shard.save_age(context, first));
        new.route.range.first = first;
        new.change_leader();
        for _ in ["after a split", "after a write", "under the next leader"] {
            let admitted = [0, at - 1, at].map(|signed_at| crate::tokens::admits(new, tenant, signed_at));
            assert_eq!(admitted, [!is_vacant, !is_vacant, true]);
            new.change_leader();
            new.put("a", "doc", "2");
        }
        // A deletion would wait for the bounce's target, which this world lacks.
        if !has_bounced {
            let unheard_of = crate::tokens::pass_name_on(new);
            assert!(crate::tokens::admits(new, unheard_of, 0));
        }
    }
}

#[test]
fn a_name_that_the_backup_lacks_takes_only_the_restored_clusters_own_key_whatever_the_clocks_say() {
    for lead_of_clocks in [0, 3_600_000] {
        let [old, world] = &mut [Mode::Warm; 2].map(World::new);
        world.drive(|shard, context| shard.raise_version(context, tidewell_model::version::SIXTH));
        let begin = CutStep::ReachEra(tidewell_model::era::Era::SECOND);
        world.now.wall += lead_of_clocks;
        take(world, begin).or_else(|_| take(world, begin)).unwrap();
        world.now.wall -= lead_of_clocks;
        if lead_of_clocks > 0 {
            old.install("b");
            old.emit("b", vec![send("a", letter("p", "1"))]);
            let letters = old.outbox("b", "a");
            *old = World::new(Mode::Warm);
            old.deliver("b", "a", &letters);
            steps_for(rows_of(old)).into_iter().for_each(|step| _ = world.ok("a", Request::Restore(7, step)));
        }
        for _ in ["before a write", "after one"] {
            world.pass(60_000);
            let times = [
                0,
                world.now.wall,
                world.now.wall + 7_200_000,
                tidewell_model::message::Issued::WITH_OWN_KEY,
            ];
            assert_eq!(times.map(|at| crate::tokens::admits(world, 0, at)), [false, false, false, true]);
            world.put("a", "doc", "1");
            world.change_leader();
        }
    }
}
