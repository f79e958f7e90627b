use tidewell_model::caller::{Call, Caller, FOREVER};
use tidewell_model::message::CallId;
use tidewell_model::request::{Refusal, Request, Response};
use tidewell_model::routing::Route;
use tidewell_model::storage::HashRange;
use tidewell_model::{ApiError, ErrorCode, Json, Message, Millis, NodeId};

fn route(term: u64, leader: u64) -> Route {
    let replicas = [1, 2, 3].map(NodeId).into();
    Route { shard: 1, range: HashRange::ALL, generation: 0, replicas, term, leader: Some(NodeId(leader)) }
}

fn posting(key: Option<&str>, deadline: Millis) -> Caller<()> {
    let mut caller = Caller::new(7, 0);
    caller.learn(&route(1, 1));
    let name = || "a".parse().unwrap();
    let (user, key) = ("u".into(), key.map(Into::into));
    let post = Request::Post {
        program: name(),
        stream: name(),
        payload: Json::NULL,
        user,
        key,
        wait: 0,
        cause: Default::default(),
    };
    caller.call(0, Call::Space(name(), post), deadline, ());
    caller
}

fn sent(caller: &mut Caller<()>) -> Vec<(u64, CallId)> {
    let calls = caller.outgoing.drain(..).map(|(to, message)| match message {
        Message::Call { id, .. } => (to.0, id),
        other => panic!("{other:?}"),
    });
    calls.collect()
}

fn tick_until(caller: &mut Caller<()>, end: Millis) {
    (0..=end).step_by(10).for_each(|now| caller.tick(now));
}

#[test]
fn a_post_without_a_key_is_never_sent_twice_into_silence() {
    let mut caller = posting(None, 5_000);
    tick_until(&mut caller, 6_000);
    assert_eq!(sent(&mut caller).len(), 1);
    assert_eq!(caller.finished[0].1.as_ref().unwrap_err().code, ErrorCode::Unavailable);
}

#[test]
fn a_call_is_repeated_on_a_clogged_link_only_after_a_long_time() {
    let mut caller = posting(Some("k"), FOREVER);
    sent(&mut caller);
    let repeated_at = (0..60_000).step_by(100).find(|&now| {
        caller.on_clogged(now, NodeId(1));
        caller.tick(now);
        !sent(&mut caller).is_empty()
    });
    assert!(matches!(repeated_at, Some(30_000..31_000)), "{repeated_at:?}");
}

#[test]
fn a_call_that_is_turned_away_between_two_leaders_does_not_go_back_to_the_one_that_never_answered() {
    let mut caller = posting(Some("k"), FOREVER);
    sent(&mut caller);
    caller.learn(&route(2, 2));
    let mut asked = Vec::new();
    for now in (100..300).step_by(10) {
        caller.tick(now);
        for (to, id) in sent(&mut caller) {
            asked.push(to);
            caller.on_reply(now, id, Err(Refusal::Elsewhere(Some(Route { leader: None, ..route(3, 0) }))));
        }
    }
    assert!(asked.len() > 4 && !asked.contains(&1), "{asked:?}");
}

#[test]
fn a_redirect_is_followed_once_even_if_it_arrives_twice() {
    let mut caller = posting(None, 5_000);
    let (_, first) = sent(&mut caller)[0];
    for _ in 0..2 {
        caller.on_reply(1, first, Err(Refusal::Elsewhere(Some(route(2, 3)))));
    }
    tick_until(&mut caller, 600);
    assert_eq!(sent(&mut caller).iter().map(|(to, _)| *to).collect::<Vec<_>>(), [3]);
}

#[test]
fn a_leader_from_an_older_route_is_tried_in_the_end() {
    let mut caller = posting(Some("k"), FOREVER);
    caller.learn(&route(9, 1));
    let restored = Route { replicas: [4, 5, 6].map(NodeId).into(), ..route(1, 5) };
    let reaches_it = (0..5_000).step_by(10).any(|now| {
        caller.tick(now);
        sent(&mut caller).into_iter().any(|(to, id)| {
            caller.on_reply(now, id, Err(Refusal::Elsewhere(Some(restored.clone()))));
            to == 5
        })
    });
    assert!(reaches_it);
}

