//! What `/readyz` vouches for.

use anyhow::{Result, ensure};
use tidewell_lab::chaos::until;
use tidewell_lab::client::Request;
use tidewell_lab::local::Role;

use crate::fenced::put;
use crate::{await_ready, client_of, start};

#[tokio::test]
async fn once_a_store_that_had_lost_its_votes_is_ready_another_may_die() -> Result<()> {
    let mut cluster = start(3, &[]).await?;
    let (client, text) = (client_of(&cluster, "node-1")?, "x".repeat(20_000));
    cluster.kill("node-3")?;
    let (began, spaces) =
        (std::time::Instant::now(), Vec::from_iter((0..12).map(|it| format!("space-{it}"))));
    while began.elapsed().as_secs() < 12 {
        for space in &spaces {
            put(&client, space, &format!("{:?}{text}", began.elapsed())).await?;
        }
    }
    cluster.restart("node-3")?;
    let third = client_of(&cluster, "node-3")?;
    // Without a pause, in which it could catch up.
    while !third.send(0, &Request::get("/readyz")).await.is_ok_and(|it| it.status == 200) {
        ensure!(began.elapsed().as_secs() < 120, "it never gets ready");
    }
    cluster.kill("node-2")?;
    for space in &spaces {
        put(&client, space, "after").await?;
    }
    cluster.check_health()
}

#[tokio::test]
async fn an_executor_is_ready_only_while_it_reaches_a_store() -> Result<()> {
    let mut cluster = start(3, &[]).await?;
    let executor = cluster.add(Role::Executor)?;
    await_ready(&cluster, &executor).await?;
    cluster.names(Role::Store).iter().try_for_each(|store| cluster.kill(store))?;
    let client = client_of(&cluster, &executor)?;
    until("it to be unready", async || Ok(client.send(0, &Request::get("/readyz")).await?.status == 503))
        .await?;
    cluster.restart_killed()?;
    await_ready(&cluster, &executor).await
}
