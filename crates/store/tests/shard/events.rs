use tidewell_model::event::{EventId, LogLevel, LogLine};
use tidewell_model::request::{Refusal, Request, Response};
use tidewell_model::storage::Table;
use tidewell_model::wave::Handled;
use tidewell_model::{ErrorCode, EventErrorCode, Message, Proven, limits};

use crate::expect;
use crate::shorthand::*;
use crate::world::*;

pub fn uuid_v7(made_at: u64) -> String {
    format!("{:08x}-{:04x}-7000-8000-000000000000", made_at >> 16, made_at & 0xffff)
}

pub fn seq_of(world: &mut World, key: &str) -> u64 {
    expect!(Response::Event, world.ok("a", post("1", Some(key), 0))).seq
}

#[test]
fn a_repeated_post_gets_the_first_answer_and_another_request_a_conflict() {
    in_every_mode(|world| {
        world.install("a");
        let first = world.ok("a", post("1", Some("k"), 0));
        assert_eq!(world.ok("a", post("1", Some("k"), 0)), first);
        assert_eq!(code_of(world.call("a", post("2", Some("k"), 0))), ErrorCode::KeyReused);
        world.handle_next("a", Ok(json("42")), vec![]);
        let repeat = expect!(Response::Event, world.ok("a", post("1", Some("k"), 0)));
        assert_eq!(repeat.finished, Some((Ok(json("42")), world.status("a").seq)));
        assert_eq!(world.pending("a"), []);

        let mut of_another_user = post("1", Some("k"), 0);
        if let Request::Post { user, .. } = &mut of_another_user {
            *user = "bob".into();
        }
        assert_ne!(expect!(Response::Event, world.ok("a", of_another_user)).id, repeat.id);
    });
}

/// The store cannot tell the repeat from a first attempt that was held up on its way.
#[test]
fn a_post_that_was_not_found_never_runs_under_its_key() {
    in_every_mode(|world| {
        world.install("a");
        world.ok("a", Request::RemoveProgram(name("p")));
        let refusal = |world: &mut World| match world.call("a", post("1", Some("k"), 0)) {
            Err(Refusal::Error(error)) if error.code == ErrorCode::NotFound => error.message,
            other => panic!("{other:?}"),
        };
        assert_eq!(refusal(world), refusal(world));
        assert_eq!(code_of(world.call("a", post("2", Some("k"), 0))), ErrorCode::KeyReused);
        world.install("a");
        world.change_leader();
        assert!(refusal(world).contains("new key"));
        assert_eq!(world.status("a").pending_events, 0);
        world.ok("a", post("1", Some("new"), 0));
        assert_eq!(code_of(world.call("a", post("2", Some("k"), 0))), ErrorCode::KeyReused);
    });
}

#[test]
fn a_post_to_nowhere_changes_nothing() {
    in_every_mode(|world| {
        world.install("a");
        let before = world.disk.tables.clone();
        assert_eq!(code_of(world.call("b", post("1", None, 0))), ErrorCode::NotFound);
        for (to, key, code) in
            [("other", None, ErrorCode::NotFound), ("_reply", Some("k"), ErrorCode::Forbidden)]
        {
            let mut request = post("1", key, 0);
            if let Request::Post { stream, .. } = &mut request {
                *stream = name(to);
            }
            assert_eq!(code_of(world.call("a", request)), code);
        }
        assert_eq!(world.disk.tables, before);
    });
}

#[test]
fn waiting_longer_reads_nothing_and_posting_again_scans_nothing() {
    let mut world = World::new(Mode::Warm);
    world.install("a");
    let event = expect!(Response::Event, world.ok("a", post("1", Some("key"), 0)));
    let (before, reads) = (world.disk.scans.get(), world.disk.reads.get());
    let wait = |user: &str| Request::Event { id: event.id.clone(), only_for: Some(user.into()), wait: 2_000 };
    world.send("a", wait("ann"));
    assert_eq!(world.disk.reads.get(), reads);
    assert_eq!((seq_of(&mut world, "key"), world.disk.scans.get()), (event.seq, before));
    assert_eq!(code_of(world.call("a", wait("bob"))), ErrorCode::NotFound);
}

