//! Two processes under one name.

use anyhow::{Result, ensure};
use tidewell_lab::chaos::wait_until_whole;
use tidewell_lab::local::{LocalCluster, Node, Ports};

use crate::{await_exit, await_ready, client_of, flag, relocate, start};

/// Another node with the options of `node-2`, but its own ports and an empty folder.
fn define_double<'a>(cluster: &'a mut LocalCluster, ports: &Ports) -> Result<&'a mut Node> {
    let data = cluster.dir.join("double");
    let mut double = Node { name: "double".into(), pid: None, ..cluster.node("node-2").clone() };
    *flag(&mut double, "--data")? = data.display().to_string();
    relocate(&mut double, ports.first)?;
    Ok(cluster.nodes.push_mut(double))
}

#[tokio::test]
async fn a_stalled_store_that_was_replaced_stops_when_it_wakes() -> Result<()> {
    let (mut cluster, ports) = (start(3, &[]).await?, Ports::reserve(2)?);
    cluster.pause("node-2");
    define_double(&mut cluster, &ports)?;
    cluster.restart("double")?;
    await_ready(&cluster, "double").await?;
    // Until then it may be a learner, which makes no majority with `node-3`.
    wait_until_whole(&client_of(&cluster, "double")?, || Ok(())).await?;
    cluster.pause("double");
    cluster.pause("node-1");
    cluster.resume("node-2");
    let said = await_exit(&mut cluster, "node-2").await?;
    ensure!(said.contains("has been started again elsewhere"), "{said}");
    cluster.resume("double");
    ensure!(client_of(&cluster, "double")?.get("shop", "note").await? == "kept");
    cluster.check_health()
}

#[tokio::test]
async fn a_double_that_advertises_the_first_nodes_address_stops() -> Result<()> {
    let (mut cluster, ports) = (start(3, &[]).await?, Ports::reserve(2)?);
    let address = flag(&mut cluster.node("node-2").clone(), "--listen")?.clone();
    define_double(&mut cluster, &ports)?.command.extend(["--advertise".into(), address]);
    cluster.restart("double")?;
    let said = await_exit(&mut cluster, "double").await?;
    ensure!(said.contains("a node named node-2 is already running"), "{said}");
    await_ready(&cluster, "node-2").await?;
    cluster.check_health()
}
