//! An operator's slips before the founding.

use anyhow::{Result, ensure};
use tidewell_lab::chaos::until;
use tidewell_lab::client::{Method, Request};

use crate::{await_ready, client_of, flag, node_mut, start};

#[tokio::test]
async fn seeds_that_share_a_name_found_nothing_until_they_are_renamed() -> Result<()> {
    let mut cluster = start(3, &[]).await?;
    ["node-1", "node-2", "node-3"].iter().try_for_each(|node| cluster.wipe(node))?;
    *flag(node_mut(&mut cluster, "node-3")?, "--name")? = "node-2".into();
    cluster.restart_killed()?;
    let (client, init) = (client_of(&cluster, "node-1")?, Request::new(Method::POST, "/v1/cluster/init"));
    until("a refusal", async || {
        let Ok(reply) = client.send(0, &init).await else { return Ok(false) };
        ensure!(reply.status != 200, "a cluster was founded");
        Ok(reply.to_string().contains("share a name"))
    })
    .await?;

    cluster.wipe("node-3")?;
    *flag(node_mut(&mut cluster, "node-3")?, "--name")? = "node-3".into();
    cluster.restart_killed()?;
    until("the founding", async || Ok(client.send(0, &init).await?.status == 200)).await?;
    await_ready(&cluster, "node-3").await?;
    ensure!(client.status("shop").await?.replicas.len() == 3);
    cluster.check_health()
}
