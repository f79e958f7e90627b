//! Requests whose edits fail for a while, and backlogs that are longer than what a leader keeps in memory.

use std::collections::BTreeMap;

use rand::{Rng, SeedableRng};
use rand_chacha::ChaCha8Rng;
use tidewell_model::backup::{PutBack, RestoreStep};
use tidewell_model::outbox::{Effect, HttpRequest, Limit, MaybeSecret, Policy, Retry};
use tidewell_model::request::{Request, Response, Secret};
use tidewell_model::storage::Table;
use tidewell_model::{ErrorCode, limits};
use tidewell_store::{HttpAnswer, HttpBody, HttpJob, HttpOrder, HttpResult};

use crate::damage::spoil;
use crate::http::{answer, request, request_without_reply};
use crate::policies::{assert_nothing_is_left, limit, making, tell, told};
use crate::shorthand::*;
use crate::world::*;

fn to(host: &str, number: usize, policy: Policy) -> Effect {
    let request = crate::expect!(Effect::Request, request());
    let url = MaybeSecret::Plain(format!("http://{host}/{number}"));
    Effect::Request(Box::new(HttpRequest { url, policy: Some(policy.into()), ..*request }))
}

fn under(name: &str, at_once: u32) -> Policy {
    Policy {
        limit: Some(Limit { name: name.into(), rate: None, at_once: Some(at_once) }),
        ..Policy::default()
    }
}

fn number_of(job: &HttpJob) -> usize {
    job.url.0.rsplit('/').next().unwrap().parse().unwrap()
}

/// The body is the request's number.
fn reply(world: &mut World, job: HttpJob, status: u16) {
    let body = HttpBody::Text(number_of(&job).to_string());
    tell(world, HttpAnswer::new(job.ticket, HttpResult::Response { status, headers: Vec::new(), body }));
}

#[derive(Clone, Copy, Debug)]
enum Hindrance {
    UnknownTime,
    Restore,
    UnreadableRows,
    FullDisk,
}

const HINDRANCES: [Hindrance; 4] =
    [Hindrance::UnknownTime, Hindrance::Restore, Hindrance::UnreadableRows, Hindrance::FullDisk];

impl Hindrance {
    fn set(self, world: &mut World, is_on: bool) {
        match self {
            Self::UnknownTime => world.now.is_unknown = is_on,
            Self::UnreadableRows => world.disk.unreadable = is_on.then_some("a\0h"),
            Self::FullDisk if is_on => world.shard.on_nearly_full_disk(world.now.mono),
            // Its warning lapses.
            Self::FullDisk => world.jump(3_000),
            Self::Restore => {
                let step = if is_on { PutBack::Close } else { PutBack::Open };
                world.ok("a", Request::Restore(7, RestoreStep::PutBack(step)));
            }
        }
    }
}

#[test]
fn whichever_edits_fail_each_answer_is_stored_and_each_limit_keeps_its_order() {
    for seed in 0..12 {
        println!("seed {seed}");
        play(&mut ChaCha8Rng::seed_from_u64(seed));
    }
}

