//! The limit on what a space stores.

use tidewell_model::backup::{PutBack, RestoreStep};
use tidewell_model::bounds::{BoundsChange, Can};
use tidewell_model::event::{Event, Failure, LogLevel, LogLine, ReplyTo};
use tidewell_model::outbox::{Effect, Letter};
use tidewell_model::request::{Commit, Refusal, Request, Response};
use tidewell_model::storage::Table;
use tidewell_model::version::SIXTH;
use tidewell_model::wave::{DerivedUpdate, Handled, Verdict};
use tidewell_model::{DocId, ErrorCode, EventErrorCode};

use crate::carrying::only_acknowledgement;
use crate::shorthand::*;
use crate::world::*;

const LIMIT: usize = 1 << 20;

fn limited(mode: Mode) -> World {
    let mut world = World::new(mode);
    world.space_bytes = LIMIT as u64;
    world.reopen();
    world.install("a");
    world.install("b");
    world
}

fn text(bytes: usize) -> String {
    format!("\"{}\"", "x".repeat(bytes))
}

fn takes_a_write(world: &mut World, doc: &str, bytes: usize) -> bool {
    let taken = world.call("a", Request::Commit(commit(&[(doc, Some(&text(bytes)))]))).is_ok();
    world.pass(10);
    taken
}

#[test]
fn small_writes_count_although_the_leader_forgets_the_space_between_them() {
    let world = &mut limited(Mode::Uncached);
    let taken = (0..3_000).take_while(|number| takes_a_write(world, &number.to_string(), 1_000)).count();
    assert!((900..1_200).contains(&taken), "{taken}");
}

/// The store cannot tell a client that tries again from a first attempt that was held up on its way.
#[test]
fn a_full_space_says_that_its_refusal_leaves_the_key_open() {
    let world = &mut limited(Mode::Warm);
    assert!((0..3).all(|number| takes_a_write(world, &number.to_string(), LIMIT * 2 / 5)));
    let refusal = crate::expect!(Refusal::Error, world.call("a", post("1", Some("k"), 0)).unwrap_err());
    assert!(refusal.code == ErrorCode::LimitExceeded && refusal.leaves_key_open());
    world.ok("a", Request::Commit(commit(&[("0", None), ("1", None)])));
    assert!((0..1_000).any(|_| takes_a_write(world, "small", 1)));
    world.ok("a", post("1", Some("k"), 0));
}

#[test]
fn a_full_space_takes_no_upgrade() {
    let world = &mut limited(Mode::Warm);
    assert!((0..10).any(|number| !takes_a_write(world, &number.to_string(), LIMIT / 2)));
    let upgrade = Request::Upgrade { from: code("plain", &[], &[]).hash, to: code("new", &[], &[]) };
    assert_eq!(code_of(world.call("a", upgrade)), ErrorCode::LimitExceeded);
}

#[test]
fn spaces_that_are_full_of_letters_to_themselves_or_each_other_can_be_emptied() {
    for pairs in [&[("a", "a")][..], &[("a", "b"), ("b", "a")]] {
        let world = &mut limited(Mode::Warm);
        for &(source, target) in pairs {
            world.emit(source, vec![send(target, letter("p", &text(LIMIT / 4))); 6]);
        }
        world.pass(3_000);
        assert!(!takes_a_write(world, "doc", 1));
        for &(source, target) in pairs.iter().cycle().take(8) {
            world.drain(source, target);
            while !world.pending(target).is_empty() {
                let event = world.handle_next(target, failed(EventErrorCode::HandlerThrew), vec![]);
                world.ok(target, Request::DismissFailure(event.id));
            }
            world.pass(3_000);
        }
        assert!(pairs.iter().all(|&(source, target)| world.outbox(source, target).is_empty()));
        takes_a_write(world, "doc", 1);
        world.pass(3_000);
        assert!(takes_a_write(world, "doc", 1));
    }
}

#[test]
fn documents_that_were_put_back_count_once_before_an_executor_has_seen_them() {
    let world = &mut limited(Mode::Warm);
    world.ok("a", deploy("p", code("deriving", &["d"], &[])));
    let documents = vec![(id("large"), json(&text(LIMIT * 6 / 10)))];
    for step in [PutBack::Close, PutBack::Documents { after: None, documents, is_last: true }, PutBack::Open]
    {
        world.ok("a", Request::Restore(1, RestoreStep::PutBack(step)));
    }
    world.pass(3_000);
    assert!(takes_a_write(world, "doc", 1));
    world.emit("a", vec![]);
}

