//! `tidewell node --otlp`.

use std::collections::BTreeSet;
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering};
use std::time::Duration;

use opentelemetry_proto::tonic::collector::trace::v1::{
    ExportTracePartialSuccess, ExportTraceServiceResponse,
};
use opentelemetry_proto::tonic::trace::v1::Span;
use prost::Message;
use serde_json::{Value, json};
use tidewell_lab::local::LocalCluster;

use crate::collector::{Collector, attribute, hex, plain};
use crate::requests::{Server, response};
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
    let parent = format!("00-{TRACE}-{CLIENTS_SPAN}-01");
    let id = begin(&a, &[("traceparent", &parent), ("tracestate", "shop=7,cdn=a")], steps);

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
    assert_eq!(attribute(&reply.attributes, "error.type"), "handler_threw");
    // A message may quote anything.
    assert!(["hunter2", "not yet"].iter().all(|text| !format!("{spans:?}").contains(text)));
    for (request, span) in server.requests().iter().zip([failed, answered]) {
        assert_contains(request, &format!("traceparent: 00-{TRACE}-{}-01", hex(&span.span_id)));
        assert_contains(request, "tracestate: shop=7,cdn=a\r\n");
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

#[test]
fn no_span_is_lost_or_held_up_because_the_collector_takes_no_lines() {
    let collector = Collector::start();
    let cluster =
        LocalCluster::start(options(&format!("--otlp {} --trace-memory 16MiB", collector.url))).unwrap();
    let space = Space::on(Arc::new(cluster), "a");
    space.deploy("p", "on: { say(ctx, count) { while (count--) console.log('x'.repeat(2000)) } }");
    collector.answer("/v1/logs", "503 Busy", Vec::new());
    // Each round makes a batch of its own, and those outnumber the requests that may be under way.
    for round in 1..=12 {
        space.run("say", 1);
        spans_once(&collector, 2 * round);
    }
    assert_eq!((items(&space, "traces", "dropped"), collector.lines().len()), (0, 0));
    collector.state.lock().unwrap().answers.clear();
    eventually("the lines", || (collector.lines().len() == 12).then_some(()));
}

#[test]
fn a_redirect_is_followed_within_the_collector_and_what_it_has_not_taken_is_counted() {
    let collector = Collector::start();
    let [a] = relays(&format!("--otlp {}", collector.url), ["a"]);
    let run_until = |sent, dropped| {
        begin(&a, &[], json!([{}]));
        let counts = || ["sent", "dropped"].map(|result| items(&a, "traces", result));
        eventually("both spans", || (counts().iter().sum::<u64>() == sent + dropped).then_some(()));
        assert_eq!(counts(), [sent, dropped]);
    };
    collector.answer("/v1/traces", "308 Moved\r\nlocation: /moved/v1/traces", Vec::new());
    run_until(2, 0);
    assert_eq!(collector.spans().len(), 2);

    let part = ExportTracePartialSuccess { rejected_spans: 2, error_message: "too old".into() };
    let refusal = ExportTraceServiceResponse { partial_success: Some(part) };
    collector.answer("/v1/traces", "200 OK", refusal.encode_to_vec());
    run_until(2, 2);
    assert_contains(a.cluster.logs(), "too old");

    collector.answer("/v1/traces", "200 OK\r\ncontent-type: text/html", "<p>Sign in".into());
    run_until(2, 4);
    let other = Collector::start();
    let moved = format!("308 Moved\r\nlocation: {}/v1/traces", other.url);
    collector.answer("/v1/traces", moved.leak(), Vec::new());
    run_until(2, 6);
    assert!(other.spans().is_empty());
}

#[test]
fn an_attempt_whose_answer_breaks_off_is_an_error() {
    let cut_off = |requests: &[String]| {
        Some(response(&format!("200 OK\r\ncontent-length: {}", 4 - requests.len()), "ab"))
    };
    let (server, collector) = (Server::answering(cut_off), Collector::start());
    let [a] = relays(&format!("--otlp {} --allow-host {}", collector.url, server.address), ["a"]);
    begin(&a, &[], json!([{ "url": server.url() }]));
    let spans = spans_once(&collector, 5);
    let attempts = spans.iter().filter(|it| it.name.starts_with("request"));
    let errors = Vec::from_iter(attempts.map(|it| attribute(&it.attributes, "error.type")));
    assert_eq!(errors, [json!("broken_answer"), Value::Null]);
    let count = |result| metric(&a, &format!(r#"outgoing_attempts_total{{result="{result}"}}"#));
    assert_eq!(["2xx", "no_answer"].map(count), [1, 1]);
}

#[test]
fn a_collector_on_this_machine_gets_the_headers_of_the_variable_and_the_option_and_no_proxy_does() {
    let (collector, proxy) = (Collector::start(), Collector::start());
    let mut options = options(&format!("--otlp {} --otlp-header x-set=shop", collector.url));
    options.env = vec![
        ("OTEL_EXPORTER_OTLP_HEADERS", "x-key=k1,x-set=other".into()),
        ("HTTP_PROXY", proxy.url.clone()),
        ("NO_PROXY", String::new()),
        ("no_proxy", String::new()),
    ];
    let space = Space::on(Arc::new(LocalCluster::start(options).unwrap()), "a");
    space.deploy("p", "on: { go() {} }");
    space.run("go", 0);
    spans_once(&collector, 2);
    for head in &collector.state.lock().unwrap().heads {
        assert!(
            head.contains("x-key: k1") && head.contains("x-set: shop") && !head.contains("other"),
            "{head}"
        );
    }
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
