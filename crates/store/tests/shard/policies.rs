//! Requests' retries, keys, limits and streamed answers.

use serde_json::Value;
use tidewell_model::EventErrorCode;
use tidewell_model::outbox::{Effect, HttpRequest, Limit, Policy, Rate, Retry};
use tidewell_model::request::{Request, Response};
use tidewell_model::storage::Table;
use tidewell_model::version::SIXTH;
use tidewell_store::{HttpAnswer, HttpBody, HttpJob, HttpNews, HttpOrder, HttpResult};

use crate::damage::spoil;
use crate::http::{answer, request, set_secret};
use crate::shorthand::*;
use crate::world::*;

fn with(policy: Policy) -> Effect {
    let request = crate::expect!(Effect::Request, request());
    Effect::Request(Box::new(HttpRequest { policy: Some(policy.into()), ..*request }))
}

fn retry(attempts: Option<u32>, span: Option<u64>) -> Effect {
    with(Policy { retry: Some(Retry { attempts, span }), ..Policy::default() })
}

pub fn limit(per_second: Option<f64>, at_once: Option<u32>) -> Policy {
    let limit = Limit { name: "crm".into(), rate: per_second.map(Rate::per_second), at_once };
    Policy { limit: Some(limit), ..Policy::default() }
}

fn keyed(key: &str, policy: Policy) -> Effect {
    with(Policy { key: Some(key.into()), ..policy })
}

fn streamed() -> Effect {
    keyed("s", Policy { stream_to: Some(name("add")), ..Policy::default() })
}

fn cancel(key: &str) -> Effect {
    Effect::Cancel { key: key.into() }
}

/// Its leader has led for long enough to use any limit.
pub fn making(effects: Vec<Effect>) -> World {
    let mut world = World::new(Mode::Warm);
    world.drive(|shard, context| shard.raise_version(context, SIXTH));
    world.install("a");
    set_secret(&mut world);
    world.pass(62_000);
    world.emit("a", effects);
    world.pass(10);
    world
}

pub fn tell(world: &mut World, news: impl Into<HttpNews>) {
    world.drive(|shard, context| shard.on_http(context, news));
}

pub fn told(world: &mut World) -> Vec<Value> {
    world.pending("a").iter().map(|event| serde_json::from_str(&event.payload.to_string()).unwrap()).collect()
}

/// Of each: its code, the attempts, and whether one may have arrived.
fn errors(world: &mut World) -> Vec<String> {
    let show = |it: &Value| {
        format!("{} {} {}", it["error"]["code"].as_str().unwrap(), it["attempts"], it["mayHaveArrived"])
    };
    told(world).iter().map(show).collect()
}

/// Answers each attempt at once, and gives when each came.
fn serve(world: &mut World, span: u64, status: u16) -> Vec<u64> {
    let (start, mut times) = (world.now.mono, Vec::new());
    while world.now.mono < start + span {
        for job in std::mem::take(&mut world.http) {
            times.push(world.now.mono - start);
            answer(world, job, status);
        }
        world.pass(10);
    }
    times
}

#[track_caller]
pub fn assert_nothing_is_left(world: &mut World) {
    assert_eq!(world.status("a").pending_effects, 0);
    ['h', 'a', 'k', 'w']
        .into_iter()
        .for_each(|tag| assert_eq!(world.keys(Table::Queues, "a", tag), [], "{tag}"));
}

#[test]
fn a_request_gets_as_many_attempts_as_it_allows_and_then_one_error() {
    let world = &mut making(vec![retry(Some(3), None)]);
    assert_eq!(serve(world, 20_000, 500), [0, 250, 750]);
    assert_eq!(errors(world), ["undeliverable 3 true"]);
    assert!(world.failures("a")[0].error.message.ends_with("3 that `retry` allows: the server answered 500"));
    assert_nothing_is_left(world);
}

