use std::sync::Arc;

use tidewell_model::feed::FeedItem;
use tidewell_model::request::{InjectedFault, Refusal, Request, Response};
use tidewell_model::storage::Table;
use tidewell_model::wave::{Handled, IdRange, ReadSet, Verdict, Wave};
use tidewell_model::{EventErrorCode, Message, limits};

use crate::expect;
use crate::shorthand::*;
use crate::world::*;

/// A wave that handles a new event, writes `out` and sends one effect.
fn busy_wave(world: &mut World) -> Wave {
    let seq = world.post("a").seq;
    let handled = vec![handled(seq, vec![send("b", letter("p", "1"))])];
    Wave { writes: vec![write("out", "1")], handled, ..world.wave("a") }
}

fn direct_write(world: &mut World) -> u64 {
    world.send("a", Request::Commit(commit(&[("x", Some("1"))])))
}

fn take_turn(world: &mut World) -> u64 {
    let epoch = world.status("a").epoch;
    expect!(Response::Turn, world.ok("a", Request::TakeTurn { epoch }))
}

#[test]
fn a_wave_commits_whole_and_the_feed_shows_it() {
    in_every_mode(|world| {
        world.install("a");
        let wave = busy_wave(world);
        world.take_items();
        assert_eq!(world.judge("a", wave), Verdict::Committed);
        let [FeedItem::Wave(fate)] = &world.take_items()[..] else { panic!() };
        let docs = expect!(Response::Docs, world.ok("a", read(&["out"])));
        assert_eq!(docs.docs[0].1.as_ref().unwrap().version, fate.seq);
        assert_eq!((world.outbox("a", "b").len(), world.pending("a")), (1, vec![]));
    });
}

/// Checking only what a wave wrote would let write skew through.
#[test]
fn a_wave_conflicts_on_what_it_only_read() {
    let docs = |doc| ReadSet { docs: vec![id(doc)], ..ReadSet::default() };
    let range = |above: Option<&str>, below: Option<&str>| {
        let range =
            IdRange { prefix: "t/".into(), above: above.map(Into::into), below: below.map(Into::into) };
        ReadSet { ranges: vec![range], ..ReadSet::default() }
    };
    let cases = [
        (docs("t/5"), Verdict::Conflict),
        (docs("t/6"), Verdict::Committed),
        (docs("seen"), Verdict::Committed),
        (range(None, None), Verdict::Conflict),
        (range(Some("a"), Some("t/6")), Verdict::Conflict),
        (range(Some("t/5"), None), Verdict::Committed),
        (range(None, Some("t/5")), Verdict::Committed),
        (ReadSet { programs: vec![name("p")], ..ReadSet::default() }, Verdict::Committed),
        (ReadSet { programs: vec![name("q")], ..ReadSet::default() }, Verdict::Conflict),
        (ReadSet { all_programs: true, ..ReadSet::default() }, Verdict::Conflict),
    ];
    for (reads, verdict) in cases {
        in_every_mode(|world| {
            world.install("a");
            world.post("a");
            world.put("a", "seen", "1");
            let wave = Wave { reads: reads.clone(), ..busy_wave(world) };
            world.ok("a", Request::Commit(commit(&[("b", None), ("t/5", Some("1")), ("u", None)])));
            world.ok("a", deploy("q", code("q", &[], &[])));
            assert_eq!(world.judge("a", wave), verdict, "{reads:?}");
            let has_committed = verdict == Verdict::Committed;
            assert_eq!(world.get("a", "out").is_some(), has_committed);
            assert_eq!(world.status("a").pending_effects, u64::from(has_committed));
            assert_eq!(world.keys(Table::Queues, "a", 'c').len(), if has_committed { 2 } else { 3 });
        });
    }
}

/// A wave that is refused without a recorded fate would be sent again for ever.
#[test]
fn a_wave_that_can_never_commit_gets_a_final_fate_and_the_next_commits() {
    in_every_mode(|world| {
        world.install("a");
        let wave = busy_wave(world);
        let run = wave.handled[0].clone();
        for runs in [vec![run.clone(), handled(999, vec![])], vec![run.clone(), run.clone()]] {
            let invalid = Wave { handled: runs, number: world.wave("a").number, ..wave.clone() };
            assert_eq!(world.judge("a", invalid.clone()), Verdict::Invalid);
            assert_eq!(world.judge("a", Wave { handled: vec![run.clone()], ..invalid }), Verdict::Invalid);
        }
        assert_eq!((world.get("a", "out"), world.pending("a").len()), (None, 1));
        assert_eq!(world.judge("a", Wave { number: 3, ..wave.clone() }), Verdict::Committed);
        assert_eq!(world.judge("a", Wave { number: 4, ..wave }), Verdict::Invalid);
    });
}