#[test]
fn a_leader_from_an_older_route_is_tried_though_its_link_broke_in_the_restore() {
    let mut caller = posting(Some("k"), FOREVER);
    caller.learn(&route(9, 1));
    caller.on_unreachable(0, NodeId(5));
    let restored = Route { replicas: [1, 2, 5].map(NodeId).into(), ..route(1, 5) };
    let reaches_it = (0..5_000).step_by(10).any(|now| {
        caller.tick(now);
        sent(&mut caller).into_iter().any(|(to, id)| {
            caller.on_reply(now, id, Err(Refusal::Elsewhere(Some(restored.clone()))));
            to == 5
        })
    });
    assert!(reaches_it);
}

#[test]
fn a_post_with_a_key_goes_round_the_copies() {
    let mut caller = posting(Some("k"), FOREVER);
    tick_until(&mut caller, 6_000);
    assert_eq!(sent(&mut caller).iter().map(|(to, _)| *to).collect::<Vec<_>>(), [1, 2, 3, 1]);
}

#[test]
fn a_response_that_comes_after_its_timeout_still_counts() {
    let mut caller = posting(Some("k"), FOREVER);
    tick_until(&mut caller, 3_000);
    let (_, first) = sent(&mut caller)[0];
    caller.on_reply(3_000, first, Ok(Response::Done));
    assert_eq!(caller.finished, [((), Ok(Response::Done))]);
    assert_eq!(caller.in_flight(), 0);
}

fn refusal(code: ErrorCode) -> Result<Response, Refusal> {
    Err(ApiError::new(code, "refused").into())
}

/// A keyed post whose first attempt `lose` gives up, and whose second is refused with `code`.
fn refused_after(lose: fn(&mut Caller<()>), code: ErrorCode) -> (Caller<()>, CallId) {
    let mut caller = posting(Some("k"), 5_000);
    lose(&mut caller);
    let [(_, first), (_, second)] = sent(&mut caller)[..] else { panic!("two attempts") };
    caller.on_reply(800, second, refusal(code));
    (caller, first)
}

fn ending(mut caller: Caller<()>) -> Result<Response, ErrorCode> {
    tick_until(&mut caller, 2_000);
    assert!(sent(&mut caller).is_empty());
    caller.finished.remove(0).1.map_err(|error| error.code)
}

const WAYS_TO_LOSE: [fn(&mut Caller<()>); 3] = [
    |caller| tick_until(caller, 750),
    |caller| caller.on_unreachable(1, NodeId(1)),
    |caller| {
        caller.learn(&route(2, 2));
        caller.tick(1);
    },
];

#[test]
fn a_refusal_is_not_final_while_an_earlier_attempt_may_arrive() {
    use ErrorCode::{LimitExceeded, NotFound, Overloaded, Unavailable, VersionMismatch};
    for lose in WAYS_TO_LOSE {
        let told = |code| ending(refused_after(lose, code).0).unwrap_err();
        assert_eq!([NotFound, LimitExceeded].map(told), [Unavailable; 2]);
        assert_eq!([VersionMismatch, Overloaded].map(told), [VersionMismatch, Overloaded]);
    }
}

#[test]
fn a_late_answer_to_the_earlier_attempt_settles_a_refusal() {
    let answers = [
        (Ok(Response::Done), Ok(Response::Done)),
        (refusal(ErrorCode::NotFound), Err(ErrorCode::NotFound)),
        (Err(Refusal::Elsewhere(None)), Err(ErrorCode::NotFound)),
        (Err(Refusal::Unsure), Err(ErrorCode::Unavailable)),
    ];
    for (lose, (answer, told)) in
        WAYS_TO_LOSE.into_iter().flat_map(|lose| answers.clone().map(|it| (lose, it)))
    {
        let (mut caller, first) = refused_after(lose, ErrorCode::NotFound);
        caller.on_reply(900, first, answer);
        assert_eq!(ending(caller), told);
    }
}

#[test]
fn a_reply_to_an_earlier_start_is_ignored() {
    let mut caller = posting(Some("k"), FOREVER);
    let (_, id) = sent(&mut caller)[0];
    caller.on_reply(1, CallId { boot: 6, ..id }, Ok(Response::Done));
    assert!(caller.finished.is_empty());
}

#[test]
fn news_of_an_election_redirects_what_waits_for_the_old_leader_unless_it_has_no_key() {
    for (key, expected) in [(Some("k"), &[1, 3][..]), (None, &[1])] {
        let mut caller = posting(key, 5_000);
        [route(1, 1), route(2, 3), route(2, 3)].iter().for_each(|route| caller.learn(route));
        tick_until(&mut caller, 100);
        assert_eq!(sent(&mut caller).iter().map(|(to, _)| *to).collect::<Vec<_>>(), expected);
    }
}