#[test]
fn an_event_is_found_only_in_its_space_and_for_its_poster() {
    in_every_mode(|world| {
        world.install("a");
        let event = world.post("a");
        let ask = |user: &str| Request::Event { id: event.id.clone(), only_for: Some(user.into()), wait: 0 };
        for is_finished in [false, true] {
            assert_eq!(expect!(Response::Event, world.ok("a", ask("ann"))).finished.is_some(), is_finished);
            assert_eq!(code_of(world.call("a", ask("bob"))), ErrorCode::NotFound);
            let foreign = EventId::Local { space: name("b"), seq: event.seq, leadership: leadership(1) };
            assert_eq!(code_of(world.event("a", &foreign)), ErrorCode::NotFound);
            if !is_finished {
                world.handle_next("a", Ok(json("1")), vec![]);
            }
        }
    });
}

#[test]
fn a_waiter_hears_of_the_outcome_the_deadline_or_the_end_of_leadership() {
    let world = &mut World::new(Mode::Warm);
    world.install("a");
    let [done, late, orphan] = [5_000, 100, 5_000].map(|wait| world.send("a", post("1", None, wait)));
    assert!(world.replies.is_empty());
    world.handle_next("a", Ok(json("42")), vec![]);
    let finished = |answer: &Answer| expect!(Response::Event, answer.clone().unwrap()).finished;
    assert_eq!(finished(&world.replies[&done]).unwrap().0, Ok(json("42")));
    world.pass(100);
    assert_eq!(finished(&world.replies[&late]), None);
    world.reopen();
    assert_eq!(world.replies[&orphan], Err(Refusal::Unsure));
}

#[test]
fn a_failure_is_retried_once_at_the_back_of_the_queue_or_dismissed() {
    in_every_mode(|world| {
        world.install("a");
        let [thrown, rejected, dismissed, waiting] = [(); 4].map(|()| world.post("a").id);
        for code in [EventErrorCode::HandlerThrew, EventErrorCode::Rejected, EventErrorCode::LoadFailed] {
            world.handle_next("a", failed(code), vec![send("b", letter("p", "1"))]);
        }
        assert_eq!(world.status("a").pending_effects, 0);
        let listed: Vec<_> = world.failures("a").into_iter().map(|failure| failure.id).collect();
        assert_eq!(listed, [thrown.clone(), dismissed.clone()]);
        assert_eq!(code_of(world.call("a", Request::RetryFailure(rejected))), ErrorCode::NotFound);

        world.ok("a", Request::DismissFailure(dismissed));
        world.ok("a", Request::RetryFailure(thrown.clone()));
        assert_eq!(code_of(world.call("a", Request::RetryFailure(thrown.clone()))), ErrorCode::NotFound);
        assert_eq!((world.failures("a"), world.outcome("a", &thrown)), (vec![], None));
        assert_eq!(world.handle_next("a", Ok(json("1")), vec![]).id, waiting);
        assert_eq!(world.handle_next("a", Ok(json("2")), vec![]).attempt, 2);
        assert_eq!(world.outcome("a", &thrown), Some(Ok(json("2"))));
    });
}

#[test]
fn keys_and_outcomes_expire_after_the_retention_and_failures_stay() {
    let world = &mut World::new(Mode::Warm);
    world.install("a");
    let seqs: Vec<_> = (0..3_000).map(|number| seq_of(world, &number.to_string())).collect();
    world.handle_next("a", failed(EventErrorCode::HandlerThrew), vec![]);
    world.commit_wave("a", |wave| wave.handled.extend(seqs[1..].iter().map(|&seq| handled(seq, vec![]))));
    world.pass(RETENTION - 10);
    assert_eq!(seq_of(world, "7"), seqs[7]);
    let young = seq_of(world, "young");
    world.pass(RETENTION / 2);
    assert_eq!((world.aging_keys("a", 'k').len(), world.aging_keys("a", 'o').len()), (1, 0));
    assert_eq!(seq_of(world, "young"), young);
    assert_eq!(world.failures("a").len(), 1);
    world.pass(2 * RETENTION);
    let writes = world.disk.writes;
    world.pass(2 * RETENTION);
    assert_eq!((world.aging_keys("a", 'k'), world.disk.writes), (vec![], writes));
}

#[test]
fn a_wall_clock_that_jumps_forward_expires_no_key() {
    let world = &mut World::new(Mode::Warm);
    world.install("a");
    let key = uuid_v7(world.now.wall);
    let seq = seq_of(world, &key);
    world.now.wall += 1_000 * RETENTION;
    world.pass(1_000);
    world.now.mono += 1_000 * RETENTION; // The next leader's clock has another origin.
    world.reopen();
    world.pass(1_000);
    assert_eq!(seq_of(world, &key), seq);
}