#[test]
fn retry_takes_the_place_of_the_hour() {
    for (effect, least) in [(retry(Some(150), None), 150), (retry(None, Some(3 * 3_600_000)), 170)] {
        let (world, mut attempts) = (&mut making(vec![effect]), 0);
        while world.status("a").pending_effects > 0 {
            attempts += serve(world, 10, 503).len();
            world.pass(4_000);
        }
        assert!(attempts >= least, "{attempts}");
    }
}

#[test]
fn no_attempt_begins_after_its_time_which_also_runs_during_an_outage() {
    let world = &mut making(vec![retry(None, Some(3_000))]);
    assert_eq!(serve(world, 20_000, 500), [0, 250, 750, 1_750, 2_750]);
    assert_eq!(errors(world), ["undeliverable 5 true"]);

    let world = &mut making(vec![retry(None, Some(3_000))]);
    serve(world, 10, 500);
    world.now.wall += 3_000;
    world.change_leader();
    assert_eq!((serve(world, 1_000, 200), errors(world)), (vec![], vec!["undeliverable 1 true".into()]));
    assert!(world.failures("a")[0].error.message.ends_with("the server answered 500"));
}

#[test]
fn a_wait_that_the_server_asks_for_is_heeded_or_ends_the_request() {
    let [short, long] = [10_000, 3 * 3_600_000].map(|span| retry(None, Some(span)));
    for (effect, is_repeated) in [(short, false), (long, true), (retry(Some(5), None), true)] {
        let world = &mut making(vec![effect]);
        let (headers, body) = (vec![("retry-after".into(), "7200".into())], HttpBody::Text(String::new()));
        let ticket = world.http.remove(0).ticket;
        tell(world, HttpAnswer::new(ticket, HttpResult::Response { status: 429, headers, body }));
        assert_eq!(told(world).is_empty(), is_repeated);
        let repeats = [7_190_000, 20_000].map(|pause| (world.jump(pause), serve(world, 100, 200).len()).1);
        assert_eq!(repeats, [0, usize::from(is_repeated)]);
    }
}

#[test]
fn an_attempt_that_a_crash_leaves_open_counts_and_may_have_arrived() {
    let world = &mut making(vec![retry(Some(2), None)]);
    for _ in 0..5 {
        world.change_leader();
        world.pass(2_000);
    }
    assert_eq!(Vec::from_iter(world.http.iter().map(|job| job.ticket.attempt)), [1, 2]);
    assert_eq!(errors(world), ["undeliverable 2 true"]);
    let late = world.http.remove(1);
    answer(world, late, 200);
    assert_eq!(told(world).len(), 1);
}

#[test]
fn the_failure_of_an_earlier_attempt_does_not_end_a_later_one() {
    let world = &mut making(vec![retry(Some(2), None)]);
    world.reopen();
    world.pass(10);
    let [first, second] = std::mem::take(&mut world.http).try_into().unwrap();
    answer(world, first, 503);
    assert_eq!(serve(world, 5_000, 200), [0; 0]);
    answer(world, second, 201);
    assert_eq!((&told(world)[0]["status"], &told(world)[0]["attempts"]), (&201.into(), &2.into()));
}

#[test]
fn attempts_that_never_left_have_not_arrived_and_those_never_made_do_not_count() {
    for (first_has_left, error) in [(false, "undeliverable 2 false"), (true, "undeliverable 2 true")] {
        let world = &mut making(vec![retry(Some(2), None)]);
        let failed = || HttpResult::Failed("no connection".into());
        for (result, has_left) in [(failed(), first_has_left), (HttpResult::Unsent, false), (failed(), false)]
        {
            let ticket = world.http.remove(0).ticket;
            tell(world, HttpAnswer::new(ticket, result).having_left(has_left));
            world.pass(1_000);
        }
        assert_eq!(errors(world), [error]);
    }
}

#[test]
fn a_lost_record_of_attempts_allows_no_more() {
    let world = &mut making(vec![retry(Some(5), None)]);
    serve(world, 10, 503);
    spoil(world, Table::Queues, "a", 'a');
    assert_eq!((serve(world, 5_000, 200), errors(world)), (vec![], vec!["undeliverable 5 true".into()]));
    assert_nothing_is_left(world);
}

