//! Disks that come back empty, old or corrupt, or that fill up, under load.

use std::time::Duration;

use anyhow::Result;
use tidewell_lab::chaos::{Damage, Fault, until};
use tokio::time::sleep;

use crate::under_load::{Scene, keeps_every_promise_in_both_layouts};

const TIME_TO_ELECT: Duration = Duration::from_secs(4);

/// Only the leader and one follower hold the newest writes. The leader's disk is then damaged, and it
/// starts again with only the copy that lags. The two make a majority, and must not act on it.
async fn damage_the_leader_while_a_follower_lags(scene: &mut Scene<'_>, damage: Damage) -> Result<()> {
    let status = scene.busy_space().await?;
    let follower = status.replicas.iter().find(|&store| *store != status.leader).unwrap();
    scene.injector.prepare_for(&status.leader, damage).await?;
    scene.injector.cluster.kill(follower)?;
    scene.make_headway().await?;
    scene.injector.cluster.kill_all()?;
    scene.injector.damage(&status.leader, damage)?;
    [&status.leader, follower].into_iter().try_for_each(|store| scene.injector.cluster.restart(store))?;
    sleep(TIME_TO_ELECT).await;
    scene.injector.cluster.restart_killed()?;
    scene.injector.wait_until_whole().await?;
    scene.make_headway().await
}

#[test]
fn a_wiped_disk_loses_nothing() {
    keeps_every_promise_in_both_layouts(async |scene| {
        damage_the_leader_while_a_follower_lags(scene, Damage::Wipe).await
    });
}

#[test]
fn a_disk_that_comes_back_old_loses_nothing() {
    let damage = Damage::RollBack { afresh: true };
    keeps_every_promise_in_both_layouts(async |scene| {
        damage_the_leader_while_a_follower_lags(scene, damage).await
    });
}

#[test]
fn a_corrupt_disk_loses_nothing() {
    let damage = Damage::Corrupt { seed: 1, files: usize::MAX };
    keeps_every_promise_in_both_layouts(async |scene| {
        damage_the_leader_while_a_follower_lags(scene, damage).await
    });
}

#[test]
fn every_store_can_be_wiped_in_turn() {
    keeps_every_promise_in_both_layouts(async |scene| {
        for store in scene.busy_space().await?.replicas {
            scene.play(Duration::ZERO, [Fault::Disk(store, Damage::Wipe)]).await?;
        }
        Ok(())
    });
}

#[test]
fn a_store_whose_disk_is_full_stops_and_the_others_go_on() {
    keeps_every_promise_in_both_layouts(async |scene| {
        let leader = scene.busy_space().await?.leader;
        scene.injector.cluster.fill_disk(&leader)?;
        until("the store to stop", async || Ok(!scene.injector.cluster.is_running(&leader))).await?;
        scene.make_headway().await?;
        scene.injector.cluster.restart(&leader)?;
        scene.injector.wait_until_whole().await
    });
}

#[test]
fn stores_whose_disks_are_all_full_lose_nothing_and_go_on_once_there_is_room() {
    keeps_every_promise_in_both_layouts(async |scene| {
        let stores = scene.busy_space().await?.replicas;
        let cluster = &mut scene.injector.cluster;
        stores.iter().try_for_each(|store| cluster.fill_disk(store))?;
        // The last one may have nothing more to write.
        let running = || stores.iter().filter(|store| cluster.is_running(store)).count();
        until("a majority to stop", async || Ok(running() <= 1)).await?;
        stores.iter().try_for_each(|store| cluster.restart(store))?;
        scene.injector.wait_until_whole().await?;
        scene.make_headway().await
    });
}