#[test]
fn keys_expire_although_the_leader_keeps_changing() {
    let world = &mut World::new(Mode::Warm);
    world.install("a");
    seq_of(world, "k");
    for _ in 0..10 {
        world.pass(RETENTION / 4);
        world.reopen();
    }
    assert_eq!(world.aging_keys("a", 'k'), []);
}

#[test]
fn a_forgotten_uuid_key_is_refused_even_if_its_clock_was_ahead() {
    let world = &mut World::new(Mode::Warm);
    world.install("a");
    let key = uuid_v7(world.now.wall + RETENTION / 2);
    let seq = seq_of(world, &key);
    world.pass(RETENTION * 14 / 10);
    assert_eq!(seq_of(world, &key), seq);
    world.pass(RETENTION);
    assert_eq!(code_of(world.call("a", post("1", Some(&key), 0))), ErrorCode::KeyExpired);
}

#[test]
fn a_uuid_key_from_further_ahead_than_the_retention_is_kept_or_refused() {
    let world = &mut World::new(Mode::Warm);
    world.install("a");
    let [near, far] = [3 * RETENTION, 25 * crate::timers::HOUR].map(|ahead| uuid_v7(world.now.wall + ahead));
    assert_eq!(code_of(world.call("a", post("1", Some(&far), 0))), ErrorCode::KeyExpired);
    let seq = seq_of(world, &near);
    world.pass(RETENTION * 7 / 2);
    assert_eq!(seq_of(world, &near), seq);
}

#[test]
fn a_key_lasts_its_retention_under_a_monotonic_clock_that_is_a_tenth_fast() {
    for start in 0..8 {
        let world = &mut World::new(Mode::Warm);
        world.install("a");
        world.pass(start * RETENTION / 32);
        let seq = seq_of(world, "k");
        world.pass(RETENTION * 11 / 10);
        assert_eq!(seq_of(world, "k"), seq);
    }
}

#[test]
fn a_full_queue_refuses_new_posts_but_answers_repeats() {
    let world = &mut World::new(Mode::Warm);
    world.install("a");
    let first = seq_of(world, "k");
    for _ in 1..limits::PENDING_EVENTS_FOR_POSTS {
        world.post("a");
    }
    assert_eq!(code_of(world.call("a", post("1", None, 0))), ErrorCode::Overloaded);
    assert_eq!(seq_of(world, "k"), first);
    world.handle_next("a", Ok(json("1")), vec![]);
    world.post("a");
}

#[test]
fn a_space_that_falls_behind_is_refused_until_it_catches_up_and_its_neighbour_is_not() {
    let world = &mut World::with_executors(Mode::Warm, 1);
    ["a", "b"].iter().for_each(|space| world.install(space));
    let refused_at = (0..100).find(|_| {
        world.post("b");
        world.handle_next("b", Ok(json("1")), vec![]);
        let is_refused = (0..2).any(|_| world.call("a", post("1", None, 0)).is_err());
        world.pass(250);
        world.handle_next("a", Ok(json("1")), vec![]);
        is_refused
    });
    assert!(refused_at.is_some_and(|round| round > 16), "only once the wait has passed seconds");
    assert_eq!(code_of(world.call("a", post("1", None, 0))), ErrorCode::Overloaded);
    let overloaded = world.admission.overloaded_spaces(world.route.range);
    assert_eq!((world.shard.stats().counters.overload_refusals, overloaded), (2, 1));
    (0..2).for_each(|_| _ = world.post("b"));
    while !world.pending("a").is_empty() {
        world.handle_next("a", Ok(json("1")), vec![]);
    }
    world.post("a");
}

#[test]
fn a_client_that_seldom_retries_gets_into_a_space_that_eager_clients_flood() {
    let world = &mut World::with_executors(Mode::Warm, 1);
    world.install("a");
    let (mut accepted, mut slow_accepted_at, mut most_pending) = ([0; 200], None, 0);
    for round in 0..1_000 {
        let mut is_accepted = |key: &str| world.call("a", post("1", Some(key), 0)).is_ok();
        // Three clients strain the space, and then all join. Each has a new key after a success.
        for (client, count) in accepted.iter_mut().enumerate().take(if round < 100 { 3 } else { 200 }) {
            *count += usize::from(is_accepted(&format!("{client}-{count}")));
        }
        if round >= 500 && round % 30 == 0 && is_accepted("slow") {
            slow_accepted_at.get_or_insert(round);
        }
        world.pass(100);
        let pending = world.pending("a").len();
        most_pending = most_pending.max(if round >= 500 { pending } else { 0 });
        (0..pending.min(2)).for_each(|_| _ = world.handle_next("a", Ok(json("1")), vec![]));
    }
    // Twenty events a second give each of 200 clients a turn in ten seconds.
    assert!(slow_accepted_at.is_some_and(|round| round <= 660), "{slow_accepted_at:?}");
    assert!(most_pending <= 60, "{most_pending}");
}

