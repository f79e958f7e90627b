use tidewell_model::event::{EventId, Failure, Source};
use tidewell_model::outbox::{Acknowledgement, Effect, Letter};
use tidewell_model::request::{Request, Response};
use tidewell_model::storage::Table;
use tidewell_model::{ErrorCode, EventErrorCode, limits};

use crate::expect;
use crate::shorthand::*;
use crate::world::*;

fn with_two_spaces(scenario: impl Fn(&mut World)) {
    in_every_mode(|world| {
        world.install("a");
        world.install("b");
        scenario(world);
    });
}

fn payloads(world: &mut World, space: &str) -> Vec<String> {
    world.pending(space).iter().map(|event| event.payload.to_string()).collect()
}

fn asking(program: &str) -> Letter {
    Letter { reply_to: reply_to(), ..letter(program, "1") }
}

#[test]
fn two_drainers_deliver_each_effect_once_and_in_order() {
    with_two_spaces(|world| {
        world.emit("a", ["1", "2"].map(|payload| send("b", letter("p", payload))).into());
        world.emit("a", ["3", "4"].map(|payload| send("b", letter("p", payload))).into());
        let rows = world.outbox("a", "b");
        let answers = [&rows[2..], &rows[..2], &rows[..1], &rows[1..], &rows[..]]
            .map(|part| world.deliver("a", "b", part));
        assert_eq!(answers[0], Acknowledgement::Short(Default::default()));
        assert_eq!(answers[1..], [const { Acknowledgement::Taken }; 4]);
        assert_eq!(payloads(world, "b"), ["1", "2", "3", "4"]);
        let third = EventId::Effect { source: name("a"), target: name("b"), place: rows[2].place };
        assert_eq!((&world.pending("b")[2].id, world.outcome("b", &third)), (&third, None));
    });
}

#[test]
fn effects_in_flight_in_format_1_arrive_once_under_their_old_ids_and_ahead_of_new_ones() {
    with_two_spaces(|world| {
        world.emit("a", vec![send("b", letter("p", "0")); 3]);
        let rows = world.outbox("a", "b");
        world.deliver("a", "b", &rows[..2]);
        for _ in 0..2 {
            world.handle_next("b", Ok(json("1")), vec![]);
        }
        let mut old = vec![(world.keys(Table::Data, "b", 'm').remove(0), vec![1, 2])];
        old.push((world.keys(Table::Data, "a", 's').remove(0), vec![1, 0, 3]));
        for (key, row) in world.keys(Table::Queues, "a", 'o').into_iter().zip(rows) {
            let (sender, letter) = row.parcel.letter().unwrap();
            old.push((
                key,
                postcard::to_stdvec(&(1u8, row.place.number, 1u8, 0u8, sender, 1u8, letter)).unwrap(),
            ));
        }
        world.disk.tables.0.extend(old.into_iter().map(|(key, row)| (key, bytes::Bytes::from(row))));
        world.change_leader();
        world.emit("a", vec![send("b", letter("p", "1"))]);
        world.drain("a", "b");
        let ids = Vec::from_iter(world.pending("b").iter().map(|event| event.id.to_string()));
        assert_eq!(ids, ["a~b~3".into(), format!("a~b~4-{}", leadership(2))]);
        assert_eq!((world.status("a").pending_effects, world.rollbacks.len()), (0, 0));
    });
}

#[test]
fn a_failed_effect_of_format_1_is_retried_only_by_force_since_its_sender_may_have_had_a_reply() {
    with_two_spaces(|world| {
        world.emit("a", vec![send("b", letter("p", "1"))]);
        world.drain("a", "b");
        world.handle_next("b", failed(EventErrorCode::HandlerThrew), vec![]);
        let Failure { id, program, stream, payload, error, .. } = world.failures("b").remove(0);
        let again = (0u8, Source::Effect { space: name("a"), program: name("p") }, None::<()>);
        let row = (1u8, (1u8, "a", "b", 1u8), None::<()>, program, stream, payload, 1u8, 0u8, error, again);
        let key = world.keys(Table::Data, "b", 'f').remove(0);
        world.disk.tables.0.insert(key, postcard::to_stdvec(&row).unwrap().into());
        world.change_leader();
        assert_eq!(code_of(world.call("b", Request::RetryFailure(id.clone()))), ErrorCode::AlreadyReplied);
        assert_eq!((world.failures("b").len(), world.pending("b").len()), (1, 0));
        world.ok("b", Request::ForceRetry(id));
        assert_eq!((world.failures("b").len(), payloads(world, "b")), (0, vec!["1".to_owned()]));
    });
}

