//! Nodes that die, stall or are cut off under load.

use std::time::Duration;

use clap::Parser;
use tidewell_lab::chaos::{self, Fault, until};
use tidewell_lab::local::Role;

use crate::Layout::{self, Apart, Together};
use crate::under_load::{keeps_every_promise, keeps_every_promise_in_both_layouts};

const AT_ONCE: Duration = Duration::ZERO;
const TWO_SECONDS: Duration = Duration::from_secs(2);

#[test]
fn killing_the_executor_that_holds_a_lease_breaks_no_promise() {
    keeps_every_promise_in_both_layouts(async |scene| {
        for hold in [TWO_SECONDS, AT_ONCE] {
            let executor = scene.busy_space().await?.executor.unwrap();
            scene.play(hold, [Fault::Kill(executor)]).await?;
        }
        Ok(())
    });
}

#[test]
fn killing_a_store_leader_breaks_no_promise() {
    keeps_every_promise_in_both_layouts(async |scene| {
        for hold in [TWO_SECONDS, AT_ONCE] {
            let leader = scene.busy_space().await?.leader;
            scene.play(hold, [Fault::Kill(leader)]).await?;
        }
        Ok(())
    });
}

#[test]
fn killing_all_nodes_at_once_breaks_no_promise() {
    keeps_every_promise_in_both_layouts(async |scene| {
        scene.play(AT_ONCE, [Fault::KillAll]).await?;
        scene.play(TWO_SECONDS, [Fault::KillAll]).await
    });
}

/// Shards could come back accepting events and looking healthy, and never run one.
#[test]
fn events_run_again_after_two_of_three_stores_restart() {
    keeps_every_promise_in_both_layouts(async |scene| {
        let replicas = scene.busy_space().await?.replicas;
        scene.play(TWO_SECONDS, [0, 1].map(|at| Fault::Kill(replicas[at].clone()))).await
    });
}

#[test]
fn pausing_an_executor_or_a_store_leader_breaks_no_promise() {
    keeps_every_promise_in_both_layouts(async |scene| {
        let executor = scene.busy_space().await?.executor.unwrap();
        scene.play(TWO_SECONDS, [Fault::Pause(executor)]).await?;
        let leader = scene.busy_space().await?.leader;
        scene.play(TWO_SECONDS, [Fault::Pause(leader)]).await
    });
}

/// Clients still reach the old leader, which must answer nothing from its old state.
fn cut_off_a_store_leader(layout: Layout) {
    keeps_every_promise(layout, async |scene| {
        scene.injector.interpose_links().await?;
        for both_ways in [true, false] {
            let status = scene.busy_space().await?;
            let followers = status.replicas.iter().filter(|&store| *store != status.leader);
            let mut links: Vec<_> = followers.map(|store| (store.clone(), status.leader.clone())).collect();
            if both_ways {
                links.extend(links.clone().into_iter().map(|(from, to)| (to, from)));
            }
            scene.play(2 * TWO_SECONDS, [Fault::Cut(links)]).await?;
        }
        Ok(())
    });
}

#[test]
fn cutting_off_a_store_leader_with_its_executor_breaks_no_promise() {
    cut_off_a_store_leader(Together);
}

#[test]
fn cutting_off_a_store_leader_that_executors_still_reach_breaks_no_promise() {
    cut_off_a_store_leader(Apart);
}

/// Each split and each handover ends a leadership while its handlers are ahead of the log.
#[test]
fn a_join_and_a_rolling_restart_break_no_promise() {
    keeps_every_promise(Together, async |scene| {
        let client = &scene.clients.client;
        let shards = client.cluster().await?.shards;
        // Four stores would make do with the shards that three have.
        scene.injector.cluster.add(Role::Both)?;
        scene.injector.cluster.add(Role::Both)?;
        until("shards to split and move", async || {
            let view = client.cluster().await?;
            Ok(view.shards > shards && view.is_settled() && view.nodes.iter().all(|node| node.leads > 0))
        })
        .await?;
        for node in scene.injector.cluster.names(Role::Store) {
            scene.injector.cluster.stop(&node)?;
            scene.make_headway().await?;
            scene.injector.cluster.restart(&node)?;
            scene.injector.wait_until_whole().await?;
        }
        Ok(())
    });
}

#[test]
fn a_short_run_of_mixed_faults_breaks_no_promise() {
    mix_faults("--nodes 3");
}

#[test]
fn a_short_run_of_mixed_faults_breaks_no_promise_with_executors_apart() {
    mix_faults("--stores 3 --executors 2");
}

fn mix_faults(layout: &str) {
    #[derive(Parser)]
    struct Command {
        #[command(flatten)]
        args: chaos::Args,
    }
    let scratch = tempfile::tempdir().unwrap();
    let mut args =
        Command::parse_from(format!("chaos --seed 1 --duration 30s --spaces 4 {layout}").split(' ')).args;
    (args.binary, args.dir) = (Some(crate::BINARY.into()), Some(scratch.path().join("run")));
    if let Err(error) = chaos::run(&args) {
        panic!("{error:#}\nThe history and logs are kept in {}", scratch.keep().display());
    }
}