fn fill(world: &mut World, space: &str) {
    ["big/0", "big/1"].iter().for_each(|doc| _ = world.put(space, doc, &text(LIMIT * 6 / 10)));
    world.pass(3_000);
}

fn empty(world: &mut World) {
    world.ok("a", Request::Commit(commit(&[("big/0", None), ("big/1", None)])));
    world.pass(15_000);
}

#[test]
fn replies_requests_and_ticks_wait_for_room() {
    let world = &mut limited(Mode::Warm);
    crate::http::set_secret(world);
    world.ok("a", deploy("q", crate::schedules::ticking("* * * * *")));
    let asking = Letter { reply_to: reply_to(), ..letter("p", "1") };
    world.emit("a", vec![send("b", asking), crate::http::request()]);
    world.drain("a", "b");
    world.handle_next("b", Ok(json("1")), vec![]);
    fill(world, "a");
    let (job, pending) = (world.http.remove(0), world.pending("a").len());
    crate::http::answer(world, job, 503);
    world.drain("b", "a");
    world.pass(70_000);
    assert_eq!((world.pending("a").len(), world.http.len(), world.outbox("b", "a").len()), (pending, 0, 1));

    empty(world);
    world.drain("b", "a");
    assert_eq!((world.pending("a").len(), world.http.len(), world.outbox("b", "a").len()), (2, 1, 0));
}

#[test]
fn a_full_space_keeps_only_so_many_answers_that_free_nothing() {
    for writes in [&[][..], &[("absent", None)]] {
        let world = &mut limited(Mode::Uncached);
        fill(world, "a");
        let keyed = |key: usize, writes| {
            Request::Commit(Commit { key: Some(key.to_string().into()), ..commit(writes) })
        };
        let kept = (0..5_000).take_while(|&key| world.call("a", keyed(key, writes)).is_ok()).count();
        assert!((500..2_500).contains(&kept), "{kept}");
        world.ok("a", keyed(5_000, &[("big/0", None)]));
    }
}

#[test]
fn a_full_space_lets_its_program_be_paused_and_commits_runs_that_add_nothing() {
    let world = &mut limited(Mode::Warm);
    world.post("a");
    fill(world, "a");
    world.handle_next("a", Ok(json("1")), vec![]);
    let (code, config, accept_from, annotation) = Default::default();
    let bounds = BoundsChange { is_paused: Some(true), ..Default::default() };
    world.ok("a", Request::Deploy { program: name("p"), code, config, accept_from, annotation, bounds });
    assert!(!takes_a_write(world, "doc", 1));
}

#[test]
fn spaces_that_are_full_only_with_their_letters_do_not_wait_for_each_other() {
    let world = &mut limited(Mode::Warm);
    for (source, target) in [("a", "b"), ("b", "a")] {
        world.put(source, "doc", &text(LIMIT * 7 / 10));
        world.emit(source, vec![send(target, letter("p", &text(LIMIT / 5))); 3]);
    }
    world.pass(3_000);
    assert!(!takes_a_write(world, "more", 1));
    world.drain("a", "b");
    assert_eq!(world.pending("b").len(), 3);
}

#[test]
fn a_listing_of_many_spaces_delays_no_count_that_the_limit_needs() {
    let world = &mut limited(Mode::Warm);
    for space in (0..200).map(|number| format!("s{number}")) {
        world.put(&space, "doc", &text(20_000));
        world.send(&space, Request::Figures);
    }
    fill(world, "a");
    assert!(!takes_a_write(world, "doc", 1));
}

#[test]
fn the_first_listing_of_a_large_space_shows_what_it_holds_and_not_all_that_it_has_written() {
    for (writes, docs) in [(30, 3), (600, 400)] {
        let world = &mut World::new(Mode::Warm);
        for round in 0..writes {
            world.put("a", &(round % docs).to_string(), &text(1_000_000 + round));
        }
        assert_eq!(
            crate::expect!(Response::Figures, world.ok("a", Request::Figures)).bytes / 1_000_000,
            docs as u64
        );
    }
}

#[test]
fn a_full_space_has_room_as_soon_as_its_limit_is_raised() {
    let world = &mut limited(Mode::Warm);
    fill(world, "a");
    assert!(!takes_a_write(world, "doc", 1));
    world.drive(|shard, _| shard.set_space_bytes(10 * LIMIT as u64));
    assert!(takes_a_write(world, "doc", 1));
}