#[test]
fn after_a_restore_any_request_that_was_waiting_may_have_arrived() {
    let world = &mut making(vec![with(limit(None, Some(1))), keyed("k", limit(None, Some(1)))]);
    world.route.generation = tidewell_model::era::Era::SECOND.start();
    world.change_leader();
    world.emit("a", vec![cancel("k")]);
    assert_eq!(errors(world), ["cancelled 0 true"]);
}

#[test]
fn a_cancel_finds_a_request_wherever_it_is_and_gives_its_one_reply() {
    let one = || limit(None, Some(1));
    let world = &mut making(vec![
        keyed("resting", Policy::default()),
        keyed("flying", one()),
        keyed("waiting", one()),
    ]);
    let [resting, flying] = std::mem::take(&mut world.http).try_into().unwrap();
    answer(world, resting, 503);
    let cancels = ["new", "resting", "flying", "waiting", "waiting", "unknown"].map(cancel);
    world.emit("a", [keyed("new", Policy::default())].into_iter().chain(cancels).collect());
    assert_eq!(world.http_orders, [HttpOrder::Stop(flying.ticket.id())]);
    answer(world, flying, 200);
    assert_eq!(serve(world, 5_000, 200), [0; 0]);
    assert_eq!(
        errors(world),
        ["cancelled 0 false", "cancelled 1 true", "cancelled 1 true", "cancelled 0 false"]
    );
    assert_eq!(world.failures("a"), []);
    assert_nothing_is_left(world);
}

#[test]
fn a_request_replaces_the_one_with_its_key_but_no_delayed_send() {
    let world = &mut making(vec![keyed("k", Policy::default()), send_later("1", 60_000, Some("k"))]);
    world.http.clear();
    world.emit("a", vec![keyed("k", Policy::default())]);
    assert_eq!((errors(world), serve(world, 100, 200).len()), (vec!["cancelled 1 true".into()], 1));
    assert_eq!(world.keys(Table::Queues, "a", 't').len(), 1);
    assert_nothing_is_left(world);
}

#[test]
fn a_programs_successor_cancels_none_of_its_requests() {
    let world = &mut making(vec![keyed("k", Policy::default())]);
    world.ok("a", Request::RemoveProgram(name("p")));
    world.install("a");
    world.emit("a", vec![keyed("k", Policy::default())]);
    let old = world.http.remove(0);
    answer(world, old, 503);
    world.emit("a", vec![cancel("k")]);
    assert_eq!((errors(world), serve(world, 1_000, 200).len()), (vec!["cancelled 0 false".into()], 1));
    assert_nothing_is_left(world);
}

#[track_caller]
fn assert_paced(times: &[u64], count: usize, window: u64) {
    assert!(times.windows(count + 1).all(|it| it[count] - it[0] >= window), "{times:?}");
}

#[test]
fn a_rate_counts_retries_and_is_used_to_the_full() {
    for (rate, count, window, in_20_s) in
        [(10.0, 10, 1_000, 200), (500.0, 500, 1_000, 10_000), (0.25, 1, 4_000, 5)]
    {
        let world = &mut making(Vec::new());
        (0..if rate > 10.0 { 40 } else { 1 })
            .for_each(|_| world.emit("a", vec![with(limit(Some(rate), None)); 100]));
        world.pass(10);
        let times = serve(world, 20_000, 503);
        assert_paced(&times, count, window);
        assert!(times.len() * 100 >= in_20_s * 97, "{} at {rate}", times.len());
    }
}

#[test]
fn attempts_that_leave_late_make_no_room_for_others() {
    let world = &mut making(vec![with(limit(Some(10.0), None)); 50]);
    world.pass(5_000);
    let stalled = std::mem::take(&mut world.http);
    assert_eq!(stalled.len(), 10);
    stalled.iter().for_each(|job| tell(world, HttpNews::Left(job.ticket.id())));
    assert_eq!(serve(world, 2_000, 200).first(), Some(&1_030));
}

