//! When a holder reports usage.

use tidewell_model::caller::{Call, Caller, FOREVER};
use tidewell_model::request::{QueryCall, Request, Response, Selection};
use tidewell_model::usage::{By, Question};
use tidewell_model::{Json, Message, Now};

use crate::language::{get, name};
use crate::user::SPACE;
use crate::watchers::Watchers;
use crate::world::{CLIENT, World, clock};

#[test]
fn usage_is_reported_after_13_seconds_though_the_holders_timeouts_are_slow() {
    for pace_percent in [70, 85, 100] {
        let mut world = World::default();
        world.deploy_plain(&["p"]);
        world.run("p", vec![]);
        world.run_for(10);
        let (holder, began) = (world.holder(), world.now);
        let executor = &mut world.nodes[holder].executor;
        let reported_after = (0..20_000).step_by(10).find(|passed| {
            let now = Now { mono: began + passed * pace_percent / 100, ..clock(began + passed) };
            executor.tick(now);
            let mut calls = executor.flush(now);
            calls.any(|(_, it)| matches!(it, Message::Call { request: Request::ReportUsage(_), .. }))
        });
        assert!(reported_after.is_some_and(|it| it.abs_diff(13_000) < 500), "{reported_after:?}");
    }
}

/// The queries in all reports, once the scenario's are due.
fn queries_counted(scenario: impl FnOnce(&mut World, Json)) -> u64 {
    let mut world = World::default();
    world.deploy_plain(&["p"]);
    let args = world.library.steps(vec![get("doc")]);
    scenario(&mut world, args);
    let reports = world.record(|it| matches!(it, Message::Call { request: Request::ReportUsage(_), .. }));
    world.run_for(14_000);
    let queries = |message| match message {
        Message::Call { request: Request::ReportUsage(it), .. } => {
            it.items.iter().map(|it| it.counts.queries).sum()
        }
        _ => 0,
    };
    reports.take().into_iter().map(queries).sum()
}

#[test]
fn a_result_counts_once_however_many_watchers_join_it() {
    let counted = queries_counted(|world, args| {
        let mut watchers = Watchers::default();
        for user in ["ada", "bob", "eve"] {
            watchers.add("p", &args, user);
            watchers.run_until_current(world);
        }
    });
    assert_eq!(counted, 1);
}

#[test]
fn a_result_that_never_leaves_its_holder_does_not_count() {
    let counted = queries_counted(|world, args| {
        world.filter = Box::new(|message| {
            if let Message::Feed(feed) = message {
                feed.committed = 0;
            }
            (!matches!(message, Message::Call { request: Request::CheckLease { .. }, .. })).then_some(0)
        });
        world.post("p", vec![]);
        world.run_for(100);
        let call = QueryCall { program: name("p"), name: name("ask"), args, user: "ada".into() };
        let read = world.start_read(SPACE, Selection::Query(Box::new(call)));
        world.run_for(100);
        assert!(world.take_started().contains(&"query".into()) && !world.answers.contains_key(&read));
    });
    assert_eq!(counted, 0);
}

#[test]
fn a_stopping_node_sends_no_report_that_could_overtake_its_last() {
    let mut world = World::default();
    world.deploy_plain(&["p"]);
    let mut delayed = None;
    world.filter = Box::new(move |message| match message {
        Message::Call { request: Request::ReportUsage(it), .. }
            if *delayed.get_or_insert(it.number) == it.number =>
        {
            Some(2_000)
        }
        _ => Some(0),
    });
    for _ in 0..20 {
        world.run("p", vec![]);
        world.run_for(10);
        world.nodes.iter_mut().for_each(|node| _ = node.executor.report_usage());
    }
    assert_eq!(runs_counted(&mut world), 20);
}

#[test]
fn a_wave_whose_fate_is_lost_with_its_leader_is_counted_at_most_once() {
    let mut world = World::default();
    world.deploy_plain(&["p"]);
    world.run("p", vec![]);
    world.run_for(100);
    let mut has_sent_it = false;
    world.filter = Box::new(move |message| {
        has_sent_it |= matches!(message, Message::Call { request: Request::Wave(_), .. });
        let tells_fate =
            matches!(message, Message::Feed(_) | Message::Call { request: Request::Load(_), .. });
        (!(has_sent_it && tells_fate)).then_some(0)
    });
    world.run("p", vec![]);
    world.change_leader();
    world.filter = Box::new(|_| Some(0));
    assert!((1..=2).contains(&runs_counted(&mut world)));
}

fn runs_counted(world: &mut World) -> u64 {
    world.run_for(15_000);
    let question = Question {
        hours: 0..u64::MAX,
        programs: "".into(),
        by: By::Program,
        with_former_tenants: true,
        after: None,
        limit: 9,
    };
    let Ok(Response::Usage(page)) = world.ask(SPACE, Request::Usage(question.into())) else {
        panic!("no usage")
    };
    page.items[0].1.runs
}

#[test]
fn a_query_that_is_asked_again_is_counted_once() {
    let counted = queries_counted(|world, args| {
        let call = QueryCall { program: name("p"), name: name("ask"), args, user: "ada".into() };
        let (selection, mut caller) = (Selection::Query(Box::new(call)), Caller::new(1, 0));
        for is_repeat in [false, true] {
            let Ok(Response::AskExecutor(holder)) = world.ask(SPACE, Request::FindHolder) else { panic!() };
            caller.call(0, Call::Query(name(SPACE), holder, selection.clone(), is_repeat), FOREVER, ());
            let (node, query @ Message::Query { id, .. }) = caller.outgoing.remove(0) else { panic!() };
            world.history.note_read(id.number, name(SPACE), selection.clone(), holder.seq);
            world.deliver(CLIENT, node, query);
            world.answer(id.number).unwrap();
        }
    });
    assert_eq!(counted, 1);
}