fn play(random: &mut ChaCha8Rng) {
    let world = &mut making(Vec::new());
    // Each request's limit, and how many of its attempts fail. It is allowed just one more.
    let mut plans = Vec::new();
    let (mut sent, mut last_first, mut flying) = (Vec::new(), BTreeMap::new(), Vec::new());
    let mut hindrance = None::<Hindrance>;
    for round in 0.. {
        assert!(round < 20_000, "requests are stuck");
        if hindrance.is_none() && plans.len() < 1_500 && random.random_ratio(1, 4) {
            let (kinds, first) = (random.random_range(1..=5), random.random_range(0..5));
            let effects = Vec::from_iter((0..random.random_range(1..700)).map(|_| {
                let (kind, failures) =
                    ((first + random.random_range(0..kinds)) % 5, u32::from(random.random_ratio(1, 9)));
                let policy = [under("one", 1), under("some", 5), under("many", 60)].get(kind).cloned();
                plans.push((policy.is_some().then_some(kind), failures));
                let retry = Some(Retry { attempts: Some(failures + 1), span: None });
                to(
                    &format!("h{}.test", kind % 2),
                    plans.len() - 1,
                    Policy { retry, ..policy.unwrap_or_default() },
                )
            }));
            sent.resize(plans.len(), 0);
            world.emit("a", effects);
        }
        if let Some(ended) = hindrance.take_if(|_| random.random_ratio(1, 8)) {
            ended.set(world, false);
        } else if hindrance.is_none() && round < 600 && random.random_ratio(1, 20) {
            hindrance = Some(HINDRANCES[random.random_range(0..HINDRANCES.len())]);
            hindrance.inspect(|it| it.set(world, true));
        }
        world.pass(if random.random_ratio(1, 6) { 300 } else { 10 });
        for job in std::mem::take(&mut world.http) {
            let number = number_of(&job);
            sent[number] += 1;
            if let (Some(limit), 1) = (plans[number].0, sent[number]) {
                assert!(last_first.insert(limit, number) < Some(number), "{number} has been overtaken");
            }
            flying.push(job);
        }
        for job in Vec::from_iter(flying.extract_if(.., |_| random.random_ratio(2, 3))) {
            let status = if job.ticket.attempt > plans[number_of(&job)].1 { 200 } else { 503 };
            reply(world, job, status);
        }
        let unreadable = world.disk.unreadable.take();
        world.shard.check_invariants(&world.disk);
        world.disk.unreadable = unreadable;
        if round > 600 && hindrance.is_none() && world.status("a").pending_effects == 0 {
            break;
        }
    }
    let mut replied = Vec::<usize>::new();
    while let events @ [_, ..] = &world.pending("a")[..] {
        for reply in told(world) {
            replied.push(reply["body"].as_str().unwrap_or_else(|| panic!("{reply}")).parse().unwrap());
        }
        world.commit_wave("a", |wave| {
            wave.handled.extend(events.iter().map(|it| handled(it.seq, Vec::new())))
        });
    }
    replied.sort_unstable();
    assert_eq!(replied, Vec::from_iter(0..plans.len()));
    assert_eq!(sent, Vec::from_iter(plans.iter().map(|(_, failures)| failures + 1)));
    assert_nothing_is_left(world);
}

#[test]
fn an_answer_that_cannot_be_stored_yet_waits_and_so_does_a_handover() {
    for hindrance in &HINDRANCES[..3] {
        let once = Policy { retry: Some(Retry { attempts: Some(1), span: None }), ..Policy::default() };
        let world = &mut making(vec![to("bank.test", 17, once)]);
        hindrance.set(world, true);
        let job = world.http.remove(0);
        reply(world, job, 200);
        world.pass(3_000);
        assert!(world.shard.has_attempts_under_way(), "{hindrance:?}");
        hindrance.set(world, false);
        world.pass(1_100);
        assert_eq!(told(world)[0]["body"], "17", "{hindrance:?}");
        assert!(!world.shard.has_attempts_under_way());
    }
}

#[test]
fn the_answer_to_a_request_whose_row_is_spoilt_does_not_wait() {
    let world = &mut making(vec![request()]);
    spoil(world, Table::Queues, "a", 'h');
    let job = world.http.remove(0);
    answer(world, job, 200);
    world.pass(100);
    assert_eq!((world.failures("a").len(), world.shard.has_attempts_under_way()), (1, false));
}

#[test]
fn a_backlog_on_the_disk_holds_up_no_retry_and_no_other_queue() {
    let world =
        &mut making(Vec::from_iter((0..3_000).map(|number| to("slow.test", number, under("slow", 1)))));
    let first = world.http.remove(0);
    reply(world, first, 503);
    world.emit(
        "a",
        vec![to("slow.test", 5_000, Policy::default()), to("slow.test", 5_001, under("other", 1))],
    );
    world.pass(300);
    assert_eq!(Vec::from_iter(world.http.iter().map(number_of)), [1, 5_000, 5_001]);
    let second = world.http.remove(0);
    reply(world, second, 200);
    assert_eq!(world.http.last().map(number_of), Some(0));
}