/// The resend is told that the lease has moved; the next holder must not find the event again.
#[test]
fn work_is_not_redone_when_a_reply_is_lost_and_the_lease_moves() {
    in_every_mode(|world| {
        world.install("a");
        let committed = busy_wave(world);
        world.judge("a", committed.clone());
        let late = busy_wave(world);
        world.ok("a", Request::InjectFault(InjectedFault::Evict));
        let before = world.disk.tables.clone();
        for wave in [&committed, &late] {
            assert_eq!(world.ok("a", Request::Wave(Arc::new(wave.clone()))), Response::Superseded);
        }
        assert_eq!(world.disk.tables, before);
        assert_eq!(
            world.pending("a").iter().map(|event| event.seq).collect::<Vec<_>>(),
            [late.handled[0].seq]
        );
    });
}

#[test]
fn a_resent_wave_does_not_put_delivered_rows_back() {
    in_every_mode(|world| {
        world.install("a");
        world.install("b");
        let wave = busy_wave(world);
        world.judge("a", wave.clone());
        world.drain("a", "b");
        world.feeds.clear();
        let before = world.disk.tables.clone();
        assert_eq!(world.judge("a", wave), Verdict::Committed);
        assert_eq!((&world.disk.tables, world.feeds.len()), (&before, 1));
    });
}

#[test]
fn a_warm_event_costs_one_read_and_few_writes() {
    let world = &mut World::new(Mode::Warm);
    world.install("a");
    let mut wave = busy_wave(world);
    world.judge("a", wave.clone());
    world.put("a", "x", "1");
    let (reads, writes) = (world.disk.reads.get(), world.disk.writes);
    let seq = expect!(Response::Event, world.ok("a", post("1", Some("k"), 0))).seq;
    assert_eq!((world.disk.reads.get() - reads, world.disk.writes - writes), (1, 3));
    (wave.number, wave.handled[0].seq, wave.reads.docs) = (2, seq, vec![id("out")]);
    world.ok("a", Request::Wave(Arc::new(wave)));
    assert_eq!((world.disk.reads.get() - reads, world.disk.writes - writes), (1, 9));
    assert_eq!(world.pending("a"), []);
}

/// A long run would otherwise lose every retry to a small writer.
#[test]
fn a_turn_lets_a_losing_wave_commit_and_then_all_writers_through() {
    let world = &mut World::new(Mode::Warm);
    world.install("a");
    let in_flight = busy_wave(world);
    world.put("a", "x", "0");
    let turn = take_turn(world);
    let writers =
        [direct_write(world), direct_write(world), world.send("a", Request::RemoveProgram(name("p")))];
    world.judge("a", in_flight);
    world.pass(1_000);
    assert_eq!((take_turn(world), world.replies.len()), (turn, 0));
    world.commit_wave("a", |wave| wave.reads.docs.push(id("x")));
    let seqs = writers.map(|call| expect!(Response::Committed, world.replies[&call].clone().unwrap()));
    assert!(seqs.is_sorted() && seqs[0] > turn);
}

#[test]
fn a_wave_takes_the_next_turn_after_the_writers_that_waited_and_its_late_copy_takes_none() {
    let world = &mut World::new(Mode::Warm);
    world.install("a");
    world.post("a");
    take_turn(world);
    let earlier = direct_write(world);
    let wave = Request::Wave(Wave { takes_turn: true, ..world.wave("a") }.into());
    let turn = expect!(Response::Turn, world.ok("a", wave.clone()));
    assert_eq!(world.replies[&earlier], Ok(Response::Committed(turn)));

    let later = direct_write(world);
    assert_eq!(world.ok("a", wave.clone()), Response::Turn(turn));
    assert!(!world.replies.contains_key(&later));
    world.commit_wave("a", |_| {});
    assert!(world.replies[&later].is_ok());
    assert_eq!(world.ok("a", wave), Response::Done);
    world.put("a", "x", "2");
}

