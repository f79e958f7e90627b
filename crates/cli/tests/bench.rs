//! A tiny run of each benchmark on real processes, and proof that a wrong answer fails one.

use std::sync::Arc;
use std::time::Duration;

use clap::Parser;
use serde_json::json;
use tidewell_lab::bench::workload::{Counter, Projects, Shape};
use tidewell_lab::bench::{Args, Plan, Report, Run, Workload};
use tidewell_lab::client::{Carrier, Client, Request};
use tidewell_lab::local::{LocalCluster, Options};

const BINARY: &str = env!("CARGO_BIN_EXE_tidewell");

#[derive(Parser)]
#[command(args_override_self = true)]
struct Command {
    #[command(flatten)]
    args: Args,
}

fn bench(words: &str, more: &[&str]) -> Report {
    let fixed = ["--duration", "2s", "--warm-up", "0s", "--doc-scale", "0.02", "--binary", BINARY];
    let words = ["bench"].into_iter().chain(words.split(' ')).chain(fixed).chain(more.iter().copied());
    Command::parse_from(words).args.measure().unwrap()
}

#[test]
fn tidewell_answers_rightly_on_new_data_and_again_on_the_same() {
    let dir = tempfile::tempdir().unwrap();
    for client in ["http", "shared"] {
        let more = ["--client", client, "--dir", dir.path().to_str().unwrap()];
        let report = bench("tidewell --scale 0.001 --rate 0,200", &more);
        let [idle, loaded] = &report.stages[..] else { panic!("a stage for each rate") };
        assert_eq!((idle.commit.count(), idle.nodes.len()), (0, 5));
        assert!(loaded.commit.count() > 200 && loaded.effect.count() > 0 && loaded.write.count() > 0);
        let costs = loaded.per_event.as_ref().unwrap();
        assert!(idle.per_event.is_none() && costs.bytes_between_nodes > 0.0 && costs.socket_writes > 0.0);
        assert!(costs.cpu_micros_by_thread["lane"] > 0.0 && costs.switches_by_thread["raft"] > 0.0);
        assert!(
            costs.bytes_by_message["replica"] > 0.0 && costs.client_writes > 0.0 && costs.tcp_segments > 0.0
        );
    }
}

#[test]
fn an_aged_cluster_answers_rightly_while_its_oldest_keys_expire() {
    let report = bench("tidewell --scale 0.005 --rate 200 --aged 20000", &[]);
    assert!(report.stages[0].commit.count() > 200 && report.stages[0].effect.count() > 0);
}

#[test]
fn idle_spaces_outlast_a_restart_and_more_can_be_added() {
    let dir = tempfile::tempdir().unwrap();
    for count in ["20", "40"] {
        bench(
            "counter --scale 0.001 --rate 50",
            &["--idle-spaces", count, "--dir", dir.path().to_str().unwrap()],
        );
    }
}

#[test]
fn nodes_can_have_cores_of_their_own() {
    let allowed = tidewell_lab::local::process::cores(std::process::id()).unwrap();
    let words = ["bench", "counter", "--own-cores", "--server-cores", &allowed[0].to_string()];
    let refusal = Command::parse_from(words).args.measure().unwrap_err();
    assert!(format!("{refusal:#}").contains("each of the 5 nodes"), "{refusal:#}");
    let words =
        format!("counter --scale 0.001 --rate 50 --stores 1 --executors 0 --server-cores {}", allowed[0]);
    let report = bench(&words, &["--own-cores"]);
    assert!(report.to_string().contains("  moves  "), "{report}");
    assert!(report.is_checked && report.stages[0].nodes.iter().all(|node| (0.0..1.5).contains(&node.stolen)));
}

#[test]
fn watchers_see_every_post() {
    let report = bench("tidewell --scale 0.001 --rate 200 --watchers 180 --watch-connections 7", &[]);
    let stage = &report.stages[0];
    assert!(stage.update.count() >= stage.commit.count() - stage.commit.misses, "each program has a watcher");
    assert_eq!(report.watch_connections, 7);
}

#[test]
fn a_small_tenant_gets_right_updates_in_every_phase() {
    let words = "bench tenant --scale 0.003 --rate 100 --duration 2s --warm-up 0s --executors 0 --binary";
    let report = Command::parse_from(words.split(' ').chain([BINARY])).args.serve_tenant().unwrap();
    assert_eq!(report.sections.len(), 6);
    let latencies = report.sections.iter().flat_map(|section| &section.latencies);
    let updates: Vec<_> = latencies.filter(|(name, _)| *name == "post to update").collect();
    assert_eq!(updates.len(), 3);
    assert!(updates.iter().all(|(_, waits)| waits.count() > 100 && waits.misses == 0), "{report}");
}

