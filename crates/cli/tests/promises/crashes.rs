//! Nodes that die, stall or are cut off under load.

use std::time::Duration;

use clap::Parser;
use tidewell_lab::chaos::{self, Fault};

use crate::under_load::keeps_every_promise;

const AT_ONCE: Duration = Duration::ZERO;
const TWO_SECONDS: Duration = Duration::from_secs(2);

#[test]
fn killing_the_executor_that_holds_a_lease_breaks_no_promise() {
    keeps_every_promise(async |scene| {
        for hold in [TWO_SECONDS, AT_ONCE] {
            let executor = scene.busy_space().await?.executor.unwrap();
            scene.play(hold, [Fault::Kill(executor)]).await?;
        }
        Ok(())
    });
}

#[test]
fn killing_a_store_leader_breaks_no_promise() {
    keeps_every_promise(async |scene| {
        for hold in [TWO_SECONDS, AT_ONCE] {
            let leader = scene.busy_space().await?.leader;
            scene.play(hold, [Fault::Kill(leader)]).await?;
        }
        Ok(())
    });
}

#[test]
fn killing_all_nodes_at_once_breaks_no_promise() {
    keeps_every_promise(async |scene| {
        scene.play(AT_ONCE, [Fault::KillAll]).await?;
        scene.play(TWO_SECONDS, [Fault::KillAll]).await
    });
}

/// Shards could come back accepting events and looking healthy, and never run one.
#[test]
fn events_run_again_after_two_of_three_stores_restart() {
    keeps_every_promise(async |scene| {
        let replicas = scene.busy_space().await?.replicas;
        scene.play(TWO_SECONDS, [0, 1].map(|at| Fault::Kill(replicas[at].clone()))).await
    });
}

#[test]
fn pausing_an_executor_or_a_store_leader_breaks_no_promise() {
    keeps_every_promise(async |scene| {
        let executor = scene.busy_space().await?.executor.unwrap();
        scene.play(TWO_SECONDS, [Fault::Pause(executor)]).await?;
        let leader = scene.busy_space().await?.leader;
        scene.play(TWO_SECONDS, [Fault::Pause(leader)]).await
    });
}

/// Clients still reach the old leader, which must answer nothing from its old state.
#[test]
fn cutting_off_a_store_leader_breaks_no_promise() {
    keeps_every_promise(async |scene| {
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
fn a_short_run_of_mixed_faults_breaks_no_promise() {
    #[derive(Parser)]
    struct Command {
        #[command(flatten)]
        args: chaos::Args,
    }
    let scratch = tempfile::tempdir().unwrap();
    let mut args = Command::parse_from("chaos --seed 1 --duration 30s --spaces 4".split(' ')).args;
    (args.binary, args.dir) = (Some(crate::BINARY.into()), Some(scratch.path().join("run")));
    if let Err(error) = chaos::run(&args) {
        panic!("{error:#}\nThe history and logs are kept in {}", scratch.keep().display());
    }
}
