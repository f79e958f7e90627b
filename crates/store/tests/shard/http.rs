use tidewell_model::EventErrorCode;
use tidewell_model::budget::Budget;
use tidewell_model::event::EventId;
use tidewell_model::outbox::{Effect, HttpRequest, MaybeSecret};
use tidewell_model::request::{Request, Response, Secret};
use tidewell_model::storage::Table;
use tidewell_model::version::{SIXTH, Version};
use tidewell_store::{HttpAnswer, HttpBody, HttpJob, HttpResult};

use crate::damage::spoil;
use crate::shorthand::*;
use crate::world::*;

pub fn request() -> Effect {
    Effect::Request(Box::new(HttpRequest {
        url: MaybeSecret::Plain("http://hooks.test/".into()),
        method: "POST".into(),
        headers: vec![("authorization".into(), MaybeSecret::Secret(name("token")))],
        body: Some("hello".into()),
        reply_to: reply_to(),
        timeout: 120_000,
        is_confined: false,
        sign: None,
        policy: None,
    }))
}

pub fn request_without_reply() -> Effect {
    let request = crate::expect!(Effect::Request, request());
    Effect::Request(Box::new(HttpRequest { reply_to: None, ..*request }))
}

pub fn set_secret(world: &mut World) {
    world.ok("a", Request::SetSecret { name: name("token"), value: Some(Secret("hunter2".into())) });
}

pub fn requesting(count: usize) -> World {
    requesting_at(SIXTH, count)
}

fn requesting_at(version: Version, count: usize) -> World {
    let mut world = World::new(Mode::Warm);
    world.drive(|shard, context| shard.raise_version(context, version));
    world.install("a");
    set_secret(&mut world);
    world.emit("a", vec![request(); count]);
    world.pass(10);
    world
}

pub fn answer(world: &mut World, job: HttpJob, status: u16) {
    let headers = vec![("Echo".into(), "hunter2".into()), ("echo".into(), "2".into())];
    let result = HttpResult::Response { status, headers, body: HttpBody::Text("got hunter2".into()) };
    world.drive(|shard, context| shard.on_http(context, HttpAnswer::new(job.ticket, result)));
}

#[test]
fn a_request_is_resent_by_a_new_leader_under_one_key_and_answered_once() {
    [SIXTH - 1, SIXTH].into_iter().for_each(|version| is_resent(&mut requesting_at(version, 1), version));
}