#[test]
fn a_stuck_target_does_not_hold_up_the_others() {
    with_two_spaces(|world| {
        world.emit("a", ["stuck", "b", "stuck"].map(|target| send(target, letter("p", "1"))).into());
        world.drain("a", "b");
        world.emit("a", vec![send("b", letter("p", "2"))]);
        world.drain("a", "b");
        assert_eq!((payloads(world, "b").len(), world.status("a").pending_effects), (2, 2));
        assert_eq!((world.release("a"), world.status("a").executor), (Response::Released, None));
    });
}

#[test]
fn a_sender_gets_one_reply_and_a_failure_that_it_has_heard_of_is_final() {
    with_two_spaces(|world| {
        world.emit("a", vec![send("b", asking("p")), send("b", asking("p"))]);
        world.drain("a", "b");
        world.handle_next("b", Ok(json("42")), vec![]);
        let failure = world.handle_next("b", failed(EventErrorCode::HandlerThrew), vec![]);
        let retry = world.call("b", Request::RetryFailure(failure.id.clone()));
        assert_eq!((code_of(retry), world.pending("b")), (ErrorCode::AlreadyReplied, vec![]));
        world.ok("b", Request::DismissFailure(failure.id));
        world.drain("b", "a");
        let error = r#"{"context":7,"error":{"code":"handler_threw","message":"no","retryable":false}}"#;
        assert_eq!(payloads(world, "a"), [r#"{"context":7,"result":42}"#, error]);
        assert!(
            world.pending("a").iter().all(|event| event.source == Source::Reply && event.stream == "_reply")
        );
    });
}

#[test]
fn a_refused_effect_comes_back_as_a_failure_that_can_be_sent_afresh_unless_it_had_a_reply() {
    with_two_spaces(|world| {
        world.emit(
            "a",
            vec![send("b", asking("q")), send("b", letter("p", "2")), send("b", letter("q", "3"))],
        );
        world.drain("a", "b");
        world.drain("b", "a");
        let failure = world.failures("a").remove(0);
        assert_eq!(
            (failure.id.to_string(), failure.error.code),
            (format!("a~b~1-{}", leadership(1)), EventErrorCode::Undeliverable)
        );
        assert!(payloads(world, "a")[0].starts_with(r#"{"context":7,"error":{"code":"undeliverable""#));

        world.ok("b", deploy("q", code("q", &[], &[])));
        assert_eq!(code_of(world.call("a", Request::RetryFailure(failure.id))), ErrorCode::AlreadyReplied);
        let failure = world.failures("a").remove(1);
        let retried = expect!(Response::Event, world.ok("a", Request::RetryFailure(failure.id)));
        world.drain("a", "b");
        let arrived = world.pending("b").remove(1);
        assert_eq!((arrived.id, arrived.attempt, arrived.reply_to), (retried.id, 2, None));
    });
}

#[test]
fn a_program_takes_effects_only_from_its_own_space_and_those_it_names() {
    with_two_spaces(|world| {
        world.install("c");
        world.emit("c", vec![send("a", letter("p", "1")), send("c", letter("p", "2"))]);
        world.drain("c", "a");
        world.drain("c", "c");
        world.drain("a", "c");
        assert_eq!(
            (payloads(world, "a").len(), payloads(world, "c"), world.failures("c").len()),
            (0, vec!["2".into()], 1)
        );
    });
}

#[test]
fn an_endless_exchange_of_letters_and_replies_ends_visibly() {
    with_two_spaces(|world| {
        world.post("a");
        let mut runs = 0;
        while let Some(event) = world.pending("a").first().cloned() {
            let effects =
                if event.stream == "_reply" || runs == 0 { vec![send("a", asking("p"))] } else { vec![] };
            world.handle_next("a", Ok(json("1")), effects);
            world.drain("a", "a");
            world.drain("a", "a");
            runs += 1;
            assert!(runs <= limits::SEND_HOPS + 3);
        }
        assert!(runs > limits::SEND_HOPS);
        assert_eq!(world.failures("a")[0].error.code, EventErrorCode::LimitExceeded);
    });
}

#[test]
fn delayed_sends_fire_when_due_and_are_replaced_or_cancelled_by_key() {
    with_two_spaces(|world| {
        let cancel = |key: &str| Effect::Cancel { key: key.into() };
        world.emit(
            "a",
            vec![
                send_later("1", 100, Some("x")),
                send_later("2", 300, None),
                send_later("3", 100, Some("y")),
            ],
        );
        world.emit(
            "a",
            vec![send_later("4", 50, Some("x")), send_later("5", 200, Some("x")), cancel("y"), cancel("z")],
        );
        assert_eq!(world.release("a"), Response::Released);
        world.pass(190);
        assert_eq!(world.status("a").executor, None);
        world.pass(200);
        world.drain("a", "b");
        assert_eq!(payloads(world, "b"), ["5", "2"]);
        assert_eq!(
            (world.keys(Table::Queues, "a", 't'), world.keys(Table::Data, "a", 'k')),
            (vec![], vec![])
        );
    });
}

#[test]
fn timers_that_fell_due_during_an_outage_each_fire_once() {
    let world = &mut World::new(Mode::Warm);
    world.install("a");
    world.emit(
        "a",
        (0..30_000).map(|number| send_later(&number.to_string(), 5_000 + number / 30, None)).collect(),
    );
    world.release("a");
    world.jump(3_600_000);
    for _ in 0..4 {
        world.reopen();
        world.pass(100);
    }
    let rows = world.outbox("a", "b");
    assert_eq!((rows.len(), world.status("a").pending_effects), (30_000, 30_000));
    let is_in_place = |row: &tidewell_model::outbox::OutboxRow| {
        row.parcel
            .letter()
            .is_some_and(|(_, letter)| letter.payload == json(&(row.place.number - 1).to_string()))
    };
    assert!(rows.iter().all(is_in_place));
}

#[test]
fn delayed_sends_end_with_their_program_however_many_there_are() {
    for count in [3, 60_000] {
        let world = &mut World::new(Mode::Warm);
        world.install("a");
        world.emit("a", vec![send_later("1", 100, None); count]);
        world.ok("a", Request::RemoveProgram(name("p")));
        world.install("a");
        world.emit("a", vec![send_later("2", 100, None)]);
        world.pass(500);
        assert_eq!(world.load("a", vec![]).outbox_rows, 1);
        assert_eq!(world.keys(Table::Data, "a", 'k'), []);
    }
}

#[test]
fn an_undeliverable_effect_keeps_its_id_through_every_retry() {
    for target in ["a", "b"] {
        with_two_spaces(|world| {
            world.emit("a", vec![send(target, letter("q", "1"))]);
            let mut ids = Vec::new();
            for attempt in [2, 3] {
                world.drain("a", target);
                world.drain(target, "a");
                let id = world.failures("a").remove(0).id;
                ids.push(expect!(Response::Event, world.ok("a", Request::RetryFailure(id.clone()))).id);
                if target == "a" {
                    assert_eq!(world.failures("a")[0].attempt, attempt, "it has bounced again at once");
                } else {
                    assert_eq!(
                        code_of(world.event("a", &id)),
                        ErrorCode::NotFound,
                        "it no longer counts as failed"
                    );
                }
                ids.push(id);
            }
            world.ok(target, deploy("q", code("q", &[], &[])));
            if target == "a" {
                world.ok("a", Request::RetryFailure(ids[0].clone()));
            }
            world.drain("a", target);
            let event = world.handle_next(target, Ok(json("1")), vec![]);
            assert_eq!((ids, event.attempt), (vec![event.id.clone(); 4], 3 + u32::from(target == "a")));
            assert_eq!(world.outcome(target, &event.id), Some(Ok(json("1"))));
        });
    }
}

#[test]
fn a_rejection_weighs_as_much_in_a_delivery_as_a_result_of_its_size() {
    with_two_spaces(|world| {
        let data = json(&format!("{:?}", "x".repeat(200_000)));
        let mut rejection = failed(EventErrorCode::Rejected);
        rejection.as_mut().unwrap_err().data = Some(data.clone());
        world.emit("a", vec![send("b", asking("p")); 2]);
        world.drain("a", "b");
        for outcome in [Ok(data), rejection] {
            world.handle_next("b", outcome, vec![]);
        }
        let replies = world.outbox("b", "a");
        assert!(replies[1].weight() >= replies[0].weight());
    });
}