#[test]
fn a_new_leader_takes_a_limit_for_used_up_and_sends_all_that_waited() {
    let world = &mut making(vec![with(limit(Some(0.5), Some(1))); 4]);
    assert_eq!(serve(world, 100, 200), [0]);
    world.change_leader();
    assert_eq!(serve(world, 20_000, 200), [4_000, 6_030, 8_060]);
    assert_nothing_is_left(world);
}

/// The former leader neither ends its attempt nor tells of it, as if it were frozen.
#[test]
#[should_panic(expected = "known issue: two attempts are open")]
fn known_issue_a_frozen_leaders_attempt_does_not_count_against_its_limit() {
    let world = &mut making(vec![with(limit(None, Some(1))); 2]);
    assert_eq!(world.http.len(), 1);
    world.change_leader();
    world.pass(10_000);
    assert_eq!(world.http.len(), 1, "known issue: two attempts are open");
}

#[test]
fn at_once_takes_the_place_of_a_hosts_usual_bound_and_holds_up_no_other_request() {
    for (effect, at_once) in
        [(with(limit(None, Some(3))), 3), (with(limit(None, Some(40))), 40), (request(), 16)]
    {
        let world = &mut making([vec![request(); 16], vec![effect; 100]].concat());
        world.pass(100);
        assert_eq!(world.http.len(), if at_once == 16 { 16 } else { 16 + at_once });
        assert_eq!(serve(world, 1_000, 200).len(), 116);
    }
}

#[test]
fn a_confined_program_uses_up_no_limit_but_its_own() {
    let own = with(limit(None, Some(2)));
    let confined = HttpRequest { is_confined: true, ..*crate::expect!(Effect::Request, own.clone()) };
    let world = &mut making([vec![Effect::Request(confined.into()); 9], vec![own; 9]].concat());
    assert_eq!(world.http.len(), 4);
}

#[test]
fn a_deletion_waits_for_no_limit() {
    let world = &mut making(vec![with(limit(Some(1.0 / 60.0), None)); 50]);
    serve(world, 10, 200);
    let seen = world.status("a").seq;
    let delete = || Request::Delete { tenant: None, seen, key: None };
    world.ok("a", delete());
    world.pass(10_000);
    assert!(matches!(world.ok("a", delete()), Response::Deleted { is_complete: true, .. }));
    assert_eq!(serve(world, 120_000, 200), [0; 0]);
}

/// Whether the attempt may go on.
fn part(world: &mut World, job: &HttpJob, text: &str) -> bool {
    tell(world, HttpNews::Part(job.ticket.id(), text.into()));
    may_go_on(world, job)
}

fn may_go_on(world: &mut World, job: &HttpJob) -> bool {
    world.http_orders.pop_if(|order| *order == HttpOrder::GoOn(job.ticket.id())).is_some()
}

fn end_stream(world: &mut World, job: HttpJob) {
    let result = HttpResult::Response { status: 200, headers: Vec::new(), body: HttpBody::Streamed };
    tell(world, HttpAnswer::new(job.ticket, result));
}