#[test]
fn a_batch_of_posts_makes_one_feed_unless_it_is_large() {
    let world = &mut World::new(Mode::Warm);
    world.install("a");
    for (payload, feeds) in [("1".to_owned(), 1), ("1".repeat(200_000), 2)] {
        let ids = [(); 10].map(|()| world.call_id());
        let calls = ids.map(|id| Message::Call {
            id,
            space: name("a"),
            request: post(&payload, None, 0),
            issued: None,
        });
        world.drive(|shard, context| calls.into_iter().for_each(|call| shard.handle(context, CLIENT, call)));
        assert_eq!((world.feeds.len(), world.take_items().len()), (feeds, 10));
    }
}

#[test]
fn logs_are_a_ring_of_the_last_lines() {
    in_every_mode(|world| {
        world.install("a");
        for lines in [1..=1_500, 1_501..=1_600] {
            let logs =
                lines.map(|number| LogLine { level: LogLevel::Info, text: number.to_string() }).collect();
            let seq = world.post("a").seq;
            world.commit_wave("a", |wave| wave.handled.push(Handled { logs, ..handled(seq, vec![]) }));
        }
        assert_eq!(world.keys(Table::History, "a", 'l').len(), 1_000);
        for (after, texts, more) in
            [(0, vec!["601", "602"], true), (1_599, vec!["1600"], false), (u64::MAX, vec![], false)]
        {
            let page = expect!(Response::Logs, world.ok("a", Request::Logs { after, limit: 2 }));
            assert_eq!(
                (page.items.iter().map(|entry| entry.line.text.as_str()).collect(), page.more),
                (texts, more)
            );
        }
    });
}

#[test]
fn the_backlog_shows_the_oldest_work() {
    in_every_mode(|world| {
        world.install("a");
        world.emit("a", vec![send("b", letter("p", "1")), send_later("1", 9_000, None)]);
        let oldest = world.post("a").id;
        world.pass(50);
        world.post("a");
        assert_eq!(world.status("a").oldest_pending_ms, 50);
        let backlog = expect!(Response::Backlog, world.ok("a", Request::Backlog));
        let program = &backlog.programs[0];
        assert_eq!((program.pending, &program.oldest, program.waited_ms), (2, &oldest, 50));
        assert_eq!((&backlog.targets[0].target, backlog.delayed_sends), (&name("b"), 1));
    });
}

#[test]
fn a_longer_retention_does_not_let_a_forgotten_key_run_again() {
    let world = &mut World::new(Mode::Warm);
    world.install("a");
    let key = uuid_v7(world.now.wall);
    seq_of(world, &key);
    world.pass(RETENTION * 3 / 2);
    world.retention = 10 * RETENTION;
    world.reopen();
    let later_key = uuid_v7(world.now.wall);
    for _ in 0..2 {
        assert_eq!(code_of(world.call("a", post("1", Some(&key), 0))), ErrorCode::KeyExpired);
        world.pass(2 * RETENTION);
    }
    seq_of(world, &later_key);
}

#[test]
fn nor_does_a_backup_that_lost_the_spaces_first_keys_to_their_expiry_while_it_was_read() {
    let [old, new] = &mut [Mode::Warm; 2].map(World::new);
    old.install("a");
    let key = uuid_v7(old.now.wall);
    seq_of(old, &key);
    old.pass(RETENTION);
    let mut rows = crate::backups::rows_of(old);
    rows.retain(|row| row.table.period().is_none());
    new.retention = 10 * RETENTION;
    new.reopen();
    new.pass(RETENTION * 3 / 2);
    crate::backups::steps_for(rows).into_iter().for_each(|step| _ = new.ok("a", Request::Restore(7, step)));
    assert_eq!(code_of(new.call("a", post("1", Some(&key), 0))), ErrorCode::KeyExpired);
}