#[test]
fn counter_answers_rightly() {
    let report = bench("counter --zipf --scale 0.001 --rate 200 --partners 2 --space-rate 40", &[]);
    assert!(report.stages[0].commit.count() > 200 && report.stages[0].effect.count() > 0);
}

#[test]
fn hot_answers_rightly_for_small_and_large_documents() {
    for variant in ["--rate 200", "--rate 30 --doc-bytes 50000 --read-all"] {
        let report = bench(&format!("hot --scale 0.2 {variant}"), &[]);
        assert!(report.stages[0].commit.count() > 10 && report.stages[0].write.count() > 0);
    }
}

#[test]
fn projects_answers_rightly_on_new_data_and_again_on_the_same() {
    let dir = tempfile::tempdir().unwrap();
    for client in ["http", "shared"] {
        let more = ["--client", client, "--dir", dir.path().to_str().unwrap()];
        let report = bench("projects --scale 0.005 --rate 200 --executors 0", &more);
        assert!(report.stages[0].commit.count() > 200 && report.stages[0].effect.count() > 0);
    }
}

#[test]
fn packages_answers_rightly() {
    let report = bench("packages --scale 0.01 --rate 100 --executors 0", &[]);
    assert!(report.stages[0].commit.count() > 100);
}

#[test]
fn edits_answers_rightly() {
    let report = bench("edits --scale 0.02 --rate 50", &[]);
    assert!(report.stages[0].commit.count() > 30 && report.stages[0].effect.count() == 0);
}

#[test]
fn cold_answers_rightly() {
    let report = bench("cold --scale 0.003 --rate 50", &[]);
    assert_eq!(report.stages[1].commit.count(), 24, "two events for each of 12 programs");
}

#[test]
fn every_fault_is_done_and_measured() {
    let found = |fault: &str, name: &str| {
        let report = bench(&format!("hot --scale 0.02 --rate 100 --fault {fault}"), &[]);
        let findings = &report.stages.last().unwrap().findings;
        findings.iter().find(|finding| finding.name == name).unwrap().value.unwrap()
    };
    assert!(found("machine", "moves of a lease") >= 1.0);
    assert!(found("pause", "longest wait") > 0.0);
    assert!(found("none", "p99 before") > 0.0);
    assert!(found("overload", "of peak") > 0.0);
    assert!(found("hosts", "p99, same spaces") > 0.0);
    assert_eq!(found("loads", "waiters"), 160.0);
}

#[test]
fn a_release_and_its_rollback_are_measured_and_give_no_wrong_answer() {
    let report =
        bench("tidewell --scale 0.003 --doc-scale 0.05 --rate 100 --fault release", &["--duration", "6s"]);
    let p99s =
        report.stages[0].findings.iter().filter(|it| it.name == "p99 meanwhile" && it.value > Some(0.0));
    assert_eq!(p99s.count(), 2);
}

#[test]
fn a_change_feed_is_measured_and_its_consumers_copy_checked() {
    let report = bench("tidewell --scale 0.003 --doc-scale 0.05 --rate 100 --fault feed", &[]);
    let found = |name| report.stages.iter().flat_map(|it| &it.findings).find(|it| it.name == name)?.value;
    assert!(
        ["changes", "behind, p99", "caught up in", "copies checked"]
            .into_iter()
            .all(|name| found(name) > Some(0.0))
    );
}

#[test]
fn a_programs_backlog_and_loops_leave_its_neighbours_answers_right() {
    for (fault, stages) in [("backlog", 1), ("loops", 5)] {
        let report = bench(&format!("hot --scale 0.02 --rate 100 --fault {fault}"), &[]);
        let findings = report.stages.iter().flat_map(|stage| &stage.findings);
        assert_eq!(findings.filter(|it| it.name == "their p99" && it.value.is_some()).count(), stages);
    }
}

#[test]
fn calls_and_watchers_outlast_a_silent_machine_and_a_silent_zone() {
    for (fault, victims) in
        [("silent --client http --stores 3", 1.0), ("zone --client shared --stores 6", 2.0)]
    {
        let words = format!("tidewell --scale 0.001 --rate 100 --watchers 30 --executors 0 --fault {fault}");
        let report = bench(&words, &["--duration", "8s"]);
        let found =
            |name| report.stages[0].findings.iter().find(|it| it.name == name).and_then(|it| it.value);
        assert_eq!(found("silent nodes"), Some(victims));
        assert!(found("longest wait") > Some(0.5) && found("slowest update") > Some(0.5));
    }
}

fn assert_measures(fault: &str) {
    let report = bench(&format!("counter --scale 0.002 --rate 100 --executors 0 --fault {fault}"), &[]);
    assert!(report.stages[0].findings.iter().any(|it| it.name == "longest wait" && it.value > Some(0.0)));
}

#[test]
fn a_throttled_node_gives_no_wrong_answer() {
    assert_measures("throttle");
}