#[test]
fn copies_that_disagree_on_a_former_leader_do_not_hurry_the_retries() {
    let mut caller = posting(Some("k"), FOREVER);
    let mut attempts = 0;
    for now in 0..2_000 {
        caller.learn(&Route { leader: None, ..route(1, 1) });
        caller.learn(&route(1, 1));
        caller.tick(now);
        for (_, id) in sent(&mut caller) {
            attempts += 1;
            caller.on_reply(now, id, Err(Refusal::Elsewhere(None)));
        }
    }
    assert!((10..40).contains(&attempts), "{attempts}");
}

fn post(caller: &mut Caller<()>, now: Millis) {
    let name = || "a".parse().unwrap();
    let (user, key) = ("u".into(), Some("k".into()));
    let post = Request::Post {
        program: name(),
        stream: name(),
        payload: Json::NULL,
        user,
        key,
        wait: 0,
        cause: Default::default(),
    };
    caller.call(now, Call::Space(name(), post), FOREVER, ());
}

#[test]
fn a_busy_leader_is_waited_for_and_a_silent_one_gets_few_resends() {
    // For two seconds, it gets ten calls in a millisecond, and answers the oldest five or none.
    let resends = |answers: usize| {
        let (mut caller, mut queue, mut count) = (Caller::new(7, 0), std::collections::VecDeque::new(), 0);
        caller.learn(&route(1, 1));
        for now in 0..2_000 {
            (0..10).for_each(|_| post(&mut caller, now));
            caller.tick(now);
            let calls = sent(&mut caller);
            count += calls.len() - 10;
            queue.extend(calls);
            queue.drain(..answers).for_each(|(_, id)| caller.on_reply(now, id, Ok(Response::Done)));
        }
        count
    };
    assert_eq!(resends(5), 0);
    assert!((1..500).contains(&resends(0)), "{}", resends(0));
}

/// Posts each millisecond. Nodes answer as `answer` says, or not at all. Returns the longest wait.
fn longest_wait(
    mut caller: Caller<()>,
    answer: impl Fn(Millis, u64) -> Option<Result<Response, Refusal>>,
) -> Millis {
    let mut longest = 0;
    for now in 0..1_000 {
        post(&mut caller, now);
        caller.tick(now);
        for (node, id) in sent(&mut caller) {
            answer(now, node).into_iter().for_each(|result| caller.on_reply(now, id, result));
        }
        longest = longest.max(caller.in_flight() as Millis);
    }
    longest
}

fn after_link_broke(node: u64) -> Caller<()> {
    let mut caller = Caller::new(7, 0);
    caller.learn(&route(1, 1));
    caller.on_unreachable(0, NodeId(node));
    caller
}

fn redirect(route: Route) -> Option<Result<Response, Refusal>> {
    Some(Err(Refusal::Elsewhere(Some(route))))
}

#[test]
fn calls_learn_of_an_election_at_once_although_copies_still_name_the_dead_leader() {
    let wait = longest_wait(after_link_broke(1), |now, node| match (now, node) {
        (_, 1) => None,
        (..100, _) => redirect(route(1, 1)),
        (_, 2) => redirect(route(2, 3)),
        _ => Some(Ok(Response::Done)),
    });
    assert!(wait < 110, "{wait} ms");
}

#[test]
fn calls_do_not_wait_at_a_dead_copy_while_the_lead_is_handed_over() {
    let wait = longest_wait(after_link_broke(2), |now, node| match (now, node) {
        (_, 2) => None,
        (..20, _) => redirect(Route { leader: None, ..route(1, 1) }),
        (_, 1) => redirect(route(2, 3)),
        _ => Some(Ok(Response::Done)),
    });
    assert!(wait < 30, "{wait} ms");
}

#[test]
fn a_leader_whose_link_only_broke_gets_all_calls_once_it_has_answered_one() {
    let answer = |_, node| if node == 1 { Some(Ok(Response::Done)) } else { redirect(route(1, 1)) };
    assert_eq!(longest_wait(after_link_broke(1), answer), 0);
}

#[test]
fn a_copy_whose_link_once_broke_is_found_if_it_alone_knows_that_it_leads() {
    let wait = longest_wait(after_link_broke(2), |_, node| match node {
        2 => Some(Ok(Response::Done)),
        _ => redirect(Route { leader: None, ..route(1, 1) }),
    });
    assert!(wait < 600, "{wait} ms");
}