fn is_resent(world: &mut World, version: Version) {
    assert_eq!(world.release("a"), Response::Released);
    world.pass(1_000);
    world.reopen();
    world.pass(10);
    let [first, second] = std::mem::take(&mut world.http).try_into().unwrap();
    assert_eq!((first.ticket.attempt, second.ticket.attempt), (1, if version < SIXTH { 1 } else { 2 }));
    let mut renumbered = second;
    let number = std::mem::replace(&mut renumbered.ticket.attempt, 1);
    let step = std::mem::replace(&mut renumbered.step, first.step.clone());
    assert_eq!(first, renumbered);
    (renumbered.ticket.attempt, renumbered.step) = (number, step);
    let second = renumbered;
    assert_eq!((first.headers[0].0.as_str(), first.headers[1].1.0.as_str()), ("idempotency-key", "hunter2"));
    assert!(!format!("{first:?}").contains("hunter2"));
    answer(world, first, 404);
    answer(world, second, 200);
    let replies: Vec<_> = world.pending("a").iter().map(|event| event.payload.to_string()).collect();
    assert_eq!(
        replies,
        [r#"{"context":7,"status":404,"headers":{"echo":"[secret], 2"},"body":"got [secret]"}"#]
    );
    assert_eq!(world.status("a").pending_effects, 0);
}

#[test]
fn a_secret_that_is_replaced_or_deleted_during_an_attempt_stays_hidden_in_its_answer() {
    for value in [Some(Secret("another".into())), None] {
        let world = &mut requesting(1);
        world.ok("a", Request::SetSecret { name: name("token"), value });
        let job = world.http.remove(0);
        answer(world, job, 200);
        let reply = world.pending("a")[0].payload.to_string();
        assert!(reply.contains("got [secret]") && !reply.contains("hunter2"), "{reply}");
    }
}

pub fn replace_secret(world: &mut World, value: &str) {
    world.ok("a", Request::SetSecret { name: name("token"), value: Some(Secret(value.into())) });
}

pub fn only_reply(world: &mut World) -> String {
    let [reply] = world.pending("a").try_into().unwrap();
    assert_eq!(world.keys(Table::Queues, "a", 'w'), [], "an old secret has outlasted its request");
    reply.payload.to_string()
}

#[test]
fn the_secret_of_an_earlier_attempt_stays_hidden_whether_that_failed_or_its_leader_did() {
    for leader_fails in [false, true] {
        let world = &mut requesting(1);
        let first = world.http.remove(0);
        replace_secret(world, "another");
        if leader_fails {
            world.reopen()
        } else {
            answer(world, first, 503)
        }
        world.pass(1_000);
        let second = world.http.remove(0);
        assert_eq!(second.headers[1].1.0, "another");
        answer(world, second, 200);
        assert!(only_reply(world).ends_with(r#"{"echo":"[secret], 2"},"body":"got [secret]"}"#));
    }
}

#[test]
fn the_secret_of_a_later_attempt_stays_hidden_in_a_slow_answer() {
    let world = &mut requesting(1);
    replace_secret(world, "another");
    world.reopen();
    world.pass(10);
    let slow = world.http.remove(0);
    let result =
        HttpResult::Response { status: 200, headers: vec![], body: HttpBody::Text("got another".into()) };
    world.drive(|shard, context| shard.on_http(context, HttpAnswer::new(slow.ticket, result)));
    assert_eq!(world.pending("a"), []);
    answer_with(world, 200, &[], HttpBody::Text("got another".into()));
    assert!(only_reply(world).ends_with(r#""body":"got [secret]"}"#));
}

#[test]
fn no_answer_is_shown_if_the_record_of_its_secrets_is_spoilt() {
    let world = &mut requesting(1);
    let job = world.http.remove(0);
    spoil(world, Table::Queues, "a", 'w');
    answer(world, job, 200);
    let reply = only_reply(world);
    assert!(reply.contains("secrets is malformed") && !reply.contains("hunter2"), "{reply}");
}

#[test]
fn a_request_fails_visibly_before_it_carries_more_secrets_than_are_recorded() {
    let world = &mut requesting(1);
    for number in 0..200 {
        replace_secret(world, &format!("value {number}"));
        world.reopen();
        world.pass(10);
    }
    assert_eq!((world.http.len(), world.failures("a").len()), (128, 1));
    assert!(only_reply(world).contains("at most 128 values"));
}

#[test]
fn a_failing_server_is_retried_with_backoff_for_an_hour() {
    let world = &mut requesting(1);
    let (start, mut tries) = (world.now.wall, 0);
    while world.status("a").pending_effects > 0 {
        if let Some(job) = world.http.pop() {
            tries += 1;
            answer(world, job, if tries % 2 == 0 { 429 } else { 503 });
        }
        world.pass(1_000);
    }
    assert!((3_500_000..3_610_000).contains(&(world.now.wall - start)) && tries < 100);
    assert!(
        world.pending("a")[0]
            .payload
            .to_string()
            .starts_with(r#"{"context":7,"error":{"code":"undeliverable""#)
    );
}

/// Answers each attempt so, until one has come after `span`. Returns the longest wait between two.
fn fail_for(world: &mut World, span: u64, status: u16, headers: &[(&str, &str)]) -> u64 {
    let (end, mut last, mut longest) = (world.now.wall + span, world.now.wall, 0);
    while last < end {
        world.pass(50);
        if !world.http.is_empty() {
            (longest, last) = (longest.max(world.now.wall - last), world.now.wall);
            answer_with(world, status, headers, HttpBody::Text(String::new()));
        }
    }
    longest
}

#[test]
fn a_minute_of_failures_makes_no_request_wait_over_eight_seconds() {
    assert_eq!(fail_for(&mut requesting(1), 60_000, 503, &[]), 8_000);
}

#[test]
fn a_long_wait_ends_when_the_host_answers_another_request_unless_it_has_asked_for_rest() {
    for (status, headers, wakes) in
        [(503, &[][..], true), (429, &[], false), (503, &[("retry-after", "50")], false)]
    {
        let world = &mut requesting(1);
        assert_eq!(fail_for(world, 600_000, status, headers), 64_000);
        let attempts_after = |world: &mut World, pause, other_status| {
            world.pass(pause);
            world.emit("a", vec![request_without_reply()]);
            world.pass(10);
            answer_with(world, other_status, &[("retry-after", "3000")], HttpBody::Text(String::new()));
            world.pass(10);
            world.http.len()
        };
        assert_eq!(attempts_after(world, 0, 200), 0, "it has only just failed");
        assert_eq!(attempts_after(world, 8_000, 503), 0);
        assert_eq!(attempts_after(world, 0, 200), usize::from(wakes));
        world.pass(64_000);
        assert_eq!(world.http.len(), 1);
        answer_with(world, 200, &[], HttpBody::Text(String::new()));
        assert_eq!((world.pending("a").len(), world.status("a").pending_effects), (1, 1));
    }
}

#[test]
fn a_request_without_its_secret_fails_visibly_and_can_be_retried_unless_it_had_a_reply() {
    in_every_mode(|world| {
        world.install("a");
        world.emit("a", vec![request_without_reply(), request()]);
        world.pass(10);
        let [failure, replied] = world.failures("a").try_into().unwrap();
        assert_eq!((failure.error.code, world.http.len()), (EventErrorCode::Undeliverable, 0));
        set_secret(world);
        let refusal = code_of(world.call("a", Request::RetryFailure(replied.id.clone())));
        assert_eq!(refusal, tidewell_model::ErrorCode::AlreadyReplied);
        world.ok("a", Request::DismissFailure(replied.id));
        world.ok("a", Request::RetryFailure(failure.id.clone()));
        world.pass(10);
        let job = world.http.remove(0);
        assert_eq!(job.headers[0].1.0, failure.id.to_string());
        answer(world, job, 200);
        assert_eq!((world.pending("a").len(), world.failures("a").len()), (1, 0));
    });
}

#[test]
fn a_space_has_few_requests_in_flight_and_all_are_sent_in_the_end() {
    let world = &mut requesting(100);
    let mut rounds = Vec::new();
    while !world.http.is_empty() {
        world.pass(100);
        rounds.push(world.http.len());
        std::mem::take(&mut world.http).into_iter().for_each(|job| answer(world, job, 200));
        world.pass(10);
    }
    assert_eq!((rounds, world.pending("a").len()), (vec![16, 16, 16, 16, 16, 16, 4], 100));
}

#[test]
fn a_retry_does_not_wait_for_the_time_of_a_clock_that_was_wrong() {
    let world = &mut requesting(1);
    let job = world.http.remove(0);
    world.now.wall += 86_400_000;
    answer(world, job, 503);
    world.pass(10);
    world.now.wall -= 86_400_000;
    world.pass(1_000);
    assert_eq!(world.http.len(), 1);
}

fn answer_with(world: &mut World, status: u16, headers: &[(&str, &str)], body: HttpBody) {
    let headers = headers.iter().map(|&(name, value)| (name.into(), value.into())).collect();
    let (job, result) = (world.http.remove(0), HttpResult::Response { status, headers, body });
    world.drive(|shard, context| shard.on_http(context, HttpAnswer::new(job.ticket, result)));
}

#[test]
fn a_status_above_599_goes_to_the_reply() {
    let world = &mut requesting(1);
    answer_with(world, 999, &[], HttpBody::Text(String::new()));
    assert!(only_reply(world).contains(r#""status":999"#));
}

#[test]
fn retry_after_is_honoured_in_each_of_its_forms_also_by_a_new_leader() {
    let (now, later) = ("Fri, 15 Jan 2027 08:00:00 GMT", "Fri, 15 Jan 2027 08:05:00 GMT");
    let forms: [(&[_], u64); _] = [
        (&[("retry-after", "120")], 120_000),
        (&[("retry-after", "1.5")], 1_500),
        (&[("retry-after", later)], 300_000),
        (&[("retry-after", now), ("date", "Fri, 15 Jan 2027 07:59:50 GMT")], 10_000),
        (
            &[("retry-after", "Mon, 1 Feb 2027 08:00:20 GMT"), ("date", "Mon, 1 Feb 2027 08:00:00 GMT")],
            20_000,
        ),
        (&[("retry-after", "Fri, 15 Jan 2027 09:05:00 +0100")], 300_000),
        (&[("retry-after", "Fri Jan 15 08:05:00 2027")], 300_000),
        (&[("retry-after", now)], 250),
        (&[("retry-after", "soon")], 250),
        (&[("retry-after", "Fri, 15 Jan 2027 09:05:00 CET")], 250),
        (&[("retry-after", "Fri, 15 Jan 2027 03:05:00 EST")], 300_000),
        (&[("retry-after", "Fri, 15 Jan 2027 00:05:00 -0800 (PST)")], 300_000),
    ];
    for (headers, wait) in forms {
        let world = &mut requesting(1);
        answer_with(world, 503, headers, HttpBody::Unusable("too large".into()));
        world.reopen();
        world.pass(wait - 50);
        assert_eq!(world.http.len(), 0, "{headers:?}");
        world.pass(60);
        assert_eq!(world.http.len(), 1, "{headers:?}");
    }
    let world = &mut requesting(1);
    answer_with(world, 429, &[("retry-after", "1e99")], HttpBody::Text(String::new()));
    assert!(world.failures("a")[0].error.message.contains("over an hour"));
}

#[test]
fn a_wrong_clock_does_not_end_the_wait_that_a_server_has_asked_for() {
    for (earlier, later) in [(0, 600_000), (3_600_000, 0)] {
        let world = &mut requesting(1);
        answer_with(world, 503, &[("retry-after", "120")], HttpBody::Text(String::new()));
        world.now.wall = world.now.wall + earlier - later;
        (world.now.doubt.earlier, world.now.doubt.later) = (earlier, later);
        world.reopen();
        world.pass(20_000);
        assert_eq!(world.http, []);
        world.emit("a", vec![request_without_reply()]);
        world.pass(10);
        assert_eq!(std::mem::take(&mut world.http).len(), 1, "another request goes on");
        (world.now.wall, world.now.doubt) = (world.now.wall + later - earlier, Default::default());
        world.pass(90_000);
        assert_eq!(world.http, []);
        world.pass(11_000);
        assert_eq!(world.http.len(), 1);
    }
}

#[test]
fn a_wait_that_begins_under_a_wrong_clock_lasts_as_long_as_the_server_has_asked() {
    for (earlier, later) in [(0, 20_000), (0, 600_000), (600_000, 0)] {
        let world = &mut requesting(1);
        world.now.wall = world.now.wall + earlier - later;
        (world.now.doubt.earlier, world.now.doubt.later) = (earlier, later);
        answer_with(world, 503, &[("retry-after", "30")], HttpBody::Text(String::new()));
        world.pass(1_000);
        (world.now.wall, world.now.doubt) = (world.now.wall + later - earlier, Default::default());
        world.reopen();
        world.pass(28_000);
        assert_eq!(world.http, [], "{earlier} {later}");
        world.pass(3_000);
        assert_eq!(world.http.len(), 1, "{earlier} {later}");
    }
}

/// Without a reply.
fn request_to(url: MaybeSecret) -> Effect {
    let request = crate::expect!(Effect::Request, request_without_reply());
    Effect::Request(Box::new(HttpRequest { url, ..*request }))
}

#[test]
fn a_listed_refusal_shows_no_part_of_a_secret_where_its_body_is_cut() {
    for padding in 150..162 {
        let world = &mut requesting(0);
        world.emit("a", vec![request_to(MaybeSecret::Plain("http://hooks.test/".into()))]);
        world.pass(10);
        answer_with(world, 401, &[], HttpBody::Text(".".repeat(padding) + "hunter2"));
        let message = &world.failures("a")[0].error.message;
        assert!(message.starts_with("the server answered 401: ...") && !message.contains(".h"), "{message}");
    }
}

#[test]
fn a_removed_programs_requests_are_all_sent_and_their_replies_listed() {
    for is_deployed_again in [false, true] {
        let world = &mut requesting(20);
        world.ok("a", Request::RemoveProgram(name("p")));
        if is_deployed_again {
            world.install("a");
        }
        for (job, status) in std::mem::take(&mut world.http).into_iter().zip([200, 503].into_iter().cycle()) {
            answer(world, job, status);
        }
        world.pass(1_000);
        assert_eq!(world.http.len(), 12);
        std::mem::take(&mut world.http).into_iter().for_each(|job| answer(world, job, 200));
        let failures = world.failures("a");
        assert_eq!((world.pending("a").len(), failures.len(), world.status("a").pending_effects), (0, 20, 0));
        world.install("a");
        world.ok("a", Request::RetryFailure(failures[0].id.clone()));
        assert!(only_reply(world).ends_with(r#""body":"got [secret]"}"#));
    }
}

#[test]
fn a_removed_programs_request_that_is_given_up_tells_no_successor_and_can_be_retried() {
    for is_deployed_again in [false, true] {
        let world = &mut requesting(1);
        world.ok("a", Request::RemoveProgram(name("p")));
        if is_deployed_again {
            world.install("a");
        }
        let key = world.http[0].headers[0].1.0.clone();
        answer_with(world, 429, &[("retry-after", "7200")], HttpBody::Text(String::new()));
        let [failure] = world.failures("a").try_into().unwrap();
        assert_eq!(failure.error.code, EventErrorCode::Undeliverable);
        assert_eq!((world.pending("a").len(), world.status("a").pending_effects), (0, 0));

        world.ok("a", Request::RetryFailure(failure.id));
        world.pass(10);
        let job = world.http.remove(0);
        assert_eq!(job.headers[0].1.0, key);
        answer(world, job, 200);
        let left = (world.pending("a").len(), world.failures("a").len(), world.status("a").pending_effects);
        assert_eq!(left, (0, 0, 0));
    }
}

/// A request that was refused, and whose failure has been retried with another value of its secret.
fn retried() -> (World, EventId) {
    let mut world = requesting(0);
    world.emit("a", vec![request_without_reply()]);
    world.pass(10);
    answer_with(&mut world, 403, &[], HttpBody::Text("not hunter2".into()));
    replace_secret(&mut world, "another");
    let id = world.failures("a")[0].id.clone();
    world.ok("a", Request::RetryFailure(id.clone()));
    world.pass(10);
    (world, id)
}

#[test]
fn the_failure_of_a_retry_shows_no_secret_of_the_attempts_before_it() {
    let (world, _) = &mut retried();
    answer_with(world, 403, &[], HttpBody::Text("not hunter2".into()));
    let message = &world.failures("a")[0].error.message;
    assert!(message.contains("403") && !message.contains("hunter2"), "{message}");
}

#[test]
fn a_retried_request_is_pending_under_its_id_and_then_has_its_outcome() {
    for status in [Some(200), Some(400), None] {
        let (world, id) = &mut retried();
        assert_eq!(world.outcome("a", id), None);
        match status {
            Some(status) => answer_with(world, status, &[], HttpBody::Text(String::new())),
            None => _ = world.ok("a", Request::CancelRequest(id.clone())),
        }
        assert_eq!(world.outcome("a", id).unwrap().is_ok(), status == Some(200));
        assert_eq!(world.keys(Table::History, "a", 'r'), []);
    }
}

#[test]
fn a_request_whose_secrets_make_its_head_too_large_is_given_up() {
    let world = &mut requesting(0);
    replace_secret(world, &"x".repeat(8_000));
    let request = crate::expect!(Effect::Request, request());
    let with = |count| {
        let headers = vec![request.headers[0].clone(); count];
        Effect::Request(Box::new(HttpRequest { headers, ..*request.clone() }))
    };
    world.emit("a", vec![with(4), with(5)]);
    world.pass(10);
    assert_eq!(world.http.len(), 1);
    assert!(world.failures("a")[0].error.message.contains("over 32768 bytes"));
}

#[test]
fn large_requests_that_cannot_start_are_given_up_a_few_in_each_tick() {
    let world = &mut requesting(0);
    let request = crate::expect!(Effect::Request, request_without_reply());
    let large = Effect::Request(Box::new(HttpRequest { body: Some("x".repeat(100_000).into()), ..*request }));
    (0..10).for_each(|_| world.emit("a", vec![large.clone(); 10]));
    world.pass(100);
    world.ok("a", Request::SetSecret { name: name("token"), value: None });
    std::mem::take(&mut world.http).into_iter().for_each(|job| answer(world, job, 200));
    world.pass(10);
    assert_eq!(world.status("a").pending_effects, 100 - 16 - 16);
    world.pass(100);
    assert_eq!(world.status("a").pending_effects, 0);
}

#[test]
fn requests_to_a_secret_url_follow_it_to_the_lane_of_its_new_host() {
    let world = &mut requesting(0);
    for host in ["old.test", "new.test"] {
        let value = Some(Secret(format!("http://{host}/")));
        world.ok("a", Request::SetSecret { name: name("hook"), value });
        world.emit("a", vec![request_to(MaybeSecret::Secret(name("hook"))); 40]);
        world.pass(100);
    }
    let mut rounds = Vec::new();
    world.http.drain(..16).collect::<Vec<_>>().into_iter().for_each(|job| answer(world, job, 200));
    while !world.http.is_empty() {
        world.pass(100);
        rounds.push(world.http.len());
        std::mem::take(&mut world.http).into_iter().for_each(|job| answer(world, job, 200));
        world.pass(10);
    }
    assert_eq!(rounds, [16; 4]);
}

#[test]
fn a_space_with_many_hosts_that_hang_leaves_places_for_other_spaces() {
    let world = &mut requesting(0);
    let to = |port| request_to(MaybeSecret::Plain(format!("http://hooks.test:{port}/")));
    world.emit("a", (1..=1_500).map(to).collect());
    world.pass(1_000);
    world.http.clear();
    world.install("b");
    world.ok("b", Request::SetSecret { name: name("token"), value: Some(Secret("hunter2".into())) });
    // One of the hosts for which the first space waits.
    world.emit("b", vec![to(1_400); 16]);
    world.pass(100);
    assert_eq!(world.http.len(), 16);
}

fn large_request_to(port: usize) -> Effect {
    let url = MaybeSecret::Plain(format!("http://hooks.test:{port}/"));
    let request = crate::expect!(Effect::Request, request_to(url));
    Effect::Request(Box::new(HttpRequest { body: Some(vec![b'x'; 256 << 10].into()), ..*request }))
}

fn unsent_mib(world: &World) -> usize {
    world.http.iter().flat_map(|job| &job.body).map(|body| body.len()).sum::<usize>() >> 20
}

#[test]
fn the_bodies_of_requests_to_hosts_that_hang_stay_within_the_budget_and_all_are_sent_in_the_end() {
    let (world, budget) = (&mut requesting(0), Budget::new(64 << 20));
    world.drive(|shard, _| shard.set_budget(budget.clone()));
    let spaces = Vec::from_iter((0..20).map(|number| format!("s{number}")));
    for (at, space) in spaces.iter().enumerate() {
        world.install(space);
        world.ok(space, Request::SetSecret { name: name("token"), value: Some(Secret("hunter2".into())) });
        world.emit(space, (1..=20).map(|port| large_request_to(20 * at + port)).collect());
    }
    let mut sent = 0;
    while sent < 400 {
        world.pass(1_000);
        assert!(!world.http.is_empty() && unsent_mib(world) <= 32, "{} MiB", unsent_mib(world));
        sent += std::mem::take(&mut world.http).into_iter().map(|job| answer(world, job, 200)).count();
    }
    assert_eq!((sent, budget.used()), (400, 0));
}

#[test]
fn large_bodies_for_hosts_that_hang_leave_room_for_a_quick_host_and_for_other_spaces() {
    let world = &mut requesting(0);
    world.drive(|shard, _| shard.set_budget(Budget::new(64 << 20)));
    world.emit("a", vec![large_request_to(9_000)]);
    world.pass(100);
    let first = world.http.remove(0);
    answer(world, first, 200);
    (1..=200).for_each(|port| world.emit("a", vec![large_request_to(port)]));
    world.pass(1_000);
    let hanging = world.http.len();
    assert!(hanging > 10 && unsent_mib(world) < 13, "{hanging}");
    world.install("b");
    world.ok("b", Request::SetSecret { name: name("token"), value: Some(Secret("hunter2".into())) });
    world.emit("a", vec![large_request_to(9_000); 4]);
    world.emit("b", vec![large_request_to(9_001)]);
    world.pass(200);
    assert_eq!(world.http.len(), hanging + 5);
}

#[test]
fn a_spaces_own_hosts_that_hang_leave_it_all_its_attempts_at_a_quick_one() {
    let world = &mut requesting(0);
    let to = |port| request_to(MaybeSecret::Plain(format!("http://hooks.test:{port}/")));
    let rounds_beside = |world: &mut World, slow: Vec<Effect>| {
        world.emit("a", slow);
        world.pass(1_000);
        world.http.clear();
        world.emit("a", vec![to(9_000); 33]);
        [(); 3].map(|()| {
            world.pass(100);
            let jobs = std::mem::take(&mut world.http);
            jobs.into_iter().map(|job| answer(world, job, 200)).count()
        })
    };
    assert_eq!(rounds_beside(world, (0..1_500).map(|n| to(1 + n % 500)).collect()), [1, 16, 16]);
    assert_eq!(rounds_beside(world, (501..2_000).map(to).collect()), [16, 16, 1]);
}

#[test]
fn hosts_that_hang_delay_no_request_to_another() {
    in_every_mode(|world| {
        let to = |host: &str| request_to(MaybeSecret::Plain(format!("http://{host}/")));
        let set = |world: &mut World, space: &str, secret, value: &str| {
            world.ok(space, Request::SetSecret { name: name(secret), value: Some(Secret(value.into())) });
        };
        // Enough to take a shard's places several times over, for one host and for many.
        for number in 0..120 {
            let space = &format!("s{number}");
            world.install(space);
            set(world, space, "token", "hunter2");
            world.emit(space, vec![to(&format!("slow.test:{}", number.max(60))); 20]);
        }
        set(world, "s0", "hook", "http://slow.test:60/hook");
        world.emit("s0", vec![request_to(MaybeSecret::Secret(name("hook"))); 500]);
        world.pass(100);
        for space in ["s0", "s119"] {
            world.emit(space, vec![to("quick.test"); 3]);
            for _ in 0..3 {
                world.pass(100);
                let quick: Vec<_> = world.http.extract_if(.., |job| job.url.0.contains("quick")).collect();
                quick.into_iter().for_each(|job| answer(world, job, 200));
            }
        }
        assert_eq!((world.status("s0").pending_effects, world.status("s119").pending_effects), (520, 20));

        while !world.http.is_empty() {
            std::mem::take(&mut world.http).into_iter().for_each(|job| answer(world, job, 200));
            world.pass(100);
        }
        assert_eq!(world.shard.stats().pending_effects, 0);
    });
}

#[test]
fn an_answer_that_could_quote_a_secret_which_a_restore_has_lost_shows_only_its_status() {
    let world = &mut requesting(1);
    let snapshot = world.disk.tables.0.clone();
    replace_secret(world, "later value");
    answer_with(world, 503, &[], HttpBody::Text(String::new()));
    world.pass(1_000);
    assert_eq!(world.http.remove(0).headers[1].1.0, "later value");

    world.disk.tables.0 = snapshot;
    world.route.generation = tidewell_model::era::Era::SECOND.start();
    world.change_leader();
    world.pass(260);
    answer_with(world, 200, &[("echo", "later value")], HttpBody::Text("hunter2, later value".into()));
    let reply = only_reply(world);
    assert!(reply.ends_with(r#""status":200,"withheld":true,"headers":{}}"#), "{reply}");

    world.handle_next("a", Ok(json("1")), vec![request()]);
    world.pass(10);
    answer_with(world, 200, &[], HttpBody::Text("got hunter2".into()));
    assert!(only_reply(world).contains("got [secret]"), "a later request's answer is shown");
}

/// A reboot of most of a shard's stores begins an era, although its disks have lost nothing.
#[test]
#[should_panic(expected = "known issue: the answer is withheld")]
fn known_issue_a_reboot_withholds_the_answer_to_a_request_with_a_secret() {
    let world = &mut requesting(1);
    world.http.clear();
    world.route.generation = tidewell_model::era::Era::SECOND.start();
    world.change_leader();
    world.pass(260);
    answer_with(world, 200, &[], HttpBody::Text("label 17".into()));
    assert!(only_reply(world).contains("label 17"), "known issue: the answer is withheld");
}

#[test]
fn a_wait_that_ends_after_the_hour_is_followed_by_the_attempt_that_was_asked_for() {
    let world = &mut requesting(1);
    fail_for(world, 60_000, 503, &[]);
    while world.http.is_empty() {
        world.pass(1_000);
    }
    answer_with(world, 503, &[("retry-after", "3600")], HttpBody::Text(String::new()));
    assert_eq!(world.pending("a"), []);
    (0..361).for_each(|_| world.pass(10_000));
    answer_with(world, 200, &[], HttpBody::Text(String::new()));
    assert!(only_reply(world).contains(r#""status":200"#));
}

#[test]
fn an_attempt_that_was_not_made_does_not_count() {
    let world = &mut requesting(1);
    for _ in 0..30 {
        let job = world.http.remove(0);
        world.drive(|shard, context| shard.on_http(context, HttpAnswer::new(job.ticket, HttpResult::Unsent)));
        world.now.wall += 600_000;
        world.pass(10);
    }
    answer_with(world, 200, &[], HttpBody::Text(String::new()));
    assert!(only_reply(world).contains(r#""status":200"#));
}

#[test]
fn nothing_is_signed_while_clocks_differ_by_minutes() {
    let mut world = World::new(Mode::Warm);
    world.install("a");
    replace_secret(&mut world, "whsec_MDEyMzQ1Njc4OTAxMjM0NTY3ODkwMTIz");
    let unsigned = crate::expect!(Effect::Request, request_without_reply());
    world.now.doubt.later = 600_000;
    world.emit("a", vec![Effect::Request(Box::new(HttpRequest { sign: Some(name("token")), ..*unsigned }))]);
    world.pass(1_000);
    assert_eq!(world.http, []);
    world.now.doubt.later = 0;
    world.pass(11_000);
    assert_eq!(world.http.len(), 1);
}

#[test]
fn a_request_from_a_doubt_is_given_up_an_hour_after_it() {
    let mut world = World::new(Mode::Warm);
    world.install("a");
    replace_secret(&mut world, "hunter2");
    world.now.doubt.later = 20 * 86_400_000;
    world.emit("a", vec![request_without_reply()]);
    world.now.doubt.later = 0;
    let mut last_attempt = 0;
    for minute in 0..120 {
        world.pass(60_000);
        if !world.http.is_empty() {
            answer_with(&mut world, 503, &[], HttpBody::Text(String::new()));
            last_attempt = minute;
        }
    }
    assert!((60..70).contains(&last_attempt), "{last_attempt}");
}

/// The server has asked for any wait at all, but that answer is lost with its leader.
#[test]
#[should_panic(expected = "known issue: the request is repeated")]
fn known_issue_a_crash_during_an_attempt_loses_its_retry_after() {
    let world = &mut requesting(1);
    assert_eq!(world.http.drain(..).count(), 1);
    world.change_leader();
    world.pass(1_000);
    assert!(world.http.is_empty(), "known issue: the request is repeated");
}

#[test]
fn a_new_leader_waits_before_it_repeats_an_attempt() {
    let world = &mut requesting(1);
    let first = world.http.remove(0);
    answer(world, first, 503);
    world.pass(300);
    assert_eq!(world.http.drain(..).count(), 1);
    for attempts in [0, 0, 1] {
        world.change_leader();
        world.pass(200);
        assert_eq!(world.http.len(), attempts);
    }
}

#[test]
fn the_trace_headers_of_a_post_make_no_head_too_large() {
    let mut request = crate::expect!(Effect::Request, request());
    request.headers.push(("long".into(), MaybeSecret::Plain("x".repeat(32_700))));
    let (parent, state) = (format!("00-{:032}-{:016}-01", 1, 1), format!("a={}", "b".repeat(500)));
    let world = &mut requesting(0);
    world.emit("a", vec![Effect::Request(request.traced(Some((&parent, Some(&state)))).into())]);
    world.pass(10);
    assert_eq!(world.http.len(), 1);
    assert!(world.http[0].headers.contains(&("tracestate".into(), Secret(state))));
}