#[test]
fn nor_does_a_restore_into_an_older_cluster_with_a_longer_retention() {
    let [old, new] = &mut [Mode::Warm; 2].map(World::new);
    old.install("a");
    let key = uuid_v7(old.now.wall);
    seq_of(old, &key);
    old.pass(RETENTION * 3 / 2);
    (new.retention, new.now.wall) = (10 * RETENTION, old.now.wall - 20 * RETENTION);
    new.reopen();
    new.pass(20 * RETENTION);
    let steps = crate::backups::steps_for(crate::backups::rows_of(old));
    steps.into_iter().for_each(|step| _ = new.ok("a", Request::Restore(7, step)));
    assert_eq!(code_of(new.call("a", post("1", Some(&key), 0))), ErrorCode::KeyExpired);
    let fresh = uuid_v7(new.now.wall);
    new.pass(2 * RETENTION);
    seq_of(new, &fresh);
}

#[test]
fn a_key_that_outlives_its_outcome_does_not_call_the_event_pending() {
    let world = &mut World::new(Mode::Warm);
    world.install("a");
    let key = uuid_v7(world.now.wall + RETENTION);
    seq_of(world, &key);
    world.handle_next("a", Ok(json("1")), vec![]);
    world.pass(RETENTION * 3 / 2);
    assert_eq!(code_of(world.call("a", post("1", Some(&key), 0))), ErrorCode::KeyExpired);
    assert_eq!(world.pending("a"), []);
}

#[test]
fn a_leader_that_has_heard_too_few_clocks_calls_no_key_expired() {
    let world = &mut World::new(Mode::Warm);
    world.install("a");
    let fresh = uuid_v7(world.now.wall);
    world.now.wall += 10 * RETENTION;
    for (proven, refusal) in
        [(Proven::Neither, ErrorCode::Unavailable), (Proven::Both, ErrorCode::KeyExpired)]
    {
        world.now.doubt.proven = proven;
        assert_eq!(code_of(world.call("a", post("1", Some(&fresh), 0))), refusal);
    }
}

#[test]
fn a_leader_in_doubt_of_the_time_takes_fresh_keys_and_runs_no_forgotten_one_again() {
    // The wrong clock may show the very time at which the forgotten key was made.
    for (earlier, later) in [(10 * RETENTION, 0), (RETENTION * 3 / 2, 0), (0, 10 * RETENTION)] {
        let world = &mut World::new(Mode::Warm);
        world.install("a");
        let forgotten = uuid_v7(world.now.wall);
        seq_of(world, &forgotten);
        world.pass(RETENTION * 3 / 2);
        (world.now.doubt.earlier, world.now.doubt.later) = (earlier, later);
        seq_of(world, &uuid_v7(world.now.wall));
        let refusal = if earlier == 0 { ErrorCode::KeyExpired } else { ErrorCode::Unavailable };
        assert_eq!(code_of(world.call("a", post("1", Some(&forgotten), 0))), refusal);
    }
}

#[test]
fn a_leader_that_only_guesses_the_time_runs_no_forgotten_key_again() {
    for is_unwitnessed in [false, true] {
        let world = &mut World::new(Mode::Warm);
        world.install("a");
        let (forgotten, made_at) = (uuid_v7(world.now.wall), world.now.wall);
        seq_of(world, &forgotten);
        world.pass(RETENTION * 3 / 2);
        (world.now.wall, world.now.is_guess, world.now.is_unwitnessed) = (made_at, true, is_unwitnessed);
        world.now.doubt.later = if is_unwitnessed { 0 } else { RETENTION * 3 / 2 };
        assert_eq!(code_of(world.call("a", post("1", Some(&forgotten), 0))), ErrorCode::Unavailable);
    }
}

#[test]
fn wherever_the_log_ends_among_a_batch_of_posts_each_key_has_its_event() {
    let (world, payload) = (&mut World::new(Mode::Warm), "1".repeat(100_000));
    world.install("a");
    let posts = ["k", "l", "m", "n", "o"].map(|key| post(&payload, Some(key), 0));
    let calls = posts.clone().map(|request| Message::Call {
        id: world.call_id(),
        space: name("a"),
        request,
        issued: None,
    });
    world.disk.cuts = Some(Vec::new());
    world.drive(|shard, context| calls.into_iter().for_each(|call| shard.handle(context, CLIENT, call)));
    let cuts = world.disk.cuts.take().unwrap();
    assert!(cuts.len() > 1);
    for tables in cuts {
        let world = &mut World::new(Mode::Warm);
        world.disk.tables = tables;
        world.reopen();
        posts.iter().for_each(|post| _ = world.ok("a", post.clone()));
        assert_eq!(world.pending("a").len(), posts.len());
    }
}