#[test]
fn a_space_far_over_its_limit_is_listed_with_its_size_as_it_shrinks() {
    let world = &mut limited(Mode::Warm);
    (0..12).for_each(|doc| _ = world.put("a", &doc.to_string(), &text(1_000_000)));
    for megabytes in [12, 11] {
        world.pass(3_000);
        assert_eq!(
            crate::expect!(Response::Figures, world.ok("a", Request::Figures)).bytes / 1_000_000,
            megabytes
        );
        world.ok("a", Request::Commit(commit(&[("0", None)])));
    }
}

#[test]
fn a_new_leader_grants_a_full_space_no_new_allowance_but_room_does() {
    let world = &mut limited(Mode::Warm);
    let mut keys = 0..;
    let mut answers_kept = |world: &mut World| {
        let keyed = |key: usize| Request::Commit(Commit { key: Some(key.to_string().into()), ..commit(&[]) });
        keys.by_ref().take(5_000).take_while(|&key| world.call("a", keyed(key)).is_ok()).count()
    };
    for _ in 0..2 {
        fill(world, "a");
        assert!((500..2_500).contains(&answers_kept(world)));
        world.change_leader();
        assert_eq!(answers_kept(world), 0);
        empty(world);
    }
}

#[test]
fn the_lines_that_confined_programs_push_aside_stay_within_their_share() {
    let world = &mut limited(Mode::Warm);
    let mut seqs = Vec::new();
    for program in (0..30).map(|number| format!("p{number}")) {
        let (mut deploy, mut post) = (deploy(&program, code("plain", &[], &[])), post("1", None, 0));
        if let (Request::Deploy { bounds, .. }, Request::Post { program: to, .. }) = (&mut deploy, &mut post)
        {
            (bounds.can, *to) = (Some(Some(Default::default())), name(&program));
        }
        world.ok("a", deploy);
        seqs.push(crate::expect!(Response::Event, world.ok("a", post)).seq);
    }
    for seq in seqs {
        let logs = vec![LogLine { level: LogLevel::Info, text: "x".repeat(1_000) }; 100];
        world.commit_wave("a", |wave| wave.handled.push(Handled { logs, ..handled(seq, vec![]) }));
        world.pass(100);
    }
    assert!((700..900).contains(&world.keys(Table::History, "a", 'L').len()));
    let page = crate::expect!(Response::Logs, world.ok("a", Request::Logs { after: 0, limit: 1 }));
    assert!(page.items[0].number == 1 && takes_a_write(world, "doc", 1));
}

#[test]
fn an_index_of_a_full_space_may_always_lower_its_totals() {
    let world = &mut limited(Mode::Warm);
    let set_totals = |world: &mut World, total: &str| {
        let id = |number| DocId::index_row(&format!("@#p/#by/n{number:0>500}"));
        let rows = (0..3_000).map(|number| DerivedUpdate::Row { id: id(number), value: Some(json(total)) });
        world.commit_wave("a", |wave| wave.derived.extend(rows));
    };
    world.post("a");
    set_totals(world, "2");
    world.pass(100);
    assert!(!takes_a_write(world, "doc", 1));
    set_totals(world, "1");
}

fn with_confined_triggers() -> World {
    let mut world = limited(Mode::Warm);
    finalize(&mut world);
    confine(&mut world, "q", &["d", "do", "doc"]);
    world
}

fn finalize(world: &mut World) {
    world.drive(|shard, context| shard.raise_version(context, SIXTH));
}

fn confine(world: &mut World, program: &str, prefixes: &[&str]) {
    let mut deploy = deploy(program, code(&format!("following {prefixes:?}"), &[], prefixes));
    if let Request::Deploy { bounds, .. } = &mut deploy {
        bounds.can = Some(Some(Can::parse(&["read"]).unwrap()));
    }
    world.ok("a", deploy);
}

#[test]
fn confined_triggers_get_their_events_in_the_last_eighth_of_a_space_and_take_none_of_it() {
    let world = &mut with_confined_triggers();
    world.put("a", "big/0", &text(LIMIT * 9 / 10));
    world.put("a", "doc", "1");
    (0..3).for_each(|_| _ = world.handle_next("a", Ok(json("1")), vec![]));
    world.pass(3_000);
    assert!(takes_a_write(world, "doc", LIMIT / 30));
    world.pass(3_000);
    assert!(world.pending("a").len() == 3 && takes_a_write(world, "other", 1));
}