/// Each of so many limits has so many requests.
fn drain_limits(limits: usize, each: usize) {
    let world = &mut making(Vec::new());
    let request = crate::expect!(Effect::Request, request_without_reply());
    let effect = |number: usize| {
        let (url, policy) = (format!("http://crm.test/{number}"), under(&(number % limits).to_string(), 1));
        let (url, policy) = (MaybeSecret::Plain(url), Some(policy.into()));
        Effect::Request(HttpRequest { url, policy, headers: Vec::new(), ..*request.clone() }.into())
    };
    Vec::from_iter((0..limits * each).map(effect)).chunks(5_000).for_each(|it| world.emit("a", it.into()));
    world.pass(1_000);
    let mut next = Vec::from_iter(0..limits);
    while !world.http.is_empty() {
        for job in std::mem::take(&mut world.http) {
            let number = number_of(&job);
            assert_eq!(std::mem::replace(&mut next[number % limits], number + limits), number);
            answer(world, job, 200);
        }
        world.pass(30);
    }
    world.shard.check_invariants(&world.disk);
    assert_nothing_is_left(world);
}

#[test]
fn the_requests_of_very_many_limits_all_leave_in_their_order() {
    drain_limits(1_000, 40);
    drain_limits(70_000, 1);
}

#[test]
fn requests_on_the_disk_follow_their_secret_url_to_its_new_host() {
    let world = &mut making(Vec::new());
    let point_at = |world: &mut World, host: &str| {
        let value = Some(Secret(format!("http://{host}/")));
        world.ok("a", Request::SetSecret { name: name("hook"), value });
    };
    point_at(world, "old.test");
    let request = crate::expect!(Effect::Request, request_without_reply());
    let request = HttpRequest { url: MaybeSecret::Secret(name("hook")), ..*request };
    world.emit("a", vec![Effect::Request(request.into()); 1_000]);
    let mut attempts = 0;
    for round in 0..300 {
        point_at(world, ["old.test", "new.test", "third.test"][round / 7 % 3]);
        world.pass(10);
        attempts += std::mem::take(&mut world.http).into_iter().map(|job| answer(world, job, 200)).count();
    }
    assert_eq!(attempts, 1_000);
    assert_nothing_is_left(world);
}

fn is_deleted_within(world: &mut World, span: u64) -> bool {
    let seen = world.status("a").seq;
    let delete = || Request::Delete { tenant: Some(0), seen, key: None };
    world.ok("a", delete());
    world.pass(span);
    matches!(world.ok("a", delete()), Response::Deleted { is_complete: true, .. })
}

#[test]
fn a_deletion_breaks_attempts_off_and_waits_only_for_their_ends() {
    let world = &mut making(vec![request(); 600]);
    assert!(!is_deleted_within(world, 1_000));
    for job in std::mem::take(&mut world.http) {
        assert!(world.http_orders.contains(&HttpOrder::Stop(job.ticket.id())));
        tell(world, HttpAnswer::new(job.ticket, HttpResult::Failed("it was broken off".into())));
    }
    assert!(is_deleted_within(world, 1_000) && world.http.is_empty());
}

#[test]
fn the_late_end_of_an_attempt_from_before_a_split_holds_up_no_deletion() {
    let world = &mut making(vec![to("crm.test", 0, limit(None, Some(1)))]);
    let before = world.http.remove(0);
    world.split_down_to(world.route.range);
    world.pass(100);
    tell(world, HttpAnswer::new(before.ticket, HttpResult::Failed("it was broken off".into())));
    world.pass(5_000);
    let job = world.http.remove(0);
    reply(world, job, 200);
    assert!(is_deleted_within(world, 2_000));
}

