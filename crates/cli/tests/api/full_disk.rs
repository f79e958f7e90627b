//! Stores that are short of disk.

use std::sync::Arc;

use tidewell_lab::local::{LocalCluster, Options};

use crate::releases::{project, release, roll_back, tenant, write_project};
use crate::shell::Shell;
use crate::support::{COUNTER, Space, assert_contains, eventually, options, stderr};

fn restart_with(space: Space, node: &str, change: impl FnOnce(&mut Vec<String>)) -> Space {
    let name = space.name.clone();
    let mut cluster = space.into_cluster();
    change(&mut cluster.nodes.iter_mut().find(|it| it.name == node).unwrap().command);
    cluster.restart(node).unwrap();
    Space::once_ready(cluster, &name)
}

#[test]
fn a_nearly_full_leader_or_follower_refuses_new_data_and_serves_all_else() {
    let mut space = Space::on(Arc::new(LocalCluster::start(options("")).unwrap()), "tenant");
    space.deploy("p", COUNTER);
    space.put("kept", 1);
    let names = Vec::from_iter(space.cluster.nodes.iter().map(|node| node.name.clone()));
    let leader = space.send("GET", "").is(200)["leader"].take();
    let follower = names.iter().find(|name| leader != **name).unwrap();
    // First a follower alone, and then all, the leader among them.
    for full in [std::slice::from_ref(follower), &names] {
        space.put("spare", 1);
        for node in full {
            space = restart_with(space, node, |command| command.push("--disk-reserve=1000PB".into()));
        }
        let refused =
            eventually("a refusal", || Some(space.send("PUT docs/new", 1)).filter(|it| it.status != 200));
        let error = &refused.is(429)["error"];
        assert!(error["code"] == "overloaded" && error["retryable"] == true, "{error}");
        assert_contains(error["message"].as_str().unwrap(), "nearly full");
        eventually("a post's refusal", || (space.post("add", 0).status == 429).then_some(()));
        assert_eq!(space.doc("kept"), 1);
        space.delete("docs/spare").is(200);
        space.cluster.check_health().unwrap();

        for node in full {
            space = restart_with(space, node, |command| drop(command.pop()));
        }
        eventually("room", || (space.send("PUT docs/new", 2).status == 200).then_some(()));
    }
}

#[test]
fn a_store_whose_log_has_found_no_room_comes_back_by_itself() {
    let space =
        Space::once_ready(LocalCluster::start(Options { stores: 1, ..options("") }).unwrap(), "tenant");
    // Its file is gone, as in the middle of an upgrade.
    let folder = tempfile::tempdir_in(env!("CARGO_TARGET_TMPDIR")).unwrap();
    let (node, binary) = (space.cluster.nodes[0].name.clone(), folder.path().join("tidewell"));
    let space = restart_with(space, &node, |command| {
        std::fs::hard_link(&command[0], &binary).unwrap();
        command[0] = binary.to_str().unwrap().into();
    });
    std::fs::remove_file(binary).unwrap();
    space.put("kept", 1);
    // A process that it starts must not hold its log.
    space.deploy("p", COUNTER);
    let holds_the_log = |process: &std::path::Path| {
        let files = std::fs::read_dir(process.join("fd")).into_iter().flatten().flatten();
        let log = space.cluster.nodes[0].data.join("log");
        files.flat_map(|file| std::fs::read_link(file.path())).any(|file| file.starts_with(&log))
    };
    assert_eq!(
        std::fs::read_dir("/proc").unwrap().flatten().filter(|it| holds_the_log(&it.path())).count(),
        1
    );
    let next_file = space.cluster.nodes[0].data.join("log/0000000000000002.raftlog");
    std::os::unix::fs::symlink("/dev/full", &next_file).unwrap();
    let (url, token) =
        (format!("{}/v1/spaces/tenant/docs/large", space.cluster.urls()[0]), &space.cluster.token);
    let agent = ureq::Agent::from(ureq::Agent::config_builder().proxy(None).build());
    let body = format!("{:?}", "x".repeat(900_000));
    eventually("the failed write", || {
        _ = agent.put(&url).header("authorization", format!("Bearer {token}")).send(&body);
        space.cluster.logs().contains("until the disk has room: it needs up to").then_some(())
    });
    std::fs::remove_file(next_file).unwrap();
    let space = Space::once_ready(space.into_cluster(), "tenant");
    assert_eq!(space.doc("kept"), 1);
    space.put("new", 2);
}

#[test]
fn a_full_disk_refuses_no_rollback_and_a_dry_run_names_it() {
    let mut home = Space::once_ready(LocalCluster::start(Options { stores: 1, ..options("") }).unwrap(), "t");
    tenant(&home, "a").put("kept", 1);
    release(&home, project(1));
    release(&home, project(2));
    let node = home.cluster.nodes[0].name.clone();
    home = restart_with(home, &node, |command| command.push("--disk-reserve=1000PB".into()));
    eventually("a refusal", || (tenant(&home, "a").send("PUT docs/new", 1).status == 429).then_some(()));
    let shell = Shell { space: home.clone(), folder: tempfile::tempdir().unwrap() };
    write_project(&shell, project(3));
    for line in ["deploy --dry-run --prefix t-", "deploy --dry-run"] {
        let said = stderr(&shell.run(line));
        assert!(said.contains("nearly full") && !said.contains("no final answer"), "{said}");
    }
    roll_back(&home, 1);
    assert_contains(&tenant(&home, "a").get("programs/q").is(200)["source"], "=> 1 ");
}