#[test]
fn a_lone_call_that_has_waited_long_still_reaches_the_new_leader() {
    let (mut caller, mut tried) = (after_link_broke(1), Vec::new());
    post(&mut caller, 0);
    for now in 0..60_000 {
        if now == 1_000 {
            caller.learn(&route(2, 3));
        }
        caller.tick(now);
        for (node, id) in sent(&mut caller) {
            tried.extend((now >= 1_000).then_some(node));
            match node {
                1 => caller.on_unreachable(now, NodeId(1)),
                _ if now < 1_000 => caller.on_reply(now, id, Err(Refusal::Elsewhere(None))),
                _ => caller.on_reply(now, id, Ok(Response::Done)),
            }
        }
    }
    assert!(tried.len() <= 2 && caller.in_flight() == 0, "{} tries", tried.len());
}

/// When a lone post is answered. Node 1 is silent, and the others name it as the leader until 300 ms.
fn lone_post_through_an_election(mut caller: Caller<()>, key: Option<&str>) -> Option<Millis> {
    let name = || "a".parse().unwrap();
    let (user, key) = ("u".into(), key.map(Into::into));
    let post = Request::Post {
        program: name(),
        stream: name(),
        payload: Json::NULL,
        user,
        key,
        wait: 10_000,
        cause: Default::default(),
    };
    caller.call(0, Call::Space(name(), post), FOREVER, ());
    (0..5_000).find(|&now| {
        caller.tick(now);
        for (node, id) in sent(&mut caller) {
            let answer = match (now, node) {
                (_, 1) => None,
                (..300, _) => redirect(route(1, 1)),
                (_, 2) => redirect(route(2, 3)),
                _ => Some(Ok(Response::Done)),
            };
            answer.into_iter().for_each(|result| caller.on_reply(now, id, result));
        }
        caller.in_flight() == 0
    })
}

#[test]
fn a_lone_post_is_not_left_at_a_silent_leader_with_a_key_or_without() {
    for key in [Some("k"), None] {
        let answered_at = lone_post_through_an_election(after_link_broke(1), key);
        assert!(answered_at.is_some_and(|at| at < 450), "{key:?}: {answered_at:?}");
    }
}

/// As on a node that has just started from its saved map. No link breaks, since none was ever made.
#[test]
fn a_post_does_not_spend_its_wait_at_a_node_that_has_never_answered() {
    let mut caller = Caller::new(7, 0);
    caller.learn(&route(1, 1));
    let answered_at = lone_post_through_an_election(caller, Some("k"));
    assert!(answered_at.is_some_and(|at| at < 800), "{answered_at:?}");
}

#[test]
fn a_slow_leader_whose_link_only_broke_is_scouted_until_it_has_answered_once() {
    let mut caller = after_link_broke(1);
    post(&mut caller, 0);
    let (_, scout) = sent(&mut caller)[0];
    tick_until(&mut caller, 500);
    caller.on_reply(500, scout, Ok(Response::Done));
    caller.learn(&route(1, 1));
    sent(&mut caller);
    (0..3).for_each(|_| post(&mut caller, 500));
    assert_eq!(Vec::from_iter(sent(&mut caller).into_iter().map(|(to, _)| to)), [1, 1, 1]);
}

/// After a restore the terms are lower than the one that is known, so no redirect is believed.
#[test]
fn a_leader_whose_link_once_broke_is_found_although_a_live_copy_is_thought_to_lead() {
    let mut caller = after_link_broke(1);
    caller.on_unreachable(0, NodeId(2));
    caller.learn(&route(9, 3));
    let answer = |_, node| if node == 1 { Some(Ok(Response::Done)) } else { redirect(route(4, 1)) };
    let wait = longest_wait(caller, answer);
    assert!(wait < 600, "{wait} ms");
}

#[test]
fn calls_that_wait_for_a_silent_leader_do_not_each_keep_asking_its_followers() {
    let (mut caller, mut refusals) = (after_link_broke(1), 0);
    (0..200).for_each(|_| post(&mut caller, 0));
    let answered_at = (0..6_000).find(|&now| {
        caller.tick(now);
        for (node, id) in sent(&mut caller).into_iter().filter(|&(node, _)| node != 1) {
            let answer = match (now, node) {
                (..5_000, _) => redirect(route(1, 1)),
                (_, 2) => redirect(route(2, 3)),
                _ => Some(Ok(Response::Done)),
            };
            refusals += u32::from((1_000..5_000).contains(&now));
            caller.on_reply(now, id, answer.unwrap());
        }
        caller.in_flight() == 0
    });
    assert!(refusals < 200, "{refusals} refusals in four seconds");
    assert!(answered_at.is_some_and(|at| at < 5_250), "{answered_at:?}");
}