fn stored_bytes(world: &World) -> usize {
    // A holder would consume these.
    let changes = world.keys(Table::Queues, "a", 'c');
    let rows = world.disk.tables.0.iter().filter(|(key, _)| !changes.contains(key));
    rows.map(|((_, key), row)| key.len() + row.len()).sum()
}

/// Only the events of `q` fail. Returns the others.
fn run_all(world: &mut World) -> Vec<Event> {
    let mut others = Vec::new();
    while let Some(event) = world.pending("a").first() {
        match event.program.as_str() {
            "q" => _ = world.handle_next("a", failed(EventErrorCode::HandlerThrew), vec![]),
            _ => others.push(world.handle_next("a", Ok(json("1")), vec![])),
        }
    }
    others
}

fn cut_offs(world: &mut World) -> Vec<Failure> {
    let all = crate::expect!(Response::Failures, world.ok("a", Request::Failures { after: 0, limit: 1_000 }));
    all.items
        .into_iter()
        .map(|it| it.failure)
        .filter(|it| it.error.code == EventErrorCode::LimitExceeded)
        .collect()
}

#[test]
fn the_failures_and_deferred_events_of_a_confined_trigger_stop_no_writer() {
    for prefixes in [&["doc"][..], &["d", "do", "doc"]] {
        let world = &mut with_confined_triggers();
        confine(world, "q", prefixes);
        for round in 0..100 {
            assert!(takes_a_write(world, "doc", LIMIT / 20 + round), "{round}");
            run_all(world);
            assert!(cut_offs(world).is_empty() || stored_bytes(world) > LIMIT);
            if round % 7 == 0 {
                world.change_leader();
            }
        }
        assert!(stored_bytes(world) < LIMIT * 3 / 2);
        let [cut_off] = &cut_offs(world)[..] else { panic!("not listed once") };
        assert_eq!(cut_off.program, name("q"));
        assert_eq!(
            code_of(world.call("a", Request::RetryFailure(cut_off.id.clone()))),
            ErrorCode::BadRequest
        );
        world.ok("a", Request::DismissFailure(cut_off.id.clone()));
        assert!(takes_a_write(world, "doc", 1) && cut_offs(world).len() == 1);

        let taken =
            (0..30).take_while(|number| takes_a_write(world, &format!("own/{number}"), LIMIT / 10)).count();
        assert!((9..=12).contains(&taken), "{taken}");
        (0..taken).for_each(|number| {
            _ = world.ok("a", Request::Commit(commit(&[(&format!("own/{number}"), None)])))
        });
        for _ in 0..10 {
            world.failures("a").into_iter().for_each(|it| _ = world.ok("a", Request::DismissFailure(it.id)));
            world.pass(3_000);
            run_all(world);
        }
        assert!(takes_a_write(world, "doc", 2));
        assert_eq!((world.pending("a").len(), world.failures("a")), (prefixes.len(), vec![]));
    }
}