#[test]
fn a_rolling_restart_gives_no_wrong_answer() {
    assert_measures("rolling");
}

#[test]
fn a_surge_and_floods_of_timers_are_measured_and_checked() {
    for (fault, name) in
        [("surge", "of the peak"), ("timers", "all handled in"), ("timers-at-once", "all handled in")]
    {
        let report = bench(&format!("counter --scale 0.0005 --rate 25 --fault {fault}"), &[]);
        let findings = &report.stages.last().unwrap().findings;
        assert!(findings.iter().any(|finding| finding.name == name && finding.value > Some(0.0)), "{fault}");
    }
}

#[test]
fn every_shape_answers_rightly_at_both_sizes() {
    let words = ["bench", "shapes", "--scale", "0.005", "--each", "0s", "--binary", BINARY];
    let table = Command::parse_from(words).args.time_shapes().unwrap();
    assert!(table.0.len() > 20 && table.0.iter().all(|(usual, large)| large.size == 10 * usual.size));
}

fn start() -> (LocalCluster, Client, Arc<Counter>) {
    let cluster =
        LocalCluster::start(Options { binary: Some(BINARY.into()), ..Options::default().apart() }).unwrap();
    let client = Client::new(&cluster.urls(), &cluster.token).unwrap();
    (cluster, client, Arc::new(Counter::new(&Shape::scaled(0.0005), false)))
}

fn plan(seconds: u64) -> Plan {
    Plan { name: "load".into(), rate: 100.0, duration: Duration::from_secs(seconds), ..Plan::default() }
}

#[tokio::test(flavor = "multi_thread")]
async fn an_event_or_effect_that_was_never_accepted_fails_the_check() {
    let (_cluster, client, workload) = start();
    for (program, stream) in [("tally-0", "add"), ("inbox", "notify")] {
        let run = Run::new(workload.clone(), client.clone(), 1);
        run.prepare().await.unwrap();
        run.stage(plan(1)).await.unwrap();
        let extra = Request::event(&workload.spaces().name(0), program, stream);
        client.post_and_wait(&extra.json(&json!({ "token": 0 })).key(program)).await.unwrap();
        let error = format!("{:#}", run.check().await.unwrap_err());
        assert!(error.contains(&format!("{program} is ")), "{error}");
    }
}

#[tokio::test(flavor = "multi_thread")]
async fn programs_that_act_as_a_faulty_cluster_would_fail_the_check_of_projects() {
    let (_cluster, client, _) = start();
    let faults = [
        ("issues", "ctx.cancel(id);", "", "a timer fired 1"),
        ("issues", "delayMs, key: id", "delayMs", "a timer fired 1"),
        ("issues", r#", { replyTo: "_told", context: event.token }"#, "", "replies is"),
        ("issues", "issue.labels[0]", "issue.labels[2] ?? issue.labels[0]", "expected the result"),
        ("boards", "if (event.notify)", "if (event.notify) for (const _ of [1, 2])", "inbox is"),
        ("feed", r#""issues/": follow"#, r#""issues/0": follow"#, "activity is"),
    ];
    let try_fault = async |(share, (name, right, wrong, complaint)): (u32, (&str, &str, &str, &str))| {
        let workload = Arc::new(Projects::new(&Shape { share, ..Shape::scaled(0.001) }));
        let run = Run::new(workload.clone(), client.clone(), 1);
        run.prepare().await.unwrap();
        let program = workload.programs(0).into_iter().find(|program| program.name == name).unwrap();
        let body = json!({ "source": program.source.replace(right, wrong), "acceptFrom": ["*"] });
        for space in 0..2 {
            client.deploy(&workload.spaces().name(space), name, &body).await.unwrap();
        }
        run.stage(plan(3)).await.unwrap();
        let error = format!("{:#}", run.check().await.expect_err(right));
        assert!(error.contains(complaint), "{right}: {error}");
    };
    futures_util::future::join_all((0..).zip(faults).map(&try_fault)).await;
}

#[tokio::test(flavor = "multi_thread")]
async fn a_run_goes_on_through_the_death_of_nodes() {
    for carrier in [Carrier::Http, Carrier::Shared] {
        run_through_deaths(carrier).await;
    }
}

async fn run_through_deaths(carrier: Carrier) {
    let (mut cluster, client, workload) = start();
    let run = Run::new(workload, client.following_leaders().over(carrier), 2);
    run.prepare().await.unwrap();
    let kill = async {
        tokio::time::sleep(Duration::from_secs(1)).await;
        cluster.kill("store-1").and_then(|()| cluster.kill("executor-1")).unwrap();
    };
    let (stage, ()) = tokio::join!(run.stage(plan(3)), kill);
    assert!(stage.unwrap().timeline.len() >= 3);
    run.check().await.unwrap();
}