#[test]
fn posts_are_refused_although_their_runs_make_requests_faster_than_they_are_counted() {
    let world = &mut making(Vec::new());
    let request = crate::expect!(Effect::Request, request_without_reply());
    let small = HttpRequest { headers: Vec::new(), body: None, ..*request };
    let effects = vec![Effect::Request(small.into()); 5_000];
    let refusal = loop {
        assert!(world.status("a").pending_effects < limits::OUTBOX_ROWS_FOR_POSTS + 50_000);
        match world.call("a", post("1", None, 0)) {
            Ok(_) => _ = world.handle_next("a", Ok(json("1")), effects.clone()),
            refusal => break refusal,
        }
        world.feeds.clear();
    };
    assert_eq!(code_of(refusal), ErrorCode::Overloaded);
    assert!(world.status("a").pending_effects >= limits::OUTBOX_ROWS_FOR_POSTS);
}

#[test]
fn a_host_that_hangs_holds_up_no_other_under_a_limit_that_has_room() {
    for backlog in [600, 9_999] {
        let world = &mut making(Vec::new());
        let hooks = Vec::from_iter((0..backlog).map(|it| to("slow.test", it, under("hooks", 10_000))));
        hooks.chunks(2_000).for_each(|it| world.emit("a", it.into()));
        world.emit("a", vec![to("sound.test", backlog, under("hooks", 10_000))]);
        world.pass(2_000);
        assert!(world.http.iter().any(|job| number_of(job) == backlog), "behind {backlog}");
        world.shard.check_invariants(&world.disk);
    }
}

#[test]
fn answers_that_wait_for_a_closed_space_leave_their_host_to_other_spaces() {
    let requests = || Vec::from_iter((0..250).map(|number| to("api.test", number, under("api", 300))));
    let world = &mut making(requests());
    world.install("b");
    world.ok("b", Request::SetSecret { name: name("token"), value: Some(Secret("hunter2".into())) });
    world.pass(3_000);
    Hindrance::Restore.set(world, true);
    assert_eq!(std::mem::take(&mut world.http).into_iter().map(|job| reply(world, job, 200)).count(), 250);
    world.emit("b", requests());
    world.pass(100);
    assert_eq!(world.http.len(), 250);
    Hindrance::Restore.set(world, false);
    world.pass(1_100);
    assert_eq!(world.status("a").pending_effects, 0);
}

/// All are under one limit, and those that are chosen have a `replyTo`.
fn mixed(count: usize, at_once: u32, has_reply: impl Fn(usize) -> bool) -> Vec<Effect> {
    let effect = |number| {
        let mut request = crate::expect!(Effect::Request, to("crm.test", number, under("crm", at_once)));
        request.reply_to.take_if(|_| !has_reply(number));
        Effect::Request(request)
    };
    (0..count).map(effect).collect()
}

/// Answers all attempts of so many ticks, and gives their numbers.
fn serve(world: &mut World, ticks: usize, mut each_tick: impl FnMut(&mut World)) -> Vec<usize> {
    let mut numbers = Vec::new();
    for _ in 0..ticks {
        each_tick(world);
        world.pass(10);
        while !world.http.is_empty() {
            let job = world.http.remove(0);
            numbers.push(number_of(&job));
            reply(world, job, 200);
        }
    }
    world.shard.check_invariants(&world.disk);
    numbers
}

#[test]
fn without_room_only_the_requests_with_a_reply_wait_under_their_limit() {
    for at_once in [1, 50] {
        let (world, has_reply) =
            (&mut making(Vec::new()), |number: usize| number < 600 || number.is_multiple_of(3));
        world.emit("a", mixed(1_500, at_once, has_reply));
        let (waiting, free) = (0..1_500).partition::<Vec<_>, _>(|number| has_reply(*number));
        assert_eq!(serve(world, 300, |world| Hindrance::FullDisk.set(world, true)), free);
        assert_eq!(serve(world, 600, |_| {}), waiting);
    }
}

#[test]
fn requests_with_and_without_a_reply_keep_one_order_beyond_their_windows() {
    for (at_once, run) in [(1, 1), (1, 700), (200, 300), (10_000, 700)] {
        let world = &mut making(mixed(3_000, at_once, |number| number / run % 2 == 0));
        assert!(serve(world, 100, |_| {}).into_iter().eq(0..3_000), "{at_once} at once, in runs of {run}");
    }
}
