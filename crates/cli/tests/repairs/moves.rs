//! Stores that come back at other addresses.

use anyhow::{Result, ensure};
use tidewell_lab::chaos::until;
use tidewell_lab::local::{Ports, Role};

use crate::{await_ready, client_of, flag, node_mut, relocate, set_seed, start};

#[tokio::test]
async fn stores_that_have_all_moved_find_each_other_through_a_seed_that_stores_nothing() -> Result<()> {
    let (mut cluster, ports) = (start(3, &[]).await?, Ports::reserve(6)?);
    let stores = cluster.names(Role::Store);
    let executor = cluster.add(Role::Executor)?;
    let client = client_of(&cluster, &executor)?;
    until("it to join", async || Ok(client.cluster().await?.nodes.len() == 4)).await?;
    let seed = flag(node_mut(&mut cluster, &executor)?, "--listen")?.clone();
    for (store, port) in stores.iter().zip((ports.first..).step_by(2)) {
        cluster.kill(store)?;
        let node = node_mut(&mut cluster, store)?;
        relocate(node, port)?;
        set_seed(node, &seed);
    }
    cluster.restart_killed()?;
    for store in &stores {
        await_ready(&cluster, store).await?;
    }
    ensure!(client.get("shop", "note").await? == "kept");
    cluster.check_health()
}
