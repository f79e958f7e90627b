//! `tidewell node --otlp`.

use std::collections::BTreeSet;
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering};
use std::time::Duration;

use opentelemetry_proto::tonic::trace::v1::Span;
use serde_json::{Value, json};
use tidewell_lab::local::LocalCluster;

use crate::collector::{Collector, attribute, hex, plain};
use crate::requests::Server;
use crate::support::{BINARY, Space, assert_contains, eventually, options, stderr};
use crate::traces::{begin, relays};

const TRACE: &str = "4bf92f3577b34da6a3ce929d0e0e4736";
const CLIENTS_SPAN: &str = "00f067aa0ba902b7";

/// Summed over the nodes.
fn metric(space: &Space, name: &str) -> u64 {
    let of_node = |node| {
        let text = std::io::read_to_string(space.stream(node, "/metrics")).unwrap();
        text.lines()
            .find_map(|line| line.strip_prefix(&format!("tidewell_{name} "))?.parse::<u64>().ok())
            .expect(name)
    };
    (0..space.cluster.nodes.len()).map(of_node).sum()
}

fn items(space: &Space, signal: &str, result: &str) -> u64 {
    metric(space, &format!(r#"otlp_items_total{{signal="{signal}",result="{result}"}}"#))
}

fn spans_once(collector: &Collector, count: usize) -> Vec<Span> {
    eventually("the spans", || Some(collector.spans()).filter(|spans| spans.len() >= count))
}

#[test]
fn a_chain_is_one_trace_from_its_client_to_the_server_that_it_calls() {
    let (server, collector) = (Server::start(vec!["500 Oops".into(), "200 OK".into()]), Collector::start());
    let flags = format!("--otlp {} --otlp-header x-key=a%20b --allow-host {}", collector.url, server.address);
    let [a, _] = relays(&flags, ["a", "b"]);
    let steps = json!([{ "to": "b/p/step" }, { "log": "calling", "url": server.url() + "?key=hunter2" }, { "fail": true }]);
    let id = begin(&a, &[("traceparent", &format!("00-{TRACE}-{CLIENTS_SPAN}-01"))], steps);

    let spans = spans_once(&collector, 6);
    let find =
        |key: &str, value: Value| spans.iter().find(|it| attribute(&it.attributes, key) == value).unwrap();
    let [first, send, reply] = ["post", "send", "reply"].map(|kind| find("tidewell.event.kind", json!(kind)));
    let [failed, answered] = [500, 200].map(|status| find("http.response.status_code", json!(status)));
    let post = spans.iter().find(|it| it.name == "post p/step").unwrap();
    assert_eq!(hex(&post.parent_span_id), CLIENTS_SPAN);
    for (child, parent) in [(first, post), (send, first), (failed, send), (answered, send), (reply, send)] {
        assert_eq!(child.parent_span_id, parent.span_id, "{child:?}");
        assert!(
            parent.start_time_unix_nano <= child.end_time_unix_nano
                && child.start_time_unix_nano <= child.end_time_unix_nano
        );
    }
    assert!(spans.iter().all(|it| hex(&it.trace_id) == TRACE));
    assert_eq!(BTreeSet::from_iter(spans.iter().map(|it| &it.span_id)).len(), 6);
    assert_eq!((&*first.name, attribute(&first.attributes, "tidewell.event.id")), ("run p/step", json!(id)));
    for key in
        ["tidewell.wait.queue_ms", "tidewell.wait.load_ms", "tidewell.wait.commit_ms", "tidewell.cpu_ms"]
    {
        assert!(attribute(&send.attributes, key).is_number(), "{key}");
    }
    assert_eq!([first, failed, answered, reply].map(|it| it.status.is_some()), [false, true, false, true]);
    assert_contains(&reply.status.as_ref().unwrap().message, "not yet");
    assert!(!format!("{spans:?}").contains("hunter2"));
    for (request, span) in server.requests().iter().zip([failed, answered]) {
        assert_contains(request, &format!("traceparent: 00-{TRACE}-{}-01", hex(&span.span_id)));
    }

    let line = eventually("the line", || collector.lines().pop());
    assert_eq!(
        (plain(&line.body), &*line.severity_text, attribute(&line.attributes, "tidewell.space")),
        (json!("calling"), "warn", json!("b"))
    );
    assert_eq!((&line.trace_id, &line.span_id), (&send.trace_id, &send.span_id));
    assert!(collector.state.lock().unwrap().heads.iter().all(|head| head.contains("x-key: a b")));
    let attempts = ["2xx", "5xx", "no_answer"]
        .map(|it| metric(&a, &format!(r#"outgoing_attempts_total{{result="{it}"}}"#)));
    let others = ["repeats_total", "under_way", "duration_seconds_count"]
        .map(|it| metric(&a, &format!("outgoing_{it}")));
    assert_eq!((attempts, others), ([1, 1, 0], [1, 0, 2]));
}

#[test]
fn a_sample_has_whole_chains_and_all_lines_and_a_client_decides_for_its_own() {
    let collector = Collector::start();
    let [a, b] = relays(&format!("--otlp {} --trace-sample 0.3", collector.url), ["a", "b"]);
    let steps = json!([{ "to": "b/p/step" }, { "log": "here" }]);
    (0..200).for_each(|_| _ = begin(&a, &[], steps.clone()));
    for number in 10..30 {
        let header = format!("00-{}-{CLIENTS_SPAN}-0{}", number.to_string().repeat(16), number % 2);
        begin(&a, &[("traceparent", &header)], steps.clone());
    }
    a.wait_until_drained();
    b.wait_until_drained();
    // A node that is told to stop exports what it has.
    for node in &a.cluster.nodes {
        a.cluster.ask_to_stop(&node.name);
    }
    eventually("the nodes to stop", || {
        a.cluster.nodes.iter().all(|it| !a.cluster.is_running(&it.name)).then_some(())
    });

    let (spans, lines) = (collector.spans(), collector.lines());
    let traces = BTreeSet::from_iter(spans.iter().map(|it| hex(&it.trace_id)));
    assert_eq!((spans.len(), lines.len()), (3 * traces.len(), 220));
    assert_eq!(
        BTreeSet::from_iter(lines.iter().filter(|it| it.flags == 1).map(|it| hex(&it.trace_id))),
        traces
    );
    assert!((10..30).all(|number| traces.contains(&number.to_string().repeat(16)) == (number % 2 == 1)));
    assert!((10 + 20..10 + 100).contains(&traces.len()), "{}", traces.len());
}

#[test]
fn a_collector_that_hangs_or_refuses_holds_nothing_up_and_all_that_it_misses_is_counted() {
    let collector = Collector::start();
    let cluster =
        LocalCluster::start(options(&format!("--otlp {} --trace-memory 1MiB", collector.url))).unwrap();
    let space = Space::on(Arc::new(cluster), "a");
    space.deploy("p", "on: { say(ctx, count) { while (count--) console.log('x'.repeat(2000)) } }");
    let settled = || items(&space, "logs", "sent") + items(&space, "logs", "dropped");

    collector.refuse(Some(503));
    space.run("say", 3);
    eventually("a refusal", || {
        collector.state.lock().unwrap().heads.iter().any(|it| it.contains("/v1/logs")).then_some(())
    });
    collector.refuse(None);
    eventually("the repeat", || (settled() == 3).then_some(()));
    assert_eq!(collector.lines().len(), 3);

    collector.refuse(Some(400));
    space.run("say", 2);
    eventually("the drop", || (items(&space, "logs", "dropped") == 2).then_some(()));
    assert_contains(space.cluster.logs(), "the collector of --otlp does not take");

    collector.refuse(Some(0));
    let mut said = 5;
    while items(&space, "logs", "dropped") < 100 {
        space.run("say", 20);
        said += 20;
        std::thread::sleep(Duration::from_millis(100));
    }
    collector.refuse(None);
    eventually("each line to be counted", || {
        (settled() + metric(&space, "otlp_missed_notes_total") >= said).then_some(())
    });
    assert!(settled() <= said);
    assert_eq!(collector.lines().len() as u64, items(&space, "logs", "sent"));
}

/// A leader runs ahead of its commits. With its followers gone, all that it has run since is lost.
#[test]
fn no_span_or_line_tells_of_a_run_that_a_crash_has_undone() {
    let collector = Collector::start();
    let mut space =
        Space::on(Arc::new(LocalCluster::start(options(&format!("--otlp {}", collector.url))).unwrap()), "a");
    space.deploy(
        "p",
        "on: { add(ctx) {
        const count = (ctx.get('count') ?? 0) + 1;
        ctx.set('count', count);
        ctx.set('runs/' + ctx.event.id, count);
        console.log(ctx.event.id + '=' + count);
    } }",
    );
    for _ in 0..2 {
        let leader = space.get("").is(200)["leader"].as_str().unwrap().to_owned();
        let (mut cluster, is_over, before) =
            (space.into_cluster(), AtomicBool::new(false), collector.lines().len());
        let followers =
            Vec::from_iter(cluster.nodes.iter().map(|it| it.name.clone()).filter(|it| *it != leader));
        let url = format!("{}/v1/spaces/a/programs/p/streams/add", cluster.node(&leader).url);
        let bearer = format!("Bearer {}", cluster.token);
        let agent: ureq::Agent = ureq::Agent::config_builder()
            .proxy(None)
            .timeout_global(Some(Duration::from_millis(200)))
            .build()
            .into();
        std::thread::scope(|scope| {
            for _ in 0..4 {
                scope.spawn(|| {
                    while !is_over.load(Ordering::Relaxed) {
                        _ = agent.post(&url).header("authorization", &bearer).send_empty();
                        std::thread::sleep(Duration::from_millis(20));
                    }
                });
            }
            eventually("runs", || (collector.lines().len() > before + 20).then_some(()));
            followers.iter().for_each(|name| cluster.pause(name));
            std::thread::sleep(Duration::from_secs(3));
            is_over.store(true, Ordering::Relaxed);
        });
        cluster.kill_all().unwrap();
        followers.iter().for_each(|name| cluster.restart(name).unwrap());
        let survivors = Space::on(Arc::new(cluster), "a");
        eventually("a new leader", || {
            survivors.command(&["post", "p/add"]).output().unwrap().status.success().then_some(())
        });
        let mut cluster = survivors.into_cluster();
        cluster.restart_killed().unwrap();
        space = Space::once_ready(cluster, "a");
    }
    space.wait_until_drained();
    let docs = space.get("docs?prefix=runs/&limit=10000").is(200)["docs"].take();
    let line_of = |doc: &Value| format!("{}={}", &doc["id"].as_str().unwrap()[5..], doc["value"]);
    let mut committed = BTreeSet::from_iter(docs.as_array().unwrap().iter().map(line_of));
    let mut events = BTreeSet::from_iter(committed.iter().map(|it| it.split('=').next().unwrap().to_owned()));
    for span in collector.spans().iter().filter(|it| it.name == "run p/add") {
        assert!(
            events.remove(attribute(&span.attributes, "tidewell.event.id").as_str().unwrap()),
            "{span:?}"
        );
    }
    for line in collector.lines() {
        assert!(committed.remove(plain(&line.body).as_str().unwrap()), "{line:?}");
    }
}

#[test]
fn a_mistaken_option_is_named() {
    let node = |flags: &str| {
        let line = format!("node --role executor --name e --secret-file s --seed 127.0.0.1:1 {flags}");
        stderr(&std::process::Command::new(BINARY).env_clear().args(line.split(' ')).output().unwrap())
    };
    assert_contains(node("--otlp localhost:4318"), "expected a URL such as");
    assert_contains(node("--otlp http://localhost:4318/v1/traces"), "leave out /v1/traces");
    assert_contains(node("--otlp http://localhost:4318 --trace-sample 5"), "from 0 to 1");
    assert_contains(node("--trace-sample 0.5"), "--otlp");
}