#[test]
fn a_program_that_is_cut_off_bounces_other_spaces_sends_and_stops_no_other_program() {
    let world = &mut with_confined_triggers();
    confine(world, "q", &["doc"]);
    confine(world, "innocent", &["other"]);
    for round in 0..20 {
        assert!(takes_a_write(world, "doc", LIMIT / 20 + round) && takes_a_write(world, "other", round));
        assert_eq!(run_all(world).len(), 1);
    }
    let last = world.put("a", "doc", "1");
    assert!(cut_offs(world)[0].payload.to_string().ends_with(&format!(r#""through":{last}}}"#)));
    world.emit("a", vec![send("a", letter("q", "1"))]);
    world.drain("a", "a");
    assert_eq!(world.handle_next("a", Ok(json("1")), vec![]).program, name("q"));

    world.emit("b", vec![send("a", letter("q", "1")), send("a", letter("p", "1"))]);
    world.drain("b", "a");
    world.drain("a", "b");
    assert_eq!(
        (world.pending("a").len(), world.failures("b")[0].error.code),
        (1, EventErrorCode::Undeliverable)
    );
    world.ok("a", Request::RemoveProgram(name("q")));
    world.pass(3_000);
    assert!(takes_a_write(world, "own", LIMIT / 2));
}

#[test]
fn the_sends_of_a_confined_program_that_fail_take_none_of_the_owners_room() {
    let cases = [("a", 0), ("b", 0), ("b", 1_000)];
    for ((target, delay_ms), asks) in cases.into_iter().flat_map(|it| [(it, false), (it, true)]) {
        let world = &mut limited(Mode::Warm);
        world.drive(|shard, context| shard.raise_version(context, tidewell_model::version::SEVENTH));
        confine(world, "q", &["doc"]);
        let reply_to = reply_to().filter(|_| asks);
        let letter = Letter { reply_to, ..letter("nobody", &text(LIMIT / 50)) };
        for round in 0..25 {
            world.put("a", "doc", &round.to_string());
            // One that is delayed is found to be forbidden.
            let send = Effect::Send { target: name(target), letter: letter.clone(), delay_ms, key: None };
            world.handle_next("a", Ok(json("1")), vec![send]);
            world.pass(3_000);
            world.drain("a", target);
            world.drain(target, "a");
            run_replies(world);
        }
        assert!(stored_bytes(world) > LIMIT / 2);
        let taken = (0..30).take_while(|n| takes_a_write(world, &format!("own/{n}"), LIMIT / 10)).count();
        assert!((9..=12).contains(&taken), "{target} {delay_ms} {asks}: {taken}");
    }
}

#[test]
fn many_small_bounces_of_a_confined_program_take_none_of_the_owners_room_on_their_way_or_after() {
    let world = &mut limited(Mode::Warm);
    finalize(world);
    confine(world, "q", &["doc"]);
    world.put("a", "doc", "1");
    let letter = Letter { stream: name(&"x".repeat(128)), ..letter("q", "1") };
    world.handle_next("a", Ok(json("1")), vec![send("a", letter); 3_000]);
    let letters = world.outbox("a", "a");
    world.deliver("a", "a", &letters);
    for round in 0..300 {
        assert!(takes_a_write(world, "own", round), "{round}");
    }
    assert!(stored_bytes(world) > LIMIT * 3 / 2);
    let is_taken = |n: &usize| {
        // So many rows take a while to count.
        world.pass(3_000);
        takes_a_write(world, &format!("own/{n}"), LIMIT / 10)
    };
    let taken = (0..30).take_while(is_taken).count();
    assert!((9..=12).contains(&taken), "{taken}");
}

fn run_replies(world: &mut World) {
    while !world.pending("a").is_empty() {
        world.handle_next("a", Ok(json("1")), vec![]);
    }
}

#[test]
fn a_dismissal_takes_away_no_missed_changes_that_its_failure_did_not_show() {
    let world = &mut with_confined_triggers();
    confine(world, "q", &["doc"]);
    for round in 0..20 {
        assert!(takes_a_write(world, "doc", LIMIT / 20 + round));
        run_all(world);
    }
    let range = |failure: &Failure| {
        let text = failure.payload.to_string();
        let seqs = text.split([':', ',', '}']).filter_map(|it| it.parse::<u64>().ok());
        <[_; 2]>::try_from(Vec::from_iter(seqs)).unwrap()
    };
    let (shown, bytes) = (cut_offs(world).remove(0), stored_bytes(world));
    let last = (0..200).map(|round| world.put("a", "doc", &round.to_string())).last().unwrap();
    assert!(stored_bytes(world) < bytes - LIMIT / 20 + 1_000);
    assert_eq!(code_of(world.call("a", Request::DismissFailure(shown.id.clone()))), ErrorCode::NotFound);
    let [longer] = &cut_offs(world)[..] else { panic!("not listed once") };
    assert_eq!(range(longer)[0], range(&shown)[0]);
    assert_eq!(range(longer)[1], last);
    world.ok("a", Request::DismissFailure(longer.id.clone()));
    let next = world.put("a", "doc", "1");
    assert!(matches!(range(&cut_offs(world)[0]), [after, through] if after >= last && through == next));
}

/// No event runs until the owner is refused, as if the executors were down.
#[test]
fn events_that_only_wait_to_run_get_only_their_writers_refused_in_the_end_and_cut_no_program_off() {
    for (programs, own) in [(1, 0), (2, LIMIT * 4 / 5), (20, 0)] {
        let world = &mut with_confined_triggers();
        world.put("a", "own", &text(own));
        (0..programs).for_each(|number| confine(world, &format!("sound{number}"), &["table"]));
        let taken = (0..200).take_while(|round| takes_a_write(world, "table", LIMIT / 30 + round)).count();
        assert!(cut_offs(world).is_empty(), "{programs}");
        assert!((3 * LIMIT..LIMIT * 7 / 2).contains(&stored_bytes(world)), "{programs}");
        let firing = Request::Commit(commit(&[("table", Some("1"))]));
        assert_eq!(code_of(world.call("a", firing)), ErrorCode::Overloaded);
        assert!(takes_a_write(world, "other", 1));
        let mut told = 0;
        for _ in 0..2_000 {
            told += run_all(world).len();
            if told < programs * taken {
                world.pass(500);
            }
        }
        world.pass(3_000);
        assert_eq!((told, world.failures("a")), (programs * taken, vec![]));
        assert!((0..500).any(|_| takes_a_write(world, "other", 1)));
    }
}

/// No event runs until the space stores that much. Then each one writes.
fn work_off_a_backlog_of(bytes: usize) {
    let world = &mut with_confined_triggers();
    confine(world, "sound", &["table"]);
    let mut taken = 0;
    while stored_bytes(world) < bytes && takes_a_write(world, "table", LIMIT / 30 + taken) {
        taken += 1;
    }
    world.pass(3_000);
    for count in 0..taken {
        let (seq, mut wave) = (world.pending("a")[0].seq, world.wave("a"));
        wave.handled.push(handled(seq, vec![]));
        wave.writes.push(write(&format!("seen/{count}"), "1"));
        let verdict = world.judge("a", wave);
        assert!(verdict == Verdict::Committed, "a run got {verdict:?}");
        world.pass(100);
    }
    assert_eq!((world.pending("a"), world.failures("a")), (vec![], vec![]));
}

#[test]
fn a_confined_trigger_that_writes_works_off_a_backlog_that_nearly_fills_the_space() {
    work_off_a_backlog_of(LIMIT * 285 / 100);
}

#[test]
fn a_backlog_that_fills_its_account_fails_no_run() {
    work_off_a_backlog_of(4 * LIMIT);
}

#[test]
fn sound_programs_that_share_changes_hear_of_all_in_the_last_eighth_of_a_space() {
    let world = &mut with_confined_triggers();
    ["one", "other"].into_iter().for_each(|program| confine(world, program, &["table"]));
    world.put("a", "own", &text(LIMIT * 88 / 100));
    let mut told = 0;
    for round in 0..40 {
        assert!(takes_a_write(world, "table", LIMIT / 20 + round));
        told += run_all(world).len();
    }
    world.pass(3_000);
    assert_eq!((told + run_all(world).len(), cut_offs(world)), (80, vec![]));
}

fn judge_run(world: &mut World, program: &str, effects: Vec<Effect>, writes: &[(&str, &str)]) -> Verdict {
    let event = world.pending("a").into_iter().find(|event| event.program == name(program)).unwrap();
    let mut wave = world.wave("a");
    wave.handled.push(handled(event.seq, effects));
    wave.writes.extend(writes.iter().map(|(id, value)| write(id, value)));
    world.judge("a", wave)
}

/// No event has run, until the program `slow` has a full account. `sound` has one small event.
fn after_an_outage(mut world: World) -> World {
    confine(&mut world, "slow", &["table"]);
    confine(&mut world, "sound", &["small"]);
    world.put("a", "small", "1");
    assert!((0..200).any(|round| !takes_a_write(&mut world, "table", LIMIT / 30 + round)));
    world.pass(3_000);
    world
}

#[test]
fn a_backlog_stops_neither_its_neighbours_runs_nor_its_own_unless_they_add_to_it() {
    let world = &mut after_an_outage(with_confined_triggers());
    assert!(takes_a_write(world, "small", 2));
    assert_eq!(judge_run(world, "sound", vec![], &[("seen", &text(10_000))]), Verdict::Committed);
    let larger = |space| vec![send(space, letter("slow", &text(LIMIT / 20)))];
    assert_eq!(judge_run(world, "slow", larger("a"), &[]), Verdict::OverShare { for_derived: false });
    assert_eq!(judge_run(world, "slow", larger("b"), &[]), Verdict::Committed);
}

#[test]
fn another_spaces_send_waits_for_a_full_account() {
    let world = &mut after_an_outage(with_confined_triggers());
    let backlog = world.pending("a").len();
    world.emit("b", vec![send("a", letter("slow", "1"))]);
    let delivery = world.next_delivery("b", "a").unwrap();
    let answer = world.ok("a", Request::Deliver(vec![delivery.clone()].into()));
    world.shard.on_acknowledged(world.now.mono, delivery, only_acknowledgement(answer));
    assert_eq!(world.pending("a").len(), backlog);
    run_all(world);
    world.pass(3_000);
    world.drain("b", "a");
    assert_eq!((world.pending("a").len(), world.failures("b")), (1, vec![]));
}

#[test]
fn a_program_that_handlers_outrun_is_cut_off_and_no_other() {
    let world = &mut after_an_outage(with_confined_triggers());
    for round in 0..40 {
        let seq = crate::expect!(Response::Event, world.ok("a", post("1", None, 0))).seq;
        let writes = vec![write("table", &text(LIMIT / 30 + 500 + round)), write("small", &text(round))];
        world.commit_wave("a", |wave| (wave.handled, wave.writes) = (vec![handled(seq, vec![])], writes));
        world.pass(500);
    }
    assert_eq!(Vec::from_iter(cut_offs(world).into_iter().map(|it| it.program)), [name("slow")]);
    assert!(stored_bytes(world) < LIMIT * 7 / 2 && takes_a_write(world, "table", 1));
}

#[test]
fn a_space_that_was_counted_before_finalize_gets_its_accounts() {
    let world = &mut after_an_outage(limited(Mode::Warm));
    finalize(world);
    assert!((0..500).any(|_| takes_a_write(world, "small", 2)));
    assert!(!takes_a_write(world, "table", 1) && cut_offs(world).is_empty());
}

#[test]
fn the_failures_of_many_programs_leave_the_owner_its_room() {
    let world = &mut with_confined_triggers();
    (0..40).for_each(|number| confine(world, &format!("failing{number}"), &[&format!("table/{number}/")]));
    for round in 0..400 {
        assert!(takes_a_write(world, &format!("table/{}/", round % 40), 5_000 + round), "{round}");
        while !world.pending("a").is_empty() {
            world.handle_next("a", failed(EventErrorCode::HandlerThrew), vec![]);
        }
    }
    assert!(stored_bytes(world) < 2 * LIMIT);
}

#[test]
fn the_deferred_changes_of_its_neighbours_cut_no_program_off() {
    let world = &mut with_confined_triggers();
    confine(world, "bystander", &["small", "smal"]);
    world.put("a", "own", &text(LIMIT * 88 / 100));
    for round in 0..40 {
        assert!(takes_a_write(world, "doc", LIMIT / 20 + round) && takes_a_write(world, "small", round));
        run_all(world);
    }
    assert_eq!(Vec::from_iter(cut_offs(world).into_iter().map(|it| it.program)), [name("q")]);
}

#[test]
fn the_results_of_a_confined_trigger_leave_the_owner_its_room() {
    let world = &mut with_confined_triggers();
    confine(world, "q", &["doc"]);
    for round in 0..400 {
        assert!(takes_a_write(world, "doc", round % 2), "{round}");
        let (seq, mut wave) = (world.pending("a")[0].seq, world.wave("a"));
        wave.handled.push(Handled { outcome: Ok(json(&text(4_000))), ..handled(seq, vec![]) });
        if world.judge("a", wave) != Verdict::Committed {
            assert!(stored_bytes(world) > LIMIT * 3 / 4);
            world.handle_next("a", failed(EventErrorCode::LimitExceeded), vec![]);
        }
    }
    assert!(stored_bytes(world) < LIMIT && takes_a_write(world, "doc", 2));
    world.handle_next("a", Ok(json(&text(100))), vec![]);
}

/// Sends to `q`, which fails on each, until the owner is refused or `most` have been sent. Returns how many.
fn send_to_a_failing_program(world: &mut World, payload: &str, most: usize) -> usize {
    let sends = |_: &usize| {
        takes_a_write(world, "own", 1) && {
            world.emit("a", vec![send("a", letter("q", payload))]);
            world.drain("a", "a");
            run_all(world);
            world.pass(1_500);
            true
        }
    };
    (0..most).take_while(sends).count()
}

#[test]
fn its_own_spaces_sends_reach_a_program_that_is_cut_off_until_the_space_is_full() {
    let (world, payload) = (&mut with_confined_triggers(), text(LIMIT / 20));
    let sent = send_to_a_failing_program(world, &payload, 80);
    assert!((LIMIT * 7 / 2..LIMIT * 15 / 4).contains(&stored_bytes(world)), "{sent}");
    let mut failures = 0;
    while let Some(failure) = world.failures("a").into_iter().next() {
        assert!(failure.error.code == EventErrorCode::HandlerThrew && failure.payload == json(&payload));
        world.ok("a", Request::DismissFailure(failure.id));
        failures += 1;
    }
    world.pass(5_000);
    assert!(failures == sent && takes_a_write(world, "own", 1));
}

#[test]
fn a_program_that_is_cut_off_gets_each_reply_whole_but_can_ask_for_no_more() {
    let world = &mut with_confined_triggers();
    let reply_to = Some(ReplyTo { stream: name("_reply"), context: None });
    let question = || vec![send("a", Letter { reply_to: reply_to.clone(), ..letter("p", "1") })];
    world.emit("a", vec![send("a", letter("q", "1"))]);
    world.drain("a", "a");
    world.handle_next(
        "a",
        Ok(json("1")),
        vec![send("b", Letter { reply_to: reply_to.clone(), ..letter("p", "1") })],
    );
    assert_eq!(send_to_a_failing_program(world, &text(LIMIT / 20), 66), 66);
    world.drain("a", "b");
    world.handle_next("b", Ok(json(&text(10_000))), vec![]);
    world.drain("b", "a");
    assert_eq!(world.pending("a")[0].payload, json(&format!(r#"{{"result":{}}}"#, text(10_000))));
    assert_eq!(judge_run(world, "q", question(), &[]), Verdict::OverShare { for_derived: false });
    assert_eq!(judge_run(world, "q", vec![send("a", letter("p", "1"))], &[]), Verdict::Committed);
}

#[test]
fn writes_fill_an_account_although_no_count_ends() {
    let world = &mut with_confined_triggers();
    confine(world, "slow", &["table"]);
    (0..15).for_each(|round| assert!(takes_a_write(world, "table", LIMIT / 30 + round)));
    world.pass(3_000);
    // No time passes.
    let firing = |round| Request::Commit(commit(&[("table", Some(&text(LIMIT / 30 + round)))]));
    assert!((0..100).any(|round| world.call("a", firing(round)).is_err()));
    assert!(stored_bytes(world) < LIMIT * 7 / 2);
}

#[test]
fn a_confined_program_works_its_backlog_off_but_cannot_turn_it_into_documents() {
    for (kept, commits) in [(10, 10..=10), (LIMIT / 14, 1..=3)] {
        let world = &mut with_confined_triggers();
        confine(world, "q", &["doc"]);
        assert!(takes_a_write(world, "own", LIMIT * 6 / 10));
        (0..10).for_each(|round| _ = world.put("a", "doc", &text(LIMIT / 25 + round)));
        world.pass(3_000);
        let events = world.pending("a");
        let commits_its_run = |event: &Event| {
            world.pass(3_000);
            let mut wave = world.wave("a");
            wave.writes.push(write(&event.seq.to_string(), &text(kept.min(event.payload.byte_len() - 500))));
            wave.handled.push(handled(event.seq, vec![]));
            world.judge("a", wave) == Verdict::Committed
        };
        let committed = events.into_iter().take_while(commits_its_run).count();
        assert!(commits.contains(&committed), "{committed}");
    }
}

#[test]
fn a_new_leader_grants_no_new_allowance_on_a_nearly_full_disk_but_room_does() {
    let world = &mut with_confined_triggers();
    let mut keys = 0..;
    let mut answers_kept = |world: &mut World| {
        world.shard.on_nearly_full_disk(world.now.mono);
        let keyed = |key: usize| Request::Commit(Commit { key: Some(key.to_string().into()), ..commit(&[]) });
        keys.by_ref().take(5_000).take_while(|&key| world.call("a", keyed(key)).is_ok()).count()
    };
    assert!((500..2_500).contains(&answers_kept(world)));
    world.change_leader();
    assert_eq!(answers_kept(world), 0);
    for _ in 0..5 {
        world.shard.on_nearly_full_disk(world.now.mono);
        world.pass(1_000);
    }
    assert_eq!(answers_kept(world), 0);
    world.pass(4_000);
    world.change_leader();
    assert!((500..2_500).contains(&answers_kept(world)));
}