#[test]
fn an_unused_turn_lapses_and_the_next_is_longer() {
    let world = &mut World::new(Mode::Warm);
    world.install("a");
    world.post("a");
    for length in [2_000, 4_000, 8_000, 16_000, 32_000, 64_000] {
        take_turn(world);
        let writer = direct_write(world);
        world.pass(length - 10);
        assert!(!world.replies.contains_key(&writer));
        world.pass(10);
        assert!(world.replies[&writer].is_ok());
    }
}

#[test]
fn a_turn_ends_with_its_lease_or_its_leader() {
    let world = &mut World::new(Mode::Warm);
    world.install("a");
    world.post("a");
    take_turn(world);
    let writer = direct_write(world);
    world.ok("a", Request::InjectFault(InjectedFault::Evict));
    assert!(world.replies[&writer].is_ok());
    take_turn(world);
    let writer = direct_write(world);
    world.reopen();
    assert_eq!(world.replies[&writer], Err(Refusal::Elsewhere(None)));
}

#[test]
fn a_late_copy_of_a_request_for_a_turn_blocks_nobody() {
    let world = &mut World::new(Mode::Warm);
    world.install("a");
    world.post("a");
    let late = Message::Call {
        id: world.call_id(),
        space: name("a"),
        request: Request::TakeTurn { epoch: epoch(1) },
        issued: None,
    };
    take_turn(world);
    world.commit_wave("a", |_| {});
    world.drive(|shard, context| shard.handle(context, CLIENT, late));
    world.put("a", "x", "1");
}

/// A log entry that no message can carry would stop the whole shard.
#[test]
fn a_small_wave_whose_failures_would_make_a_huge_commit_is_refused() {
    let world = &mut World::new(Mode::Warm);
    world.install("a");
    let payload = "1".repeat(250_000);
    let runs = (0..200).map(|_| {
        let seq = expect!(Response::Event, world.ok("a", post(&payload, None, 0))).seq;
        Handled { outcome: failed(EventErrorCode::HandlerThrew), ..handled(seq, vec![]) }
    });
    let handled: Vec<_> = runs.collect();
    let wave = Wave { handled: handled.clone(), ..world.wave("a") };
    assert_eq!((world.judge("a", wave), world.failures("a")), (Verdict::TooLarge, vec![]));
    world.commit_wave("a", |wave| wave.handled = handled[..100].to_vec());
}

#[test]
fn a_wave_of_one_run_is_refused_too_if_it_would_outgrow_a_log_entry() {
    let world = &mut World::new(Mode::Warm);
    world.install("a");
    let megabyte = format!("\"{}\"", "x".repeat(1 << 20));
    let writes = (0..=limits::EDIT_BYTES >> 20).map(|n| write(&n.to_string(), &megabyte)).collect();
    let wave = Wave { writes, ..busy_wave(world) };
    assert_eq!(world.judge("a", wave), Verdict::TooLarge);
    assert_eq!((world.get("a", "0"), world.pending("a").len()), (None, 1));
}

#[test]
fn a_refused_wave_undoes_no_acceptance_of_the_same_edit_and_a_repeat_finds_the_event_there() {
    for mode in [Mode::Warm, Mode::Uncached] {
        let world = &mut World::new(mode);
        world.install("a");
        world.emit("a", vec![]);
        let (mut wave, megabyte) = (world.wave("a"), format!("\"{}\"", "x".repeat(1 << 20)));
        wave.writes = (0..=limits::EDIT_BYTES >> 20).map(|n| write(&n.to_string(), &megabyte)).collect();
        wave.handled.push(handled(wave.seen + 1, vec![]));
        let requests = [post("0", Some("key"), 900), post("0", Some("key"), 900), Request::Wave(wave.into())];
        let calls = requests.map(|request| (world.call_id(), request));
        let numbers = [calls[0].0.number, calls[1].0.number];
        world.drive(|shard, context| {
            for (id, request) in calls {
                shard.handle(context, CLIENT, Message::Call { id, space: name("a"), request, issued: None });
            }
        });
        assert_eq!(world.load("a", Vec::new()).last_wave.unwrap().verdict, Verdict::TooLarge);
        assert_eq!(world.pending("a").len(), 1);
        world.handle_next("a", Ok(json("7")), vec![]);
        for number in numbers {
            let status = expect!(Response::Event, world.replies.remove(&number).unwrap().unwrap());
            assert_eq!(status.finished.unwrap().0, Ok(json("7")));
        }
    }
}