#[test]
fn a_part_waits_until_the_one_before_has_been_handled() {
    let world = &mut making(vec![streamed()]);
    let job = world.http.remove(0);
    assert_eq!([part(world, &job, "one"), part(world, &job, "two")], [true, false]);
    world.pass(5_000);
    assert!(!may_go_on(world, &job));
    let first = world.handle_next("a", Ok(json("1")), Vec::new());
    assert_eq!(
        (&*first.stream, &*first.payload.to_string()),
        ("add", r#"{"context":7,"attempt":1,"text":"one"}"#)
    );
    world.pass(1_000);
    assert!(may_go_on(world, &job));
    end_stream(world, job);
    world.pass(1_000);
    let [second] = told(world).try_into().unwrap();
    assert_eq!(second["text"], "two");
    world.handle_next("a", Ok(json("1")), Vec::new());
    world.pass(1_000);
    let [reply] = told(world).try_into().unwrap();
    assert_eq!(reply, serde_json::json!({ "context": 7, "status": 200, "attempts": 1, "headers": {} }));
    assert_nothing_is_left(world);
}

#[test]
fn a_part_that_fails_ends_its_request_whether_another_follows_or_not() {
    for (code, shown) in [(EventErrorCode::Paused, "paused"), (EventErrorCode::HandlerThrew, "handler_threw")]
    {
        for is_last in [false, true] {
            let world = &mut making(vec![streamed()]);
            let job = world.http.remove(0);
            assert!(part(world, &job, "NOT "));
            match is_last {
                true => end_stream(world, job),
                false => assert!(!part(world, &job, "pay")),
            }
            world.handle_next("a", failed(code), Vec::new());
            world.pass(100);
            assert_eq!(errors(world), [format!("{shown} 1 true")]);
            assert_nothing_is_left(world);
        }
    }
}

#[test]
fn an_attempt_that_its_deadline_leaves_unsent_does_not_count() {
    let world = &mut making(vec![retry(None, Some(1_000))]);
    assert_eq!(world.http[0].deadline, None);
    let first_at = world.now.mono;
    serve(world, 10, 500);
    world.pass(2_000);
    let second = world.http.remove(0);
    assert_eq!(second.deadline, Some(first_at + 1_000));
    tell(world, HttpAnswer::new(second.ticket, HttpResult::Unsent));
    assert_eq!((serve(world, 100, 200), errors(world)), (vec![], vec!["undeliverable 1 true".into()]));
    assert!(world.failures("a")[0].error.message.ends_with("the server answered 500"));
}

#[test]
fn a_part_waits_while_the_disk_is_nearly_full() {
    let world = &mut making(vec![streamed()]);
    let job = world.http.remove(0);
    world.shard.on_nearly_full_disk(world.now.mono);
    assert!(!part(world, &job, "one") && told(world).is_empty());
    world.pass(20_000);
    assert!(may_go_on(world, &job) && told(world).len() == 1);
}

#[test]
fn nothing_more_is_taken_of_a_stream_whose_leader_has_changed_or_that_is_cancelled() {
    let world = &mut making(vec![streamed()]);
    let first = world.http.remove(0);
    world.change_leader();
    assert!(!part(world, &first, "late"));
    end_stream(world, first);
    world.pass(1_000);
    let second = world.http.remove(0);
    assert!(part(world, &second, "again") && !part(world, &second, "waits"));
    world.handle_next("a", Ok(json("1")), vec![cancel("s")]);
    world.pass(100);
    assert_eq!(world.http_orders.last(), Some(&HttpOrder::Stop(second.ticket.id())));
    end_stream(world, second);
    assert_eq!(errors(world), ["cancelled 2 true"]);
}

#[test]
fn nothing_is_streamed_that_could_quote_a_secret_which_a_restore_has_lost() {
    let world = &mut making(vec![streamed()]);
    assert!(world.http.remove(0).ticket.streams(200));
    world.route.generation = tidewell_model::era::Era::SECOND.start();
    world.change_leader();
    world.pass(1_000);
    assert!(!world.http[0].ticket.streams(200));
    serve(world, 10, 200);
    assert_eq!(told(world)[0]["withheld"], true);
}

#[test]
fn a_removed_programs_request_is_not_streamed_nor_is_the_retry_of_its_failure() {
    let world =
        &mut making(vec![streamed(), with(Policy { stream_to: Some(name("add")), ..Policy::default() })]);
    let [cut, failing] = std::mem::take(&mut world.http).try_into().unwrap();
    world.ok("a", Request::RemoveProgram(name("p")));
    assert!(!part(world, &cut, "one"));
    end_stream(world, cut);
    answer(world, failing, 503);
    let [failure] = world.failures("a").try_into().unwrap();
    world.install("a");
    world.ok("a", Request::RetryFailure(failure.id));
    world.pass(1_000);
    assert_eq!(Vec::from_iter(world.http.iter().map(|job| job.ticket.is_streamed)), [false, false]);
}

#[test]
fn the_end_of_an_attempt_lets_the_next_through_without_a_tick() {
    let world = &mut making(vec![with(limit(None, Some(1))); 2]);
    let first = world.http.remove(0);
    answer(world, first, 200);
    assert_eq!(world.http.len(), 1);
}
